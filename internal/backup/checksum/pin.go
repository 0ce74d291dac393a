// Package checksum computes one node's part of the transaction checksum of a live cluster. Package record
// defines the sum, and package barrier pins all shards at one instant and adds up the parts.
package checksum

import (
	"context"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// PinID is equal for the pins that all nodes take in one barrier, and differs between barriers.
type PinID struct {
	Term, Number uint64
	// Series separates barriers that are numbered independently.
	Series uint64
}

// Pin is the state of one node's shards at a barrier. It implements record.Cut for those shards, and is
// safe for concurrent use.
type Pin struct {
	id         PinID
	shardCount int
	shards     map[base.ShardID]pinnedShard
	// ctx ends when the pin is released.
	ctx context.Context
	// onReadError receives the errors of reads for other nodes.
	onReadError func(error)
}

type pinnedShard struct {
	records  record.Scanner
	getState func() (*record.ShardState, error)
}

func (p *Pin) findShard(slot base.Slot) (pinnedShard, error) {
	id := base.FindShard(slot, p.shardCount)
	shard, isPinned := p.shards[id]
	if !isPinned {
		return shard, fmt.Errorf("shard %d is not pinned on this node", id)
	}
	return shard, nil
}

// Get implements record.Cut.
func (p *Pin) Get(recordKey []byte) (data []byte, found bool, err error) {
	slot, _, _, err := record.ParseKey(recordKey)
	if err != nil {
		return nil, false, err
	}
	shard, err := p.findShard(slot)
	if err != nil {
		return nil, false, err
	}
	return shard.records.Get(recordKey)
}

// GetShardState implements record.Cut.
func (p *Pin) GetShardState(slot base.Slot) (*record.ShardState, error) {
	shard, err := p.findShard(slot)
	if err != nil {
		return nil, err
	}
	return shard.getState()
}

// listStates omits the shards that are not assigned to this node, such as those that it pinned as a deposed leader.
func (p *Pin) listStates(isAssigned func(base.ShardID) bool) (states []*record.ShardState, err error) {
	for id, shard := range p.shards {
		if !isAssigned(id) {
			continue
		}
		state, err := shard.getState()
		if err != nil {
			return nil, fmt.Errorf("read the votes of shard %d: %w", id, err)
		}
		states = append(states, state)
	}
	return states, nil
}
