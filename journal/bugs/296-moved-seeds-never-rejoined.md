# Moved seeds never rejoined

**Found by** an independent model that tested the membership fixes. After the nodes in `--join` restarted at new addresses, 2 of 10 shards stayed unavailable. Release 0.2.0 recovered.

**Cause.** Since the fix of bug 30, a moved node called only its `--join` addresses.

**Fix.** A node that provably runs on the directory of its last run calls the addresses of its topology again. The first fix did so for every node without evidence of a copy, which let the writes of a clone reach production (bug 321), and was undone.

**Cost.** One small file. Only Linux offers the proof.

**Open.** After a reboot, or on a reattached volume, moved seeds still need an unmoved node in `--join`. Their disks, their messages and the repository equal those of clones; see [the rules](../disk-and-cluster-identity.md).

**Test.** membership `TestMovedSeedsRejoinTheRunningNodes`, with one, two and four seeds; `TestKnownIssueMovedSeedNeedsAnUnmovedNodeInJoin`.
