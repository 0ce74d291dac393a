package txn

// AbandonmentTimeout is how long a shard must have been silent before the others have given up the
// queued direct writes and the unacknowledged commits that involve it. If it is re-formed earlier, those
// can take effect without evidence, so that no report lists them.
const AbandonmentTimeout = max(announcementTimeout, 2*waiterSearchCount*orphanSearchInterval)
