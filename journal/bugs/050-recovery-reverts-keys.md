# `shard recover` turned signing off and reverted a key rotation

**Found by** an independent model that tested power loss and outdated survivors.

**Symptom.** After a recovery from a voter that had missed the change, snapshots were unsigned, or encrypted for the retired key alone.

**Cause.** The outdated catalog started a new series with its old settings. The signing marker covered one series, and the repository did
not record keys.

**Fix.** A change of keys is recorded in the history like one of the policy, with the time of each part's last change. A re-formed system
group takes no cut until it has adopted the newer parts, and the recipients of a cut that it has missed. A new series without a signing key
is refused if any series of the cluster has signed.

Ordering by attempt numbers would avoid clocks, but the re-formed catalog uses up numbers while it waits.

**Test.** `TestRecoveryKeepsAKeyRotationThatItsSurvivorMissed`, `TestRecoveryDoesNotTurnSigningOff`.
