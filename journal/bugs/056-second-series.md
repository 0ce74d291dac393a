# After a second change of series, `latest` selected outdated data

**Found by** an independent model that tested backups. With `--source-cluster` of the second series, `latest` gave its last balance although a third
series had a newer one.

**Cause.** Every series extends the id of the cluster, but the search looked for ids that extend the given series.

**Fix.** `ListSuccessors` also returns the series of the same cluster that started later, by their first history records. Counting all of them would
make two running copies refuse each other in turn.

**Tests.** repository `TestEverySeriesIsRefusedOnceALaterOneHasANewerCut`.
