# A node that waited for its acceptance delayed every redo

**Found by** the review of a start from copies.

**Symptom.** After two of three rolled-back disks were accepted, no shard served until the third was accepted or stopped.

**Cause.** A node that waits for the check of its disk answers pings, and so stays up. It does not say whether its disk is a copy before its admission, and the coordinator waited for that without a deadline.

**Fix.** Such a node has started no replica, so from 20 s after the coordinator's election it counts like one that is down. The delay lets nodes that start together share one redo.

**Tests.** membership `TestAcceptedMajorityServesWhileAnotherCopyWaits`; recovery `TestOnlyAShardWithoutARunningOriginalIsCopied`.

**Limits.** A node that has started its replicas is still awaited while it is up, because it may be a running original.
