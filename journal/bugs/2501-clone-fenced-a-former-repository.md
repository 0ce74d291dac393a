# 2501: An accepted clone stopped its original when that returned to a former repository

**Found by** an independent model that tested the fixes of copies and rollbacks. No release has it.

**Symptom.** Production had added a node and moved from repository A to B, and a clone from before was accepted. `snapshot settings --repository A` then succeeded. 10 s later all nodes answered `CLUSTERDOWN`, also after a restart, and could not move back.

**Cause.** The clone wrote an abandonment to A, because it had not seen the coordinator in B. It did not observe B if the added node had been removed before the move, and could not if B was unavailable to it.
A change of repository did not read the fence of its target.

**Fix.** The clone observes every store of a scope in which one has later nodes. And the cluster refuses to move to a repository whose fence abandons it.

**Tests.** identity `TestSuccessorWithoutLaterNodesShowsWhetherTheOriginalRuns`; membership `TestClusterRefusesARepositoryThatHasAbandonedIt`.

**Cost.** A move reads one more register. If the clone could not read B, production cannot return to A. An abandonment that is written between that read and the move still stops it.

**Rejected.** Counting an unreadable repository as running would leave later nodes unfenced that had returned to A before B was lost.
