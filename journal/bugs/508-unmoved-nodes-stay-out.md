# Unmoved nodes with another `--join` list stayed out after a move

**Found by** an independent model that tested the last fix of bug 425, which caused it. Three of five nodes moved, and two shards stayed unavailable.

**Cause.** A node with the same data directory withheld its address from all seeds if any of them was listed in its topology, unless a relocated seed had exactly its list.

**Fix.** The node decides for each address. It follows a fork through a seed that is new in its `--join` list and absent from its topology, because no copy can have taken that address over from its past.

**Cost.** The file `last-run` keeps the former list until the node has reached a coordinator, so that a seed stays new across restarts.

**Test.** membership `TestUnmovedNodesWithAnotherListRejoinAfterAMove`.
