# A restore trusted an unsigned recovery point

**Found by** an independent model that tested the repository.

**Symptom.** Someone with write access to the repository, and no key, replaced the statement of an earlier recovery point. The restore of an untouched, signed snapshot then served a forged balance, and `verify --public-key` passed.

**Cause.** If a shard has a new base after the checkpoint, its increments come from the chain of an earlier point. The hash of the cut does not cover that point, and the nodes checked signatures only with their own `--public-key`.

**Fix.** The coordinator checks the signature of the statement that decided the cut, and sends its hash. A node follows the chain of hashes back from it, and ignores the points behind a statement that does not match.
Trusted keys on each node would have accepted any signed statement with that number, such as a clone's.

**Test.** `TestPrecedingPointsEndAtAReplacedStatement`, `TestDeltaCrossesABaseAtTheEndOfThePreviousCutOnlyThroughAuthenticPoints`.

**Cost.** One read during planning. Before `upgrade finalize` no hash is sent, so such a shard is staged from the repository.

**Audit.** The other reads without signatures either know the hash of what they read, or can only cause a refusal, a shorter window or a later deletion. Bug 2014 was the one other case in a restore.
