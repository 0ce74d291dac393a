# One flipped bit stopped a node, or cost all its replicas

**Found by** an independent model that tested storage.

**Symptom.** A flipped bit in an `OPTIONS` file ended every start. After a restart during a restore, a damaged descriptor quarantined the whole node.

**Cause.** Pebble checks its `OPTIONS` file, which has no checksum. `loadGroups` wrote the labels of all databases into each, and a clone shares its prefixes with the groups that it replaces.

**Fix.** `OPTIONS` files are deleted before each `pebble.Open`, also in checkpoints. A database writes only its own labels, and ignores those of other generations that 0.3.0 wrote.

**Still open.** Above 256 replicas on a node, a few share each sstable, and so its index and footer (`TestKnownIssueDamagedSharedBlockCostsSeveralGroups`). Separate files would multiply the syncs of each flush.

**Test.** `TestDamagedOptionsFilesCostNothing`, `TestLabelsOfACloneNameOnlyItsGroups`.

**Cost.** None.
