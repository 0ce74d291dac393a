# Bug 117: cluster_slots_fail undercounts

**Found by** an independent model that tested clients.

**Symptom.** It omitted unavailable shards whose last leader was up.

**Cause.** It asked only for a known leader.

**Fix.** It uses the majority test of the router (bug 93).

**Test.** frontend `TestCutOffNodeSendsClientsToOtherNodesAndCountsItsSlotsAsFailed`.
