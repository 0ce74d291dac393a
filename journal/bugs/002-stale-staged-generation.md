# A restore served shards of another snapshot

**Found by** an independent model that tested restores, shard recovery and membership.

**Symptom.** After a failed restore and a recovery of the system group from a voter that had missed it, the next restore exited with 0, and
68 of 400 keys had the values of the first snapshot.

**Cause.** The re-formed group reused the generation, and a node took every stored group of that generation as staged.

**Fix.** Every recovery of the system group skips and abandons 65,536 generations and 1,000 restore ids, and lifts every fence up to those.
The end of a rolled-back restore no longer lowers those marks. Independently, a node records the manifest hash that it stages from in
`current/staged-source`, drops groups of another or an unknown source, and sends a peer only groups of the source that it asks for.

**Cost.** Shards that 0.2.0 staged are staged again. The check between peers needs cluster version 3.

**Test.** `TestStateFollowsTheTopologyAfterTheSystemGroupIsRecovered`, `TestStagedGroupsAreKeptOnlyForTheSameSource`.
