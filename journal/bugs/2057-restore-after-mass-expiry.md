# A restore after a mass expiry exceeded the memory budget, and stalled

**Found by** an independent model that tested storage.

**Symptom.** With 500,000 keys due between a checkpoint and the cut, a node with `--memory 512MiB` reached 1 GiB. With more, the restore stayed at 0% and failed after two minutes.

**Cause.** The patch of each shard listed all its due keys, outside the staging budget and for 32 shards at once. Each key then cost a point read, which did not count as progress.

**Fix.** The list has a limit that is charged to the budget: 256 KiB at first, and then a twentieth of `--memory`, up to 64 MiB. A shard with more due keys is staged from a peer or the repository. Patched records count as progress.

**Test.** `TestDueKeysOfACheckpointStayWithinTheirLimit`, and the model tests of `Delta`.

**Cost.** A shard with more than about 200,000 due keys at `--memory 512MiB`, or 550,000 at any size, is restored without its checkpoint.
