package kv

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Vote describes a stored vote.
type Vote struct {
	Key      AttemptKey
	ID       []byte
	State    record.VoteState
	Sequence uint64
}

// Votes is what a shard would answer to requests for its vote.
type Votes struct {
	Stored []Vote
	// Watermarks has the lowest sequence of each coordinator that can still get a vote.
	Watermarks map[base.NodeID]uint64
}

// ReadVotes reads records, a state of the shard that starts at startSlot.
func ReadVotes(records record.Scanner, startSlot base.Slot) (votes Votes, err error) {
	votes.Watermarks = map[base.NodeID]uint64{}
	err = record.VisitVotes(records, startSlot, func(stored record.Intent) {
		votes.Stored = append(votes.Stored, Vote{NewAttemptKey(stored.ID, stored.Attempt, stored.Coordinator), slices.Clone(stored.ID), stored.State, stored.Participant.Sequence})
	})
	if err != nil {
		return votes, err
	}
	scanErr := records.Scan(record.AppendKey(nil, startSlot, record.KindWatermark, nil), record.AppendKey(nil, startSlot, record.KindWatermark+1, nil), func(key, data []byte) bool {
		if name := key[record.PrefixLength:]; len(name) == 4 {
			decoder := newVersionedDecoder(data)
			votes.Watermarks[base.NodeID(binary.BigEndian.Uint32(name))] = decoder.ReadUvarint()
			err = decoder.Err()
		}
		return err == nil
	})
	return votes, cmp.Or(scanErr, err)
}
