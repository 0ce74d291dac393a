# Bug 25: a bad zone offset stops other customers' releases

**Found by** an independent model that tested clients.

**Symptom.** One request with `+24:00` stopped a sixteenth of all releases.

**Cause.** The error of `json.Marshal` was ignored, and a queue stopped at its first undecodable entry.

**Fix.** Such a time gets 400, and a queue continues behind a failed entry.

**Test.** payments `TestHoldIsReleasedWhateverItsTimeAndBehindAnUndecodableOne`.
