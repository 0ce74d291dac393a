# 2420: A time selected the last cut of a repository that the cluster had left

**Found by** an independent model that tested the fixes of bugs 2266 and 2320. Release 0.3.0 has it too.

**Symptom.** After a change of repository, `@TIME` and `@now` in the former one exited with 0 and lacked later writes. With recovery points that held for times up to 70 s after the last one, and
without them for any time. `@now` did the same in an outdated copy that the cluster had just moved to.

**Cause.** The absence of a later cut counted as proof that none exists.

**Fix.** A time after the last cut needs a statement or a claim of an incarnation from that time, and claims now carry one. Otherwise it is refused if the notice says that the cluster has moved, and so is `@now`.
Without a notice it is refused over 10 s after the last record, unless the cluster claims again within 12.5 s. The topology version of a claim tells a move from another name of the same repository.
`@now` also gets the check for an outdated copy that `latest` has. After a lost site there is no notice, so `restore @now` works as before.

**Rejected.** Watching the claims alone needs no new field, but would refuse a time shortly before the crash of an idle cluster. A first version allowed 70 s without a dated claim, and refused
times within a longer recovery interval, which `TestRestoreAcceptsATimeBeforeTheNextPointIsDue` caught.

**Cost.** A time over 10 s after a cluster has stopped is refused, after 12.5 s, where it selected the last cut. A future time waits up to 5 s for a running cluster.

**Limit.** A move that the former repository could not record, and a copy that the cluster never uses, have the same objects as a crash. There `@now` selects the last cut, and so does a time up to 10 s after the last claim.
`TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove` shows it.

**Tests.** `TestTimeAfterTheLastUseOfARepositoryIsRefused`, `TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts`, `TestTimeIsRefusedInAFormerRepository`.
