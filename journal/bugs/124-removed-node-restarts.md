# A removed node was restarted every second

**Found by** an independent model that tested access and monitoring. Each start exited with status 1.

**Cause.** Only a node that was removed while running exited with 0.

**Fix.** Every start of a removed node logs the cause and exits with 0. A fourth exit status was rejected, because the documented ones are 0, 1 and 2.

**Cost.** None.

**Test.** membership `TestRemovedNodeExitsAndStaysOut`, which expected status 1 before.
