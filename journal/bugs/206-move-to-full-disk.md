# A move to a full disk blocked every repair of its shard

**Found by** an independent model that tested the core. A dead replica was never rebuilt, and the next kill cost the majority.

**Cause.** No learner is promoted until all are current, and only a dead receiver superseded a move.

**Fix.** `shard move` refuses a receiver without space, and the planner redirects or reverts a move to one.

**Cost.** None.

**Test.** cluster `TestMoveToAFullDiskIsSuperseded`.
