# A deleted value stayed in a pack that an idle shard shared

**Found by** an independent model that tested backups. The value was still stored after its shard had a new base and all earlier cuts were deleted.

**Cause.** A shard without changes never got a new base, so its pack lived for ever.

**Fix.** The age limit of 7 days applies to idle shards too. The documents now say that the value leaves with the pack, and not with its own shard's
base. The finder's script cannot wait that long and still fails.

Merges are planned only after a cut. With both schedules off, the first snapshot after a longer pause therefore still used the pack. It now takes a full
copy of each shard whose base is over 7 days old. With a schedule, the first cuts after an outage of that length still build on the old bases until
the merges have ended, because a full copy would delay all recovery points.

**Cost.** An idle shard is uploaded again every 3.5 to 7 days.

**Tests.** catalog `TestIdleShardLeavesItsPackWithinTheMaximumAge` and `TestIdleShardLeavesItsPackWithoutASchedule`, on a simulated clock.
