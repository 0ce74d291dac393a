# A copy with two former addresses joined production

**Found by** an independent model that tested the second fix of bug 324. Production took 10 of 10 writes of the drill.

**Cause.** Each of the two servers found the other in its topology, and so took its new `--join` list for one of production.

**Fix.** Any change of the list makes a node relocate, unless it provably runs on its former directory.

**Cost.** A node whose `--join` changes with a reboot needs one of its seeds to be running.

**Open.** Clones still join production if all their seeds and a majority of the voters have former addresses, and elect a coordinator before another clone starts. They equal nodes that have rebooted with a shorter list;
[the rules](../disk-and-cluster-identity.md#runs-that-look-alike) give the reason for that choice. Copies of disks of release 0.2.0 are bug 604.

**Test.** membership `TestKnownIssueMajorityOfClonesWithOnlyFormerAddressesJoinsProduction`, `TestCopyWithTwoFormerAddressesStaysApartFromProduction`.
