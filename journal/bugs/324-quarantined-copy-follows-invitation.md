# A quarantined server of a copy joined production

**Found by** an independent model that tested the fixes of bugs 308 and 320 to 322. The server had the address of a dead node of production, which then took 5 to 20 of 20 writes that were sent to the copy.

**Cause.** Production still called that address, so the server quarantined its disk. It then followed production's invitation, because a copy has the same cluster id.

**Fix.** One rule now covers each path between the two clusters; see [the rules](../disk-and-cluster-identity.md).

- A node stores its `--join` list. It is relocating if that has changed, unless it provably runs on the same directory.
- The handshake carries the caller's address. A cluster that may be a copy refuses a node that it knows at another one, so production causes no quarantine.
- A node whose address and seeds are unchanged claims no address. Without that, a restarting node of production introduced itself to the copy at its dead seed's address, and the test still failed.
- A quarantined server follows an invitation only if its state was not relocating, and either lists the inviter or shares its seeds.

The first fix only compared the two `--join` lists. It missed a copy's only seed and `--cluster`, and kept out a server whose only seed was obsolete.

**Cost.** In a cluster that has once started as a possible copy, a node at a new address is refused until its claim is verified.
An empty server with `--cluster` still joins either cluster, as documented.

**Test.** membership `TestOnlySeedOfACopyAtADeadAddressStaysApartFromProduction`; cluster `TestQuarantinedServerFollowsOnlyInvitationsOfItsOwnInstance`.
