# The repository drivers

One conformance suite (`internal/repository/driver`) runs against a directory and against SeaweedFS 4.18. Amazon S3 itself was not tested.

| Finding | How it showed | Change |
|---|---|---|
| gocloud maps `NoSuchBucket`, a 301 redirect and an archived object to `NotFound` | Reading `s3blob.go` | Only the code `NoSuchKey` means loss. Otherwise a typo in the bucket name would make the scrub fail every snapshot. |
| An unmounted directory answers "no such file" for every object | By design review | A missing object counts as lost only if the repository has some other object |
| Cancelling a gocloud writer leaves its multipart upload in the bucket: the SDK sends the abort with the cancelled context, and gocloud does not expose `FailTimeout` | The suite lists multipart uploads at its end, and found one | The upload has a context of its own, and is ended by an error on its input pipe |
| The SDK does not retry a response body that is cut short | A proxy in the suite answers 503 once and then cuts each large download | The driver repeats the range up to 3 times |
| SeaweedFS serializes conditional writes of one name with seconds of backoff | 8 concurrent writers took 27 s, and 3 took 4.5 s | The marker that forbids plaintext was one object, which all members would create at once. Markers now have random names under a prefix. |
| For its first 15 s, SeaweedFS accepts single uploads but stalls or fails concurrent ones | Whichever test ran first took 14 to 17 s | `s3test.Start` waits until 64 concurrent uploads succeed. Lowering the volume growth count, the first guess, changed nothing. |
| A system call on a hard NFS mount ignores contexts, so a member would keep its pin forever | Review | Directory calls run in a goroutine that the caller abandons at its deadline; at most 512 per process. Tested with a blocking fake, not with NFS. |

Reads are bounded ranges of up to 2 MiB, not open streams. A restore merges up to 64 pieces under backpressure, and idle streams would time out.
The window doubles with each sequential read, so a lookup still fetches one block.

`strace` confirms the order of a directory commit: create a temporary file, fsync it, link it, unlink the temporary name, fsync the directory. No test
cuts power under the directory driver.

## Connection reuse

An independent check found that four concurrent `verify` commands on a long series ran out of local ports. The SDK keeps 10 idle connections,
and readers run 32 or more requests at once. In a test of ten bursts of 64 reads, the client opened about 550 connections. It now has at most 256 and keeps all of them.
