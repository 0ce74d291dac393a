# 2072: The runbook removed the replacement of a lost node

**Found by.** an independent model that tested recovery.

**Cause.** `get_node_id` gave the highest id at the address.

**Fix.** It takes a state, and the section asks for the node that is DOWN.

**Test.** manual `TestLostNodeIsReplacedAndRemoved`.
