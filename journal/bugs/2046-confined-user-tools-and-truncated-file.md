# 2046: A confined user could not import, and a truncated users file locked users out

**Found by.** an independent model that tested clients and users.

**Causes.** The ids of `import` and `revert` had no permitted prefix. A file that ended within `#!key-prefixes=` left no user name by which to recognize an interrupted copy.

**Fix.** After a `NOPERM`, the client starts its ids with the first key of the transaction. Doing so for every user would make the ids of an import look like payments to a consumer of the feed. A last line that ends before its user name counts as an interrupted copy.

**Tests.** `TestIDOfAConfinedUserStartsWithItsKey`, `TestUsersFileThatEndsWithinAConfinedUsersLineChangesNoAccess`.

**Fault of the first fix.** It took a final `#` for the start of a directive, and so refused a valid file.
