# A copied cluster merged with production

**Found by** an independent model that tested the documented limits. Copies of all disks, started at other addresses while one production node was late, took that node's id. Production then took the copy's writes.

**Cause.** A node dialed the addresses of its cached topology, whatever `--join` said.

**Fix.** A node at a new peer address is relocating, durably. It dials only `--join` addresses and verified claims, admits nobody and serves no client. That ends when a member that is not relocating gives it a topology, or when it becomes the coordinator and deletes all unverified addresses from the topology.

Two designs were rejected before they were built. A rule for detected copies only misses volume clones. A local list of distrusted addresses misses nodes that join the copy later, and addresses that only a newer topology has.

**Cost.** A moved node needs a running node in `--join`, as the manual already said. A copy whose `--join` names production is a moved node by definition.

**Test.** membership `TestCopyAtOtherAddressesStaysApartFromProduction`.
