# 2044: The length of a page showed the names of denied keys

**Found by.** an independent model that tested clients and users.

**Cause.** The shard matched the user's pattern with every key, and counted the matches toward the bounds of the page. The front end removed denied keys afterwards.

**Fix.** The shard skips denied keys before it matches or counts them. A page from another node is read without the pattern, which needs no new message. A cursor no longer stops at a slot for a few denied keys; it does after 10,000 of them, or 16 MiB, which shows only how dense they are.

**Test.** `TestPageDoesNotDependOnKeysThatAreNotPermitted`.
