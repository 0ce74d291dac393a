package base

import "context"

// Record is one stored key of a shard, or its deletion.
type Record struct {
	Key, Value  []byte
	IsTombstone bool
}

// Source calls visit for the records of one shard in ascending key order, and stops at the first
// error. A record's slices are valid only during the call.
type Source func(ctx context.Context, visit func(Record) error) error
