# Four system voters depended on one zone

**Found by** an independent model that tested operations. After a removal from five nodes, the loss of one zone cost the coordinator, and `status` showed nothing.

**Cause.** The planner never shrank the group, and the zone count omitted it.

**Fix.** The planner drops a voter of the fullest zone, and `status` has `is_system_group_zone_dependent`.

**Cost.** None.

**Test.** membership `TestFourNodesKeepThreeSystemVoters`.
