# 2086: Unchecked security defaults, and unexplained results

**Found by** an independent model that compared the documents with the promises.

**The defaults,** checked on real servers:

| Case | Result |
|---|---|
| A wildcard address on any port, in IPv4 or IPv6, with nothing, only TLS or only users | The server refuses to start without `--insecure`. |
| A users file on loopback, without TLS | **Unsafe:** any local account could join as a peer. See bug 2252. |
| An HTTP request to the peer port, as a web page could send | It gets no response. |
| `restore --repository` names a file, or a directory whose manifest links to a file outside it | It fails, and the error has none of the file's contents. |
| A user without `admin` names a repository | It is refused. No route of another role has that parameter. |
| The whole repository is put back while its cluster runs | Cuts and the scrub fail with "the sequence ... ends at statement 2, expected 3", and `status` shows that. `restore latest --replace` selects the older snapshot, and changes nothing, because its safety snapshot fails. |
| The same, for `verify` or `restore --dry-run` | They accept the older state, which is a valid repository. `verify` prints the ends that an auditor compares with the last audit. |

**Still open.** The gaps of the [whole-node simulation](../whole-node-simulation.md) remain, and so do the unexplained results in [the runs of 0.3](../runs-of-0.3.md). No violation has been shown, so there is no expected-failure test.
