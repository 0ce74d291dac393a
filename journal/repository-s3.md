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

## Stalls, lost responses and throttling

With the SDK's three tries, 20% `SlowDown` fails one request in 125, and a recovery point of 400 nodes makes 400. Requests had no timeout of their own, and a
lost response was followed by 412 on the node's own object. The driver now runs its own retry loop around the SDK's single tries, and uploads parts itself.
`s3test.Proxy` injects each failure in front of SeaweedFS.

| Choice | Reason |
|---|---|
| 16 tries, with jittered backoff from 20 ms to 1 s | At 22% failures, one request in 30 billion fails (calculated). A refused connection still ends in about 5 s. |
| A timeout on progress, not on the request: 4 s without a byte, doubling | A paced part can rightly take a minute. Waiting for the pacer counts as progress. |
| A parallel try after 1 s without a byte | With 1% stalls, 98% of the points of 400 nodes meet one |
| No parallel try of a part or of a completion | With SSE-KMS each try of a part gets another ETag, so a late one would invalidate the winner's |
| After a retry, 412 or `NoSuchUpload` succeeds if the object has the written size and CRC-32C | It needs no metadata header and no ETag rule, which differ between servers |
| Credentials are reloaded when the server rejects them | The SDK treats keys from the shared file as permanent. A timer would fail requests until it fired. |
| `Accept-Encoding` is set after signing | Google Cloud Storage is reported to reject a signature that covers it. Only the header is tested, not that service. |

Raising the SDK's `MaxAttempts` was the first idea. It covers neither a response body nor a server that stops answering, and gocloud's uploader hides whether
a 412 followed a retry.

With 20% `SlowDown`, 1% stalls and 1% lost responses, every snapshot and the restore of a three-node test completed. After a ten-minute outage of that small cluster, a
recovery point had all of its writes within 5 s (one run, `-outage 10m`).
