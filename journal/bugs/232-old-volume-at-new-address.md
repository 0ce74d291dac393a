# An old volume at a new address was trusted

**Found by** an independent model that tested the membership fixes. 10 of 10 keys had old values.

**Cause.** A relocating node ignored its record.

**Fix.** It reads the record like any node. Only its writes wait for the end of the relocation, until which it serves no client.

**Cost.** Volume clones of a cluster that has run on need all peers, or `node accept-disk`.

**Test.** membership `TestPeersThatAreRolledBackTogetherDoNotServe`.
