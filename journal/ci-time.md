# The time of CI

**Problem.** `.ci/run` took 33 minutes on 32 cores, and stopped at its first failed stage.

It ran eleven commands one after another, and most of them use few cores:

- The two runs of the black-box check, and the tests with other programs, mostly wait for servers.
- The race detector's run ends with a few packages of serial tests. Without the detector, on three cores, `storage` takes 62 s, `backup/recovery` 48 s and `shard/txn` 47 s.
- `go test -p 4` started the packages in alphabetical order, so the 271 tests of `test/membership` and the serial ones of `test/formats` began late.

**Choice.** Two phases, each scheduled by `make --keep-going --jobs`. The first has the work that saturates the cores: mutants, the race detector, unit tests,
simulations and linters. The mutants run at a lower priority. The second has the tests on real processes, longest first, with one other suite beside them.
No test, flag or timeout changed.

**Result.** One run on 32 cores took 19 minutes: 547 s for the first phase, and 600 s for the second. It had more tests than the run of 33 minutes, and a warm build cache.
The longest parts were the mutants (485 s), `shard/txn` with the race detector (472 s), `test/membership` (335 s), the isolated black-box check (328 s) and `test/formats` (298 s).
That run had the first version of the new barrier, hand-overs and timelines, and six tests failed in it. It does not show whether the schedule changes the rate of intermittent failures.

| Rejected option | Reason |
|---|---|
| Run the mutants at a low priority beside the real processes | The servers have background threads of a low priority too, and a barrier aborts on saturated cores. |
| Start everything at once | More clusters share one disk, and a slow disk has already failed 35 tests in one run. |
| Put the clusters on tmpfs | Syncs would cost nothing, which hides the races that these tests find. |
