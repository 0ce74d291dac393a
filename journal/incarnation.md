# The incarnation

## Problem

A cluster guessed from addresses, `--join` lists and file times whether it was a copy, and then started a new series. A reboot at new addresses
looked like a copy, and a volume clone at the same addresses did not. The clone took the series, and its `shard recover` fenced the original.
Rule 8 of `models/identity/identity.pml` replaces the guess.

## When the observation is skipped

Each observation delays backups by 12.5 s, so it runs only if nothing proves it unnecessary.

| Proof | Verdict |
|---|---|
| The repository has no claim | Used |
| A process of this cluster has seen it hold the incarnation | Used. The fact is only in memory, which a clone of disks lacks. Nodes pass it on, so failovers and rolling restarts never wait. |
| The records of most system voters end with a stop | Used: no coordinator can run, so a clean stop and start does not wait |
| The coordinator marks its claim as released when it stops | My first plan. Wrong: in a rolling restart the cluster runs on. |
| The claim's time is over 12.5 s old | Trusts two clocks |
| Same boot id and inode | The kind of guess that this replaces |

## Departures from the model

- A term creates one object with `If-None-Match`, and overwrites it with its later claims ([registers](witness-registers.md)). A takeover that races with
  such a write reads the holder's object again, so one number authorizes at most one cluster ([bug 2221](bugs/2221-takeover-and-renewal-held-one-incarnation.md)).
- A re-formed system group whose process has held the incarnation takes it without observing, so it still fences lost nodes that run. Those see a claim
  with a higher recovery term, and do not leave the scope, which would free them from the fence. If every survivor has restarted, it is indistinguishable from a clone. I first let it leave the scope, and the whole-node simulation found both sides acknowledging writes. `shard recover` now observes before it re-forms, and is refused.
- A full directory cannot store a claim, and only a deletion frees it. A claim that would have been accepted therefore counts.
- The first statement of a series needs no claim. It changes nothing that exists, and is what tells a new repository from an unmounted one.
- Claims start before `upgrade finalize`, since 0.2.1 ignores their document and their objects. A coordinator of 0.2.1 renews nothing, so a clone is recognized only while one of this release runs.

## Slow disks

Each claim is a commit of the system group, and the coordinator makes its commits one at a time. With syncs of 2 s, the wait for a decision's commit used up
the 20 s that the repository has for a statement, and one of three restores failed at its safety snapshot. That timeout now starts once the decision is
durable, and three of three passed, in 189 to 192 s. Committing concurrent updates together would shorten such a restore, and is untried.
