# The largest accepted TXN failed snapshots

**Found by** an independent model that tested storage, with `PEXPIRE` on exactly 32 MiB of one shard.

**Cause.** A transaction could write 32 MiB of values, and a pack accepted 32 MiB for the whole record of its intent.

**Fix.** Both limits derive from `base.MaxRecordValueBytes`, which is 128 KiB higher. That still fits in a block that release 0.2.0 reads. From
command version 3, keys count toward the limit once they exceed 65 KiB.

**Cost.** A `TXN` whose keys and values on one shard exceed 32 MiB and 65 KiB is refused. Before `upgrade finalize`, such a transaction can still fail
an attempt.

**Test.** kv `TestLargestIntentFitsInARecord`; the repository's test of the largest record follows the constant.
