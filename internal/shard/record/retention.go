package record

// RetentionClock measures the age of a shard's transaction records. It starts at zero, in a
// restored shard too, and never runs faster than real time. It is independent of all wall clocks,
// because an id that is forgotten early can be applied twice.
type RetentionClock struct {
	NowMillis int64
	// NextMillis is the next value of NowMillis. A leader logs that step once it has seen the
	// interval between the two for its whole length.
	NextMillis int64
}
