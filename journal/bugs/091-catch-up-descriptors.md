# Sending changes exhausted the file descriptors

**Found by** an independent model that tested storage. After a peer had missed 200 flushes, the engine of a sender held 1,940 of 2,048 descriptors.

**Cause.** A reader of changes kept one file open for each run, outside the engine's limit, and dozens of readers ran at once.

**Fix.** Those files count against the limit of the file sets, and may take half of it. Beyond that a file is opened for each read.
Waiting for descriptors would not do: one reader can need 600, which is more than the whole share at a limit of 1,024.

**Cost.** Two more system calls for each block beyond the limit. Not measured.

**Test.** `TestReadingChangesStaysWithinTheDescriptorLimit`.
