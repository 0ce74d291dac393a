# Registers in place of listings

## Problem

Release 0.2.1 stored a node's record, a fence and a pause in the name of an object, found the newest by a listing, and deleted the others.
A node left a delete marker every 2 minutes, ahead of its live record. SeaweedFS reads at most `max-keys` + 2 entries of a directory for one
page, skips the markers among them, and calls the page complete if it is not full. After 1,100 markers the listing was empty, and a
rolled-back node took that for "no record" ([bug 1040](bugs/1040-delete-markers-hid-records.md)).

## Options

| Option | Verdict |
|---|---|
| Newest name first | Passes this server, but still trusts a listing, and leaves 720 markers a day for each node |
| List versions | Complete on SeaweedFS, but needs a further permission, and a request for each 1,000 markers. Kept for the names of 0.2.1 and for audits. |
| One object, replaced with `If-Match` | A directory has no such operation, and a server that ignores the header fails silently |
| A new number for each write, none deleted | Needs only `If-None-Match`, but an incarnation every 5 s makes 6.3 million objects a year |
| A new number for each writer, which overwrites its own | Chosen: one object for each start or term. It degrades to the previous option in a write-once store. |

A reader finds the last number by doubling and bisection, and then caches it, so a read is three GETs. The last proves the mount.
My first version searched one number at a time, and took four round trips to see a new fence. With 4.5 s for each request, a cut-off side then outlasted the
fence's wait. Asking for the next two numbers at once still failed sometimes, because a recovery writes two fences, and a new
coordinator also listed the names of 0.2.1. A read that times out now returns the newest fence that it has seen, which suffices to stop granting leases.

## Other listings

| Use | Now |
|---|---|
| Head of a sequence | The listing and an anchor, which precedes each deletion of statements, only start a search by name |
| `snapshot list` | Checked against the head and the predecessors. If one is unlisted, the history supplies the ids. Always reading it would cost 17,000 GETs for each year of hourly snapshots. |
| `latest`, times | Already followed the head and the history |
| Missing packs | Confirmed by a GET |
| Expired statements, abandoned uploads | An omission leaves garbage, and deletes nothing |
| `policy/` | Has an object with a fixed name |
| `clusters/`, the failure records of one snapshot | Still listed. Nothing is deleted there while it matters, and their names cannot be derived. |

Expiry still deletes statements and packs, as it must.

## Cost of listings

Three quiet nodes made 15 listings a second, nearly all to check the packs of earlier cuts before each recovery point. S3 bills a listing like an upload,
so that check now makes one every 5 s there. The fifth minute of such a cluster had 148 listings, and 209 and 206 with one a second.

## Renewal in 0.3

Each node keeps a record in the repository. It renews that every few seconds while a peer is absent or it is the coordinator, and otherwise every 2 minutes. For 13 s after all nodes have restarted from a crash, it records only the loss of a peer.
