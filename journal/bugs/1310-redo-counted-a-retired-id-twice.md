# The redo counted a retired id twice

**Symptom.** With a `--transaction-retention` under 20 minutes, `shard recover` from a cut could end with a nonzero checksum, although every transaction was whole.

**Cause.** Participants keep evidence for longer than such a home keeps its ids, and a cut has no evidence. The redo took the missing record for a
lost one, stored it again, and subtracted its terms a second time.

**Fix.** The header has the highest committed attempt of the last retired bucket, and so does every cut. The redo stores no record for an attempt up to that one.
If such a record was in fact lost, the checksum stays nonzero, so the error is on the safe side.

**Test.** `TestRedoDoesNotCountARetiredIDAgain`
