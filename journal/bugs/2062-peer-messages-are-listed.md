# 2062: nothing noticed a new field of a peer message

**Found by** an independent model that tested upgrades, through [a restore](2062-restore-hangs-in-mixed-cluster.md) and [a recovery](2062-recover-fails-in-mixed-cluster.md) in a mixed cluster.

**Cause.** Nodes reject unknown fields, and no test knew which fields the previous release has.

**Fix.** I compared the JSON types of all peer methods and admin requests of 0.2.1, 0.3.0 and this release, and read where each new field is set.
All are omitted below their cluster version, or answer only a request that an earlier release does not send. No field that an earlier release sends was dropped from a method that this release decodes.
The comparison does not cover binary messages, or types with their own JSON encoding.

**Test.** upgrade `TestEveryFieldOfAPeerMessageIsListed` fails until a new or removed field is recorded in `peer_fields.txt`. It cannot tell whether the field is gated.
