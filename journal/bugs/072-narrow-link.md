# Behind a narrow link to S3, no snapshot completed

**Found by** an independent model that tested backups. Three nodes with 150 MB shared 6 MB/s, and every attempt failed with `the export made no progress for 15s`.

**Cause.** Only bytes read from the engine counted as progress. The S3 writer buffers 64 MiB, and nothing was read while that drained.

**Fix.** The driver reports each step of a request body as progress, for attempts and for merges. It also limits a socket's unsent bytes to 128 KiB, so
that those steps follow the link. The directory driver had the same gap in its last `fsync`, by reading, and now keeps at most 8 MiB of a pack unwritten.

**Cost.** None measured.

**Test.** driver `TestS3UploadReportsProgressWhileCommitSendsItsBuffer`.
