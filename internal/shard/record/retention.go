package record

import "github.com/lirawell/stillpoint/internal/base"

// RetentionClock measures the age of a shard's transaction records. It starts at zero, in a
// restored shard too, and never runs faster than real time. It is independent of all wall clocks,
// because an id that is forgotten early can be applied twice.
type RetentionClock struct {
	NowMillis int64
	// NextMillis is the next value of NowMillis. A new record's retention counts from it, so the
	// part of the current interval that has already passed is not counted.
	NextMillis int64
}

// GetAgeMillis returns a lower bound of the time since transaction was recorded in, or restored
// into, a shard of generation. It is negative during the interval of the record.
func (c RetentionClock) GetAgeMillis(transaction *Transaction, generation base.Generation) int64 {
	if transaction.Attempt.Generation != generation {
		return c.NowMillis // RetentionStartMillis is by the clock of another shard.
	}
	return c.NowMillis - transaction.RetentionStartMillis
}
