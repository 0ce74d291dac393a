# A dead link at the coordinator refused a change of repository

**Found by** an independent model that tested the operator's tools.

**Symptom.** With one dead link at the coordinator, `snapshot settings --repository` said after 20 s that a working repository "does not work".

**Cause.** `probeNode` called each node directly, and a node behind a dead link is not DOWN.

**Fix.** The probe uses `CallWithLinkCheck`, and so a relay once the link is found dead. A relay's error may only mean that it did not reach the node, so it is retried.

**Cost.** A node behind a dead link that cannot use the repository is reported only after the 20 s. A relay of release 0.3.0 lacks the method, so the refusal remains until it is upgraded.

**Tests.** membership `TestRepositoryChangesAcrossADeadLinkAtTheCoordinator`.
