# Bug 129: replies differ from Valkey in unlisted ways

**Found by** an independent model that tested clients.

**Symptom.** Two unsupported options were not named, a malformed `MSETEX` made its `EXEC` return `CROSSSLOT`, and `restore history` had local times.

**Cause.** A command without a valid key count was given slot 0. The times were never converted.

**Fix.** The options are named, such a command has no slot, and a restore records UTC. The remaining differences are deliberate, and the command page
lists them.

**Attempts, cost and limits.** Refusing `AUTH` without a users file would break clients that keep their credentials on a test cluster.

**Test.** frontend `TestUnsupportedOptionIsNamedAndMalformedCommandFailsAloneInMulti`.
