# 2102: `repository hold @now` held a cut of a former series

**Found by.** an independent model that tested the operator's tools.

**Cause.** It resolved the time without the check that the cluster has continued under another series.

**Fix.** It uses `Selector.Resolve`, like the commands that read.

**Test.** `TestRetiredClusterRefusesATimeThatALaterSeriesCovers`.
