# Copied disks of release 0.2.0 with different obsolete seeds ignore each other

**Found by** an independent model that tested the fix of bug 606. A full-stop upgrade used copied directories, mostly at new addresses, and each `--join` list had another dead address. No node served. The fix of bug 509 caused it.

**Cause.** By reading: release 0.2.0 stores no list, so each dead address counts as a new seed, like a server of a copy.

**Open.** No fix was tried. The log advises equal lists.

**Test.** cluster `TestKnownIssueObsoleteSeedOfRelease02CountsAsNew` shows that cause, but not the outage.
