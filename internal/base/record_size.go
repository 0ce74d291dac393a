package base

// MaxRecordValueBytes bounds the value of every record of a shard, so that a snapshot can hold it.
const MaxRecordValueBytes = 32<<20 + 128<<10
