# A disk that was full for a moment stopped its node

**Found by** an independent model that tested the core. Another program took all free space for 1.5 s during a move, and the node exited in 3 of 3 runs.

**Cause.** Pebble ends the process when a write of its manifest fails. `ENOSPC` or `EMFILE` from `Loader.Install` stopped the host too.

**Fix.** Below Pebble, the writes of its metadata release the reserve file, and then wait for space. Installations and drops are repeated for 10 s.
After that an installation is given up, and the replica awaits a repair: its own files may be what fills the disk, and the log is not truncated meanwhile.
Failed syncs are never repeated.

**Test.** `TestInstallationAndDropOutlastAShortage`.
