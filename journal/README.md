# Design journal

Each file records one decision: the problem, the options with their figures, and what failed. A file describes the code of its time;
[docs/](../docs/) describes the present. [bugs/](bugs/) has one numbered file for each bug.

## The barrier

- [A barrier in which followers stand in](stand-in-barrier.md)
- [The main job on 400 servers, with stand-ins and hand-overs](main-job-with-stand-ins.md)
- [Reads beside a late leader](reads-beside-a-late-leader.md)
- [The barrier's messages, blame and retries](barrier-protocol.md)
- [The barrier at 400 and 1,000 processes](barrier-scale.md)
- [The barrier on a saturated CPU](barrier-under-saturation.md)
- [The coordinator's own writes during a snapshot](coordinator-load.md)
- [Overdue keys in a cut](expiry-in-cuts.md)

## Continuous backup

- [Continuous backup](continuous-backup.md)
- [Incremental export](incremental-export.md)
- [From the request to COMPLETE in a second](fast-commit.md)
- [A change log with values](change-log.md)
- [The speed of a full copy](first-copy.md)
- [Backup on dense nodes](backup-on-dense-nodes.md)
- [The catalog: commit, recovery and garbage collection](snapshot-catalog.md)
- [Uploads that arrive after their attempt has failed](late-uploads.md)
- [Who may delete an object](deciding-deletions.md)
- [Review of continuous backup](backup-review.md)

## The repository and auditing

- [The snapshot format](repository-format.md)
- [The repository drivers](repository-s3.md)
- [Speed of writing and reading snapshots](repository-speed.md)
- [The signed sequence and the metadata of recovery points](signed-sequence.md)
- [Exports, period checks and restore drills](audit-exports.md)
- [Which read errors prove damage, and what a scrub costs](read-errors-and-scrub-requests.md)
- [Selecting the snapshot of a scheduled time](scheduled-time.md)
- [Snapshots of 0.1 that are forgotten or untrusted](snapshots-of-0.1-without-trust.md)
- [Finding the changes between two cuts](scanning-changes.md)
- [Serving a cut from the repository](snapshot-serve.md)

## Restore and shard recovery

- [Restore](restore.md)
- [Shard recovery](shard-recovery.md)
- [Rebuilding and restoring dense nodes](dense-rebuild.md)
- [Leads on repeated recoveries, copies and restores](recovery-leads.md)
- [The checksum decides what follows a recovery](partial-cuts.md)
- [What limits snapshots and restores at 30 TB](requests-at-30-tb.md)
- [A pack cache for restores, and what remains to do](pack-cache.md)
- [Restore from checkpoints](checkpoints.md)
- [Checks after a restore](checks-after-a-restore.md)
- [Cuts after a restore](cuts-after-a-restore.md)
- [Volume snapshots of different instants beside a shard that is down](unaligned-volumes-beside-a-lost-shard.md)
- [A cluster that starts with a restore](initial-restore.md)
- [Take-overs, and a feed that follows the register](take-over.md)

## Transactions

- [A commit in one round](commit-protocol.md)
- [Exclusive intents against escrow](escrow.md)
- [Where a write waits for an intent](waiting-for-intents.md)
- [Guarded debits on one connection](pipelined-debits.md)
- [Pipelined increments across an expiry](increments-across-an-expiry.md)
- [The age of a transaction id](retention-clock.md)
- [Review of the commit protocol, the front end and shard recovery](transaction-review.md)
- [The transaction checksum](transaction-checksum.md)
- [An EXEC without its WATCH](exec-without-its-watch.md)
- [Reads beside a frozen node](reads-beside-a-straggler.md)
- [TXNSTATUS](transaction-status.md)
- [Refusing a guard that follows an increment](misplaced-guards.md)

## The cost of a write

- [The write path's roofline](write-path-roofline.md)
- [CPU per write at a moderate rate, and the latency of a replication round](cpu-per-write.md)
- [The cost of applying a transfer](apply-cost.md)
- [The CPU cost of a transfer](transaction-cpu-cost.md)
- [Transfer latency against a plain SET](transaction-latency.md)
- [Where a transfer waits on three nodes](transaction-throughput.md)
- [Where a transfer's time over the floor went](latency-against-the-floor.md)
- [Transfers on four dense nodes](dense-transfers.md)
- [What the commit protocol can still save](commit-per-batch.md)
- [What would halve the cost of a transfer](halving-the-transfer-cost.md)
- [What a transaction logs and stores](transaction-storage-cost.md)

## Replication

- [One deterministic core for all Raft groups](replication-core.md)
- [Packets and wake-ups at a moderate rate](replication-rounds.md)
- [The frame log](raft-log.md)
- [The peer transport](transport.md)
- [Keeping one replica's trouble in that replica](replica-isolation.md)
- [Pacing the catch-up of returning followers](paced-catch-up.md)
- [A leader whose own term was not durable](leader-with-an-unsynced-term.md)
- [Review of replication and membership](replication-review.md)
- [Wake-ups and packets on many small nodes](wake-ups-and-packets.md)
- [One failure detector](failure-detector.md)

## Identity, membership and placement

- [Declared identity](declared-identity.md)
- [The tests that two redesigns replaced](replaced-tests.md)
- [The incarnation](incarnation.md)
- [Registers in place of listings](witness-registers.md)
- [An address is not an identity](cluster-identity.md)
- [One rule for outdated disks, and one for copies](disk-and-cluster-identity.md)
- [Timelines: a name for each history](timelines.md)
- [Rolled-back disks, divergence and wiped nodes](disk-rollback.md)
- [Which restarts must wait](rollback-witnesses.md)
- [Membership: init, topology spread and bad disks](membership.md)
- [The coordinator's term under a slow system group](coordinator-term.md)
- [Placement: copysets, contiguity and rebuild parallelism](placement.md)
- [What healthy means, and where bytes go](health-and-placement.md)
- [Leaderships by load](leaders-by-load.md)
- [Placement by load](placement-by-load.md)
- [Relief of a slow node](relief.md)

## Overload and memory

- [One flow control](flow-control.md)
- [Refusing the excess of transfers](overload.md)
- [The load controller](load-controller.md)
- [Pacing background work](background-pacing.md)
- [Peers that seem silent on a congested network](congested-peers.md)
- [A budget for resends to one node](resend-budget.md)
- [A flooded shard delays the node's other shards](shard-isolation.md)
- [The memory budget](memory-budget.md)
- [The margin of the memory budget](memory-margin.md)
- [Keeping values of megabytes within the budget](large-values.md)

## Storage

- [The write-back table](write-back-table.md)
- [Reads from disk](reads-from-disk.md)
- [Expiry, SCAN and DBSIZE without a read in SET](expiry-and-scan.md)
- [SCAN after deletions, and DBSIZE](scan-and-count-cost.md)
- [Damaged and full disks](local-damage.md)
- [A sync that succeeds and loses the data](false-sync.md)
- [A node with a billion keys](growing-node.md)
- [The whole job on a billion keys](billion-keys.md)
- [Leads about panics, storage errors and upgrades](storage-leads.md)
- [Tiered compaction, and the engine's cost of a transfer](tiered-compaction.md)
- [Small records beside large ones](small-records-beside-large-ones.md)

## Clients

- [Compatibility with stock clients and Valkey](client-compatibility.md)
- [Client connections: pipelining, ordering and memory](client-connections.md)
- [The front end under pressure: order, admission, memory and logins](client-memory-and-order.md)
- [A SCAN that is complete, and the cost of ranges](complete-scans.md)
- [Stock clients after a frozen node](frozen-node-and-stock-clients.md)
- [Three suspected faults of requests did not reproduce](request-leads.md)

## Operation

- [Security, the admin port and settings](security-and-admin.md)
- [The console during an incident](console.md)
- [Mistakes on the command line, and the log pipe](command-line-mistakes.md)
- [Import formats](import-formats.md)
- [Review of defaults and caveats](defaults-review.md)
- [The demo on a busy laptop](demo-on-busy-machines.md)
- [Confining users by key prefix](key-prefixes.md)
- [Showing the load](load-visibility.md)

## Scale

- [Scale on separate machines](scale-on-separate-machines.md)
- [The payment load on 24 to 100 servers](payment-load-at-scale.md)
- [Where the time goes in the main job](where-the-time-goes.md)
- [Payments and snapshots of 0.3.1 on 400 servers](payments-on-400-servers.md)
- [The full-size run as one command](full-size-run.md)
- [400 servers did not carry 500,000 transfers a second](collapse-at-400-servers.md)
- [Membership at 400 and 1,000 nodes on one machine](membership-at-scale.md)
- [Why 1,000 local processes stopped starting](link-probe-storm.md)

## Structure of the code

- [Splitting package cluster](cluster-packages.md)
- [Repository is split into types of one package](repository-types.md)

## Tests and checkers

- [Finding intermittent test failures](intermittent-tests.md)
- [The load generator](load-generator.md)
- [The payment workload and its check](payment-workload.md)
- [Checking snapshots at full load, without clocks](snapshot-checker.md)
- [The real-process fault suite](fault-suite.md)
- [Restore and the snapshot lifecycle in the simulator](simulated-restore.md)
- [Fault checks repeated on real processes](real-cluster-checks.md)
- [Independent promise check](promise-check.md)
- [Checking the promises in combination](promise-check-combinations.md)
- [The promise check of the 0.2 release](promise-check-of-0.2.md)
- [Test reliability](test-reliability.md)
- [The time of CI](ci-time.md)
- [Simulating whole nodes](whole-node-simulation.md)

## Releases and their figures

- [Baseline](baseline.md)
- [The figures that 0.1 published](figures-of-0.1.md)
- [Final figures](final-figures.md)
- [Figures of the release](release-figures.md)
- [Release review: assumptions and design](release-review.md)
- [The goals of 0.2, and what was measured](figures-of-0.2.md)
- [The single runs of 373704a](runs-of-0.2.md)
- [A review of the speed work before 0.2](review-of-0.2.md)
- [0.3 against 0.2.1](runs-of-0.3.md)
- [The upgrade rolls only from 0.3.1](upgrade-from-0.3.1.md)
- [The unreleased work that followed 0.3.0](work-after-0.3.0.md)
- [What the fixes of 0.3.1 cost](cost-of-0.3.1.md)
