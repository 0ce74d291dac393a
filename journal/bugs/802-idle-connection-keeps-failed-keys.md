# An idle connection kept the keys of its refused writes

**Found by** an independent model that tested clients. 0.2.0 does not have the fault.

**Symptom.** 204 idle connections, each after a redirected pipeline of 50,000 keys, took 1,032 MiB with `--memory 512MiB`.

**Cause.** Only a later command released the two maps of failed keys, and they are not charged.

**Fix.** The reply writer releases them when every reply is written and the next request must come from a new socket read.

**Second attempt.** They stayed while the connection was idle inside a request, or after a read that exactly filled its buffer, because the next read then counts as part of the last one. Releasing them would let that read pass a failed write. So after one idle second, over 256 keys are merged into one entry that stands for every key.

**Cost.** The commands of that next read can get `TRYAGAIN` although their own keys did not fail.

**Test.** frontend `TestIdleConnectionReleasesItsFailedKeys` and `TestConnectionThatIdlesInsideARequestMergesItsFailedKeys`.
