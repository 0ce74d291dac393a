# A refusal asked for the flag that was given

**Found by** an independent model that tested access control and the admin interface.

**Symptom.** On servers with `public-key`, `restore --public-key` of another cluster's snapshot failed with "give --public-key".

**Cause.** The servers' setting limits what they restore, as the reference says, but the error and docs/restore.md ignored it.

**Fix.** The error and the manual name that setting. Letting a request override it would remove a protection that operators have configured.

**Test.** `TestRefusalNamesThePublicKeysOfTheServers`.
