# A copy with two former addresses joined production

**Found by** an independent model that tested the second fix of bug 324. Production took 10 of 10 writes of the drill.

**Cause.** Each of the two servers found the other in its topology, and so took its new `--join` list for one of production.

**Fix.** Any change of the list makes a node relocate, unless it provably runs on its former directory.

**Cost.** A node whose `--join` changes with a reboot needs one of its seeds to be running.

**Test.** membership `TestCopyWithTwoFormerAddressesStaysApartFromProduction`.
