package record

import (
	"iter"
	"maps"
)

// WithoutIntents returns the part of s that Cut.GetShardState needs, which retains no key or value.
func (s *ShardState) WithoutIntents() *ShardState {
	votes := *s
	votes.Intents, votes.voteReader = nil, VoteReader{}
	return &votes
}

// ListGrantedIDs returns the transaction ids for which the shard has a grant.
func (s *ShardState) ListGrantedIDs() iter.Seq[string] { return maps.Keys(s.lastGrants) }
