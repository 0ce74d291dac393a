package record

// WithoutIntents returns the part of s that Cut.GetShardState needs, which retains no key or value.
func (s *ShardState) WithoutIntents() *ShardState {
	votes := *s
	votes.Intents = nil
	return &votes
}
