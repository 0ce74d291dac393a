# 2252: Any local account could bypass the users file

**Found by** the check of the security defaults (bug 2086).

**Symptom.** A server on loopback had `--users-file` and no TLS. A second server without any credentials joined it, served its keys without a password, and changed the snapshot schedule.

**Cause.** Only certificates authenticate peers. The refusal of an unsecured listener exempts loopback, although a users file says that not every local process is trusted.

**Fix.** In that configuration the peer port looks up the owner of the connecting socket, and admits only the server's own account, which can read the data directory anyway. `--insecure` turns that off.

**Rejected.** Refusing to start would stop every such cluster at the upgrade. A secret derived from the users file differs between nodes while a change is being copied.

**Cost.** A `sock_diag` lookup for each new peer connection in that configuration. Servers of one cluster under different accounts, or on a system without it, need TLS or `--insecure`.
Another account can still listen at the address of a stopped node, as with every port without TLS.

**Test.** auth `TestPeerPortWithUsersAndWithoutTLSAdmitsOnlyItsOwnAccount`.
