# Bug 67: a POST ignores its query and missing fields

**Found by** an independent model that tested access control and the admin API.

**Symptom.** `?dry_run=true` really restored and deleted, and a body without `paused` ended a pause.

**Cause.** The query of a POST was never read, and an absent field was its zero value.

**Fix.** Any query of a POST, a malformed query of a GET, text behind the object and a missing required field get 400.

**Test.** security `TestAdminRequestDoesWhatItSaysOnceOrIsRefused`.
