# `node remove` waited for a dead receiver

**Found by** an independent model that tested scaling, on 0.3.1.

**Symptom.** A node died just as a removal chose it as a receiver. The removal had not finished 90 s later, although four other nodes were up.

**Cause.** The planner replaced a receiver that was down only after `--rebuild-after`, like a replica with data. This one had no vote yet.

**Fix.** A move that empties a node takes another receiver 10 s after the failure, which leaves time for a restart. It still waits if that would put more replicas into one zone.

**Test.** `TestRemovalReplacesAReceiverThatHasFailed`.
