# A clone without `--join` at a dead node's address joined production

**Found by** an independent model that tested the second fix of bug 324. Production took the writes of a drill in 3 of 3 runs.

**Cause.** A volume whose `--join` had been removed was trusted, unlike one whose `--join` had changed to itself.

**Fix.** Both mean the same: the server is its own only seed.

**Cost.** That of bug 424.

**Test.** cluster `TestServerThatMayBelongToACopyIsRelocating`.
