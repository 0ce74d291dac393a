# Bug 69: viewing the settings undoes a key rotation

**Found by** an independent model that tested access control and the admin API.

**Symptom.** With `STILLPOINT_RECIPIENT` set, a plain `snapshot settings` restored the old key.

**Cause.** A value from the environment counted as a requested change.

**Fix.** `settings`, `schedule` and `retention` change only what is on their command line, and warn about the rest.

**Test.** security `TestConfigFileChangesNoStoredSetting`.
