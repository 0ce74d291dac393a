# 2086: Unchecked security defaults, and unexplained results

**Found by** an independent model that compared the documents with the promises.

**State: open, not investigated.** Nobody has checked that the defaults are safe within the limits of [security](../../docs/security.md): the peer port without TLS, and a rollback of the whole repository that `verify` cannot detect.
The gaps of the [whole-node simulation](../whole-node-simulation.md) remain, and so do the unexplained results in [the runs of 0.3](../runs-of-0.3.md). No violation has been shown, so there is no expected-failure test.
