# 2104: `import` dropped the names of skipped keys

**Found by.** an independent model that tested `import` with a slow reader of stderr.

**Cause.** Every command used the log writer of the server, which drops lines rather than wait.

**Fix.** Only `server`, `dev` and `snapshot serve` use it.

**Test.** `TestOnlyServersDropMessagesForASlowReader`.
