# Unmoved nodes with another `--join` list stay out after a move

**Found by** an independent model that tested the last fix of bug 425, which caused it. Three of five nodes moved, and two shards stayed unavailable.

**Cause.** A node with the same data directory withholds its address if any of its seeds is listed in its topology, unless a relocated seed has exactly its list.

**Open.** No fix was tried. The earlier fix stays, because without it a clone at a seed's address gets such a node quarantined.

**Test.** membership `TestKnownIssueUnmovedNodesWithAnotherListStayOutAfterAMove`.
