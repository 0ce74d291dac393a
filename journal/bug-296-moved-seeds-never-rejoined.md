# Moved seeds never rejoined

**Found by** an independent model that tested the membership fixes. After the nodes in `--join` restarted at new addresses, 2 of 10 shards stayed unavailable. Release 0.2.0 recovered.

**Cause.** Since the fix of bug 30, a moved node called only its `--join` addresses.

**Fix.** It also asks the addresses of its topology, unless it has evidence of being a copy, or a new `--join` address is silent. Evidence is a copied data directory, or a running original of any moved node that it knows, and is stored. A new coordinator asks before it removes the former addresses.

**Cost.** Volume clones whose originals are all stopped, while another node of production runs, join production. Their disks and messages equal those of moved seeds. Seeds that moved by a file copy still need an unmoved node in `--join`, because that is the case of bug 30.

**Open again.** The fix let the writes of a copy reach production (bug 321), and is undone.

**Test.** membership `TestKnownIssueMovedSeedNeedsAnUnmovedNodeInJoin`, and for the workaround `TestMovedSeedsRejoinThroughANodeThatKeptItsAddress`. `TestKnownIssueCutOffSystemMajorityWithoutRepositoryKeepsServing` relied on this bug to isolate its survivor, and now gives it a silent `--join` address.
