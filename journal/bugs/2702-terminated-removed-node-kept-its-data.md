# 2702: A removed server that got SIGTERM kept its keys

**Found by** an independent model that tested the fix of bug 2511. That fix caused it, and no release has it.

**Symptom.** After `node remove` and an immediate stop of the service, the server exited with 0 and kept its last shards (4 of 4 runs). Nothing starts it again.

**Cause.** The signal cancelled the call for the leaders' confirmation.

**Fix.** That wait continues for 5 s after the signal.

**Cost.** A removed server stops up to 5 s later while a shard has no leader.

**Related.** The same model found that the only upgraded node of a 0.3.0 cluster is not erased after its removal, because no member can confirm it. That stays, as a cost of bug 2511; its error now names the release.

**Test.** membership `TestRemovedNodeErasesItsDataAlthoughItIsTerminated`.
