# A refused redirect ended the refusals behind another failed write

**Found by** a model that read the code for bug 802. Only a unit test shows it.

**Symptom.** A pipelined write ran behind an `UNKNOWN` write of its key, although the node had received it before that reply.

**Cause.** A redirect that is replaced by `TRYAGAIN` ends with its cause, which can be older than a failure between them. The connection drops all failed keys when its last failure has ended.

**Fix.** In the failed keys, a failure never ends before one that was answered earlier.

**Test.** frontend `TestRefusedRedirectDoesNotEndTheRefusalsOfAnotherFailure`.
