# A refused connection made valkey-go panic

**Found by** an independent model that tested the clients. Release 0.2.0 has the fault too.

**Symptom.** A node was at `--max-clients`, and a caller's context ended while it connected. The application then crashed in a goroutine of valkey-go, with `protocol bug, message handled out of order`.

**Cause.** The node wrote `ERR max number of clients reached` before any request. When valkey-go closes a new connection, it starts its reader before it queues a command.

**Fix.** The node waits for the first bytes of a request, for up to 1 s, before it writes the error.

**Cost.** A client that sends nothing gets the error after 1 s, and holds one of the 64 permits for refusals for 2 s instead of 1 s. An application that stalls for that second can still panic.

**Test.** frontend `TestRefusalOfAConnectionFollowsItsFirstRequest`. The finder's script panicked at once before, and now passes 3 of 3 runs.
