# `complete_until` was later than lost writes

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** With a survivor that had been paused, `complete_until` was 12 s after the loss of the majority. After a pause of over a minute,
partial transfers were unlisted too.

**Cause.** The time was that of the last local tick with a live leader. After a pause, dead peers count as live for 0.8 s.

**Fix.** The time is the earlier of the group's clock and the sender's clock in the last batch of the leader, or of each current voter on a
leader. It is stored as a Unix time, so a later clock step does not move it. It stands still for 1.6 s after a pause, which covers a sender
whose clock is ahead, and after a reconnection until the leader has checked the follower again.

A quorum round for each group would be a direct proof, but idle groups exchange no messages, and it would need a new signal.

**Test.** `TestLastContactTimePrecedesTheWritesThatAPausedReplicaMissed`.
