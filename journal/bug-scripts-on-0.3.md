# The scripts of earlier bugs on 0.3

Each bug that an independent model found in 0.1 or 0.2 has a script that drives real processes. All 189 ran against dfd35dad, nine at a time on four cores of a busy machine,
each in a network namespace of its own. 166 passed. The others ran again, and those that a rule outdates also ran as a copy with the smallest possible edit.

## A fault of the product

| Script | Result | Now |
|---|---|---|
| `restore_fails_on_slow_disks` | The restore took over 200 s, and once lost its coordinator. 0.2.1 took 147 and 151 s. | 162, 163 and 186 s, since [claims bypass the queue of commits](incarnation.md#slow-disks). That is still slower than 0.2.1. |

## Outdated by a rule

Every edited copy passes.

| Script | Rule | Edit | Test of the project |
|---|---|---|---|
| `salvage_copy_unprotected` | A salvage copy is PARTIAL | `--allow-partial` | `TestSalvageCopyNeedsTheSigningKeyOfTheCluster`; new: `TestClusterWithoutRecipientsEncryptsTheSalvageCopyOfAnEncryptedRestore` |
| `salvage_omits_reachable_shard` | The same | The same | `TestSalvageWaitsForASurvivorThatIsUp` |
| `salvage_drops_write_of_healthy_shard` | The same | The same | `TestSalvageCopyCommitsOnlyTheLastAttemptOfAnIDThatItsHomeLacks`, `TestStagedAttemptIsCommittedByAllOfItsGrants` |
| `unfenced_shard_loses_writes` | The same | The same | `TestShardThatReturnsDuringTheSalvageCopyLosesNoWrite` |
| `all_addresses_change` | A disk is bound to its deployment name | `--deployment-name` | `TestClusterFormsAgainAfterAllAddressesChange` |
| `slow_lookup_of_absent_seed` | The same | The same | New: `TestUnansweredLookupOfAnAbsentSeedDelaysNoAnnouncement` |
| `copy_takes_backup_series` | A copy starts only as a fork | `node fork` | `TestCopyAtAnotherAddressRefusesToStart`, `TestForkIsAnotherClusterWithoutARepository` |
| `second_series_selects_old_cut` | Disks that were all rolled back wait | `node accept-disk` | `TestEverySeriesIsRefusedOnceALaterOneHasANewerCut` |
| `audit_log_wrong_outcome` | A restore from checkpoints does not read the damaged packs, and succeeds | `--checkpoint-window 0` | `TestAuditLogHasRefusalsWholeRequestsAndUnknownOutcomesButNoKey`; new: `TestAuditLogHasTheFailureOfARestoreThatHadStarted` |
| `request_id_of_another_request` | A client resends after status 503. The script drains node 2, which is sometimes the coordinator. | Resend | `TestRestoreAndUndrainRefuseTheIDOfAnotherRequest` |
| `deleted_value_stays_in_shared_pack` | A shared pack lives up to 7 days ([bug 109](bugs/109-deleted-value-in-shared-pack.md)) | None is possible | `TestIdleShardLeavesItsPackWithinTheMaximumAge` |

## Starved of CPU time

These ran while 400 other servers used the same cores, or beside eight other scripts. Each passed unchanged with fewer neighbours.

| Script | First result |
|---|---|
| `key_expires_early_after_network_delay`, `read_only_txn_starves_behind_plain_writes` | `init` took over 90 s. |
| `stalled_repository`, `state_transfer_fills_disk` | `import` took over 90 s. |
| `txn_backlog`, `catch_up_exhausts_descriptors` | The load was too slow to create the situation. |
| `largest_intent_fails_snapshots` | Under half of its transactions of 64 MiB committed, in two runs. Alone, 66 did, and 56 with 0.2.1. |
| `fault_isolation` | The p99 was 1,260 ms, and then 209 ms. The limit is 250 ms. |
| `mass_delete` | 809,859 of 989,895 deletions finished in 90 s, and 592 got `TRYAGAIN`. |

## Without a result

`tls_reconnects` needs 9 cores, and `slow_mark_overloads_followers` about 10. Both refused to judge on four. The five other scripts of overload passed.
