# A slow repository hid a joint rollback

**Found by** an independent model that tested the membership fixes. With a delay of 1.5 s, 10 of 10 keys had old values.

**Cause.** If all peers answered, the record got one read of 1 s.

**Fix.** Peers that start together keep reading for 15 s. Waiting for ever would keep an intact cluster from restarting during a repository outage, which leaves the same evidence.

**Cost.** A restart of the whole cluster takes 15 s longer during such an outage.

**Test.** membership `TestPeersThatAreRolledBackTogetherDoNotServe`.
