# A redo of large transactions exceeded `--memory`

**Found by** an independent model that tested the fixes of bugs 404 to 408.

**Symptom.** After 3,000 transactions on 40 shards with a value of 300 KB, the coordinator used 1,306 MiB of its 512, and the redo had not ended after 160 s.

**Cause.** A write set was not charged when it replaced one without writes. All write sets were also fetched, in pages of 24 MiB, even if they could not
be kept, and each re-formed shard got the writes of all others.

**Fix.** The replacement is charged. Pages have 4 MiB, and shards omit large writes once the memory is used up. A shard of a wide transaction gets only
its own writes.

**Test.** `TestRedoChargesAWriteSetThatReplacesOneWithoutWrites`.
