# 2482: `@now` selected the last cut of a repository that the cluster had left twice

**Found by** an independent model that tested the fixes of the feed, revert and the selection of cuts.

**Symptom.** Without recovery points, a cluster moved from A to B, to A and to B, and cut only before and after that. `restore @now --repository A --replace` rolled it back with status 0.

**Cause.** Only the notice of the selected cut's series was read. The claims of the second stay outdated it, and the second notice was under a series without a cut.

**Fix.** The notices of the successors count too. A successor in another scope is of a rollback or of a clone, whose topology versions are not comparable, so the scope with the latest claim decides.

**Cost.** Each selection after the last statement lists the series, and reads the start and the notice of each successor.

**Tests.** `TestTimeIsRefusedAfterTheMoveOfASuccessorWithoutACut`, `TestTimeIsAcceptedAfterTheMoveOfAClone`.
