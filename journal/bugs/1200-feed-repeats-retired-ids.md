# The feed repeated retired ids after a restore

**Symptom.** The cut after a restore had 911 `transaction` lines, of which 65 were new. An independent check found it before the feed was released.

**Cause.** An id was new if the earlier cut did not have it. A restore revives the buckets of ids that were retired since its cut, so their ids looked new.
The randomized test had the same definition.

**Fix.** An id in a bucket that the earlier cut had retired is new only if its attempt is of a later generation. The bucket alone does not decide it, because a
restored shard stores new ids in its restored open bucket. `TestChangesEqualTheDifferenceOfFullScans` now fails without the fix.
