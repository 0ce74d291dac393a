# 2331: The black-box check ignored a survivor that waits for the operator

**Found by** a full run of the tests.

**Symptom.** In the transition `recover-power-loss`, `shard recover` was refused until the test's timeout, with the advice to run `node accept-disk`.

**Cause.** The test was wrong. One survivor had been killed before the loss, and the power of both failed 0.16 s after it. The other survivor's last contacts were then all lost, so its disk looked like a volume snapshot.
That is the undecidable case "one node stops, and the others crash later". With those random choices forced, four of four runs reached it.

**Fix.** After a lagging survivor and an interruption within 3 s of the loss, the test follows that advice for a survivor that did not lag and has lost its power, once it has waited a minute for lost nodes alone.
An independent model found that my first version, without the 3 s and the lost nodes, excused too much, and another that the second also excused survivors which had not crashed. Its faults, timing and checks are unchanged. The four forced runs then passed.
