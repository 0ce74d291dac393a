# The checksum decides what follows a recovery

## Problem

A mark said that cuts may have half a transfer. The recovery set it from its own findings, and restores, salvage copies, the upgrade, the
topology and a re-formed system group each passed it on. Four known issues were cases that set no mark or lost it, and reading found two more.
A marked cut was still COMPLETE, so `restore latest` chose it, retention expired the last whole cut for it, and the shards served half a transfer at once.

## Rule

The total of the transaction checksum decides. The topology keeps only the result of the last round, and nothing is lost with that result: the
coordinator repeats the round after a redo, in the first term of a restarted process, after the system group is re-formed, and when a cut disagrees with it.

| Total is not zero | Effect |
|---|---|
| After the redo of `shard recover` | The re-formed shards refuse clients until a restore or `--accept-partial`. |
| After the redo of recognized copies | The shards serve. |
| At any other time | One late redo, and then as above |

Cuts are PARTIAL in all three cases, until `--confirm-repair` subtracts the recorded total in shares.

## Options

| Question | Options | Choice |
|---|---|---|
| How shards refuse clients after the redo | Keep them silent as during the redo; or add a gate for clients only | The gate. A silent shard answers no query about its transactions, so keys on healthy shards stay blocked, and it can be neither cut nor fenced, so the restore that ends the incident would get a salvage copy instead of a safety snapshot. |
| Transactions from before `upgrade finalize` | Spread shares of a zero total at the upgrade; or store its time, and trust the report for losses before it | The time. Shares would stop every recovery that falls back to before them, also one that the redo completes. |
| When a redo repeats | Whenever the total changes; or only when it leaves zero | Whenever it differs from the recorded one. The first version chose the other, and a confirmation then erased a second loss (bug 1082). |
| Which total starts it | That of a cut; or that of a new round | A new round. An export can take hours, and a confirmation may have ended since its barrier. |
| `latest --allow-partial` | Select the PARTIAL cut; or refuse | Refuse, so that a script which has the flag cannot drift to such a cut. A salvage copy is the exception, as the only cut of its repository. |

## The late redo is not the same redo

The plan was to run the existing redo on all shards. That redo assumes that its shards have a new term and have served nobody.
`TestLateRedoLeavesRunningTransactionsWhole` restarts four shards from logs of different lengths, starts up to 31 transactions, and then runs a redo:

| Redo | Runs of 3,000 that fail the check of atomicity and replay |
|---|---|
| Unchanged | 26 |
| Only of decided attempts with a lost part or record | 0 |

The unchanged redo also applied a lost `SET` over a later, acknowledged one. The late redo now leaves a part alone that would do more to an
existing key than increment it, and lists its transaction. It also cannot complete an attempt once new traffic has raised the shard's watermark above it.
Its time is limited to 30 s, because it stops a serving cluster, and would otherwise wait for any shard without a leader.

## Wrong guesses

- The gate was first only where the redo's was, at plain requests and at the start of a transaction. A read-only `TXN` passed it and returned half a
  transaction: during a redo, only the shard's silence had stopped those reads. The simulation of whole nodes then found that the shard itself must check too,
  because another node can have admitted a request just before the recovery.
- A round was assumed to succeed wherever shards have leaders. An independent model showed that with round trips of 80 ms it never does: the recovered
  shards never served, and the retries marked one coordinator after another as slow. Rounds now back off, one that only a restart asks for is given up after three
  failures, `--accept-partial` skips one, and the shards of a late redo serve before theirs.
- The heuristics that set `unlisted_until` looked replaceable. They also tell the redo that evidence may be missing, which keeps it from undoing a write,
  and they are all that a cluster has before `upgrade finalize`. They stay. The code that followed the mark through restores and recoveries is gone.

## Not measured

The duration of a late redo with 12,000 shards under load. It reads all evidence, so it will probably reach its limit there.
