package contentstest

// SetCutClock sets repository.Shard.ClockMillis of every shard in the following cuts.
func (b *Builder) SetCutClock(clockMillis int64) {
	for index := range b.shards {
		b.shards[index].ClockMillis = clockMillis
	}
}
