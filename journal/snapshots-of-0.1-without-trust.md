# Snapshots of 0.1 that are forgotten or untrusted

**Problem.** Release 0.1 recorded neither its snapshots nor its former signing keys. Intact snapshots were called damaged (bug 985), could not be deleted
(986), or lost their objects (1161).

| Option | Verdict |
|---|---|
| Trust a manifest through the hash in its successor | Tried and undone: bugs 987 to 989. |
| Delete no object of 0.1 until all its snapshots are deleted | Safe, but one monthly snapshot would keep years of hourly ones. |
| Keep what each undeleted shard table names | Chosen. Keeping needs no trust, and a table needs no manifest. An unreadable table keeps all earlier objects. |

Such a collection lists all objects of the series, so it runs only when a snapshot of 0.1 is deleted. It also frees what earlier deletions had to keep.

The scrub reads the packs of an untrusted manifest, but never adopts its hash or time, so an edited one cannot steer retention. The catalog keeps
`is_damaged` beside `is_untrusted`, so that 0.2.1 still spares the snapshot after a rollback.
