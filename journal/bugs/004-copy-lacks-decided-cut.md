# A move to a copy published a snapshot without its objects

**Found by** an independent model that tested backups. The repository failed after a decision, and the operator moved to a copy that had every
published statement. The snapshot became COMPLETE there without its table and packs.

**Cause.** The move checked only the objects of the copy's head, and publishing trusted the checks of staging, which had run against another location.

**Fix.** Every publication but the one that directly follows its staging first checks that the cut's tables and new packs exist. That also covers a
directory that is replaced by a copy without any command, and a decision that races with the move. `settings --repository` starts a new series in such
a copy. It also refuses a copy that lacks objects of older snapshots, as far as 5 s of listings reach (bug 922 removed that limit).

**Cost.** If such an object is lost for good, the cut stays COMMITTING until the operator runs `settings --repository`; `status` says so.

**Tests.** snapshot `TestDecidedSnapshotIsNotPublishedInACopyWithoutItsObjects`.
