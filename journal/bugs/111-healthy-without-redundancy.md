# `status --check` passed although one stop was an outage

**Found by** an independent model that tested access and monitoring. With two replicas, or after a removal had shrunk the system group to two voters.

**Cause.** Health never counted voters, and the planner dropped a voter that no node could receive.

**Fix.** Health needs three voters in every group, and no node that is stopping. The system group keeps three voters while three members remain. A removal does not count drained nodes.

**Cost.** `status --check` never passes with fewer than three replicas, so two tests with one replica now wait for its other conditions.

**Test.** membership `TestClusterWithTwoReplicasIsNotHealthy`; placement `TestSystemGroupKeepsThreeVotersWhileThreeMembersRemain`.
