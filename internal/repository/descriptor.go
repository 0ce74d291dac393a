package repository

import (
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

// EncodeDescriptor returns shard as a shard table with one entry. It is less than half as large as
// the Shard, and has no pointers for the garbage collector to follow.
func EncodeDescriptor(shard Shard) []byte { return EncodeShards([]Shard{shard}) }

// DecodeDescriptor is the inverse of EncodeDescriptor.
func DecodeDescriptor(descriptor []byte) (Shard, error) {
	return new(tableDecoder).decodeDescriptor(descriptor)
}

func (t *tableDecoder) decodeDescriptor(descriptor []byte) (Shard, error) {
	shards, err := t.decodeShards(descriptor)
	if err != nil {
		return Shard{}, fmt.Errorf("decode shard descriptor: %w", err)
	}
	if len(shards) != 1 {
		return Shard{}, fmt.Errorf("shard descriptor has %d shards, expected 1: %w", len(shards), base.ErrCorrupt)
	}
	return shards[0], nil
}
