# A copy with one former address led clients to production

**Found by** an independent model that tested the membership fixes. Production took 12 of 20 writes that were sent to the copy.

**Cause.** The server at its former address was not relocating, so the others adopted its topology, with production's addresses.

**Fix.** A detected copy is also relocating if its topology lists none of the other servers in `--join`. No node adopts a topology that lists its running original. A registered node refuses the topology of a copy that does not list its address.

**Cost.** Restored files need a running member in `--join` if all of its other addresses are outdated. A moved node starts up to 1 s later if its former address drops packets.

**Test.** membership `TestCopyWithOneFormerAddressStaysApartFromProduction`; cluster `TestRegisteredNodeRefusesTheTopologyOfACopy`.
