# A write that was still in the socket passed a failed write of its key

**Found by** an independent model that tested clients.

**Symptom.** A pipeline had a `TXN` that failed, and a `WATCH`. A `SET` of the same key arrived before the reply of the `TXN`, and was applied in 19 of 20 rounds. A resend of the `TXN` then overwrites it.

**Cause.** A failure covered the socket reads before its reply. `WATCH`, a scan, a full pipeline and a lack of memory all block the reader, so input that had arrived was not read yet.

**First attempt.** The writer asked the kernel for the unread bytes, and set a flag that joined the next read to the last. A finished call wakes the reader and the writer together, so the bytes could be out of the kernel and not yet counted. The join also ends after 1 MiB.

**Fix.** The number of a socket read is the offset of its first byte. A failure covers every offset that the kernel has received (`TCP_INFO`), which does not depend on the reader. The same script then applied 0 of 20.

**Cost.** One system call for each buffer of replies that has a failure. Only Linux, for which the releases are built, reports the count. No node can refuse a write that is still in the network when the reply leaves.

**Test.** frontend `TestUnreadWriteDoesNotPassAFailedWrite`.
