# An idle connection kept the keys of its refused writes

**Found by** an independent model that tested clients. 0.2.0 does not have the fault.

**Symptom.** 204 idle connections, each after a redirected pipeline of 50,000 keys, took 1,032 MiB with `--memory 512MiB`.

**Cause.** Only a later command released the two maps of failed keys, and they are not charged.

**Fix.** The reply writer releases them when every reply is written and the next request must come from a new socket read.

**Limit.** They stay while the connection is idle inside a request, or after a read that exactly filled its buffer.

**Test.** frontend `TestIdleConnectionReleasesItsFailedKeys`.
