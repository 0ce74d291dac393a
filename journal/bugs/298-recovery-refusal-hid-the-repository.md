# A refusal of `shard recover` hid the unmounted repository

**Found by** a rerun of the script of bug 46. The command advised `node accept-disk`, although mounting the repository was enough.

**Cause.** A waiting node reported only which peers were silent.

**Fix.** It also reports the repository's error, if that is the only reason. The wait itself stays: without its record, a restarted node with a silent peer cannot be told from the old volume of bug 33.

**Cost.** None.

**Test.** membership `TestRecoveryNamesTheRepositoryForWhichItsSurvivorWaits`.
