# 2253: Commands of the deployment guide and the runbook failed, some silently

**Found by** a test that follows both pages on four machines in network namespaces, with a service account, and by reading each block as if it were pasted.

| Command | Fault | Now |
|---|---|---|
| The upgrade loop | `break` gave the exit status 0 after a failure. For a host that is no node, it also printed nothing, and had upgraded only the earlier hosts. | It names the host, and exits with 1. |
| "Lost node" | It used two functions that only the upgrade loop's block defines, so an operator got `command not found`, or started an upgrade. | It needs no other block. |
| `configure_node` | `grep` failed without `AWS_` variables, which ended a script that uses a directory as the repository. | `sed` |
| "Revert", "Repair" | Writes were resumed although the remedy had failed. | `&&` |
| "Lost site" | After a failed restore, it took a snapshot of the empty cluster. | `&&` |

**Tests.** manual `TestDeploymentIsCheckedAndUpgraded`, `TestLostNodeIsReplacedAndRemoved` and `TestCopiedNodeWaitsAndDivergedNodeIsDumped`. With them, every block of both pages runs.
They replace `ssh`, `scp`, `apt-get` and `systemctl` with scripts, and use a directory as the repository. The last two rows are tested only for success.
