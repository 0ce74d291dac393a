# A restore hung under a coordinator of 0.2.1

**Found by** an independent model that tested upgrades.

**Symptom.** The coordinator took each upgraded node for silent, and planned again every 15 s.

**Cause.** The progress of a staging node had the new field `ReadBytes` at any cluster version, and 0.2.1 rejects unknown fields.

**Fix.** A node sends it from cluster version 4 on.

**Test.** `TestProgressHasOnlyTheFieldsOfTheClusterVersion`.
