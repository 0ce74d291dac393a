# 2420: A time selected the last cut of a repository that the cluster had left

**Found by** an independent model that tested the fixes of bugs 2266 and 2320. Release 0.3.0 has it too.

**Symptom.** After a change of repository, `@TIME` and `@now` in the former one exited with 0 and lacked later writes. With recovery points that held for times up to 70 s after the last one, and
without them for any time. `@now` did the same in an outdated copy that the cluster had just moved to.

**Cause.** The absence of a later cut counted as proof that none exists.

**Fix.** `@now` is refused if the notice says that the cluster has moved, and so is a time after the last statement or claim of an incarnation. Claims now carry a time.
The topology version of a claim tells a move from another name of the same repository.
`@now` also gets the check for an outdated copy that `latest` has. After a lost site there is no notice, so `restore @now` works as before.

**Rejected.** Watching the claims alone needs no new field, but would refuse a time shortly before the crash of an idle cluster. A first version allowed 70 s without a dated claim, and refused
times within a longer recovery interval, which `TestRestoreAcceptsATimeBeforeTheNextPointIsDue` caught.

**Cost.** A time up to 5 s before a move is refused, if no cut follows it. The first fix also refused a time over 10 s after the last record without a notice, which is bug 2483.

**Limit.** A move that the former repository could not record, and a copy that the cluster never uses, have the same objects as a crash. There `@now` selects the last cut, and so does a time at which no recovery point was overdue.
`TestKnownIssueNowSelectsTheLastCutAfterAnUnrecordedMove` shows it.

**Tests.** `TestTimeAfterTheLastUseOfARepositoryIsRefused`, `TestTimeIsRefusedIfAnOutdatedCopyLacksTheLastCuts`, `TestTimeIsRefusedInAFormerRepository`.
