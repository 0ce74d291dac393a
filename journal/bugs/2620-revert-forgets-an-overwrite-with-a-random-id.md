# 2620: A plain `revert` undid a write that had followed an overwrite with a random id

**Found by** the model that fixed bug 2480, as a limit of that fix.

**Symptom.** With a retention of 30 s, eight runs used all ids of a key, and a ninth reverted it with `--overwrite` after 24 s. After 50 s a client wrote the value of `--to`, and a plain run undid that write.

**Cause.** Only the used ids kept plain runs off the key, and they expired before the ninth run's random one.

**Fix.** Such a run first writes 25 time markers for the key: transactions that always fail, whose ids name the aligned intervals of 1 s, 2 s, 4 s and so on that contain the current second.
A reader covers the retention with intervals that begin inside it. Whichever run wrote one of those, it cannot have expired. A key with a time marker is a conflict.
No id has expired within the retention of the later cut, so nothing more is read then. `INFO` reports `transaction_retention_millis`; for an earlier release, the command assumes the default.

**Rejected.** Any scheme that does not know the retention. Each run must write an id that no earlier one has used, because all others can expire first, and a reader would have to try all of those.
Refusing the overwrite is bug 2480.

**Cost.** A run that overwrites such a key waits until it is 4 s old, which covers rounding and clock errors. With cuts older than the default retention, each key needs up to 18 more `TXNSTATUS` in each pass, besides the 8.
The markers rely on the median of the leaders' clocks, like the comparison of expiry times. A step of most clocks between two runs can hide them.

**Tests.** audit `TestRevertRemembersAnOverwriteWithARandomIDAfterTheOtherIDsHaveExpired`, `TestRevertReadsNoTimeMarkerWithinTheRetentionOfItsCuts`; revert `TestTimeMarkersShowARunForExactlyTheRetention`.
