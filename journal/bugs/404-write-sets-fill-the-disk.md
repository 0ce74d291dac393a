# Write sets filled small disks

**Found by** an independent model that tested the fix of bug 53.

**Symptom.** 1,913 transactions that overwrote 16 keys of 8 KB filled disks of 1 GiB. All writes got `TRYAGAIN`, even after every key was deleted.

**Cause.** The fix of bug 53 copies values to the evidence of each shard. A replica kept up to 576 MiB of that, whatever the free space, and any amount
while a shard was unavailable.

**Fix.** Once a node's evidence exceeds an eighth of its free space, the shards above an equal share retire their oldest at once. So does a shard
whose transactions a full disk has refused. From a quarter on, they store write sets without the writes, because an unavailable shard stops every retirement.

**Cost.** With little free space a recovery completes fewer transactions. It lists the others, or reports `unlisted_until`.

**Test.** `TestEvidenceStaysWithinTheLimitOfTheDisk`.
