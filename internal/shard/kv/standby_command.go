package kv

import (
	"cmp"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// StandbyStep orders the decisions of cluster coordinators about the shards of a standby.
type StandbyStep struct {
	Term   uint64 `json:"term"`
	Number uint64 `json:"number"`
}

// Compare returns -1, 0 or 1 if s is earlier than, equal to or later than other.
func (s StandbyStep) Compare(other StandbyStep) int {
	return cmp.Or(cmp.Compare(s.Term, other.Term), cmp.Compare(s.Number, other.Number))
}

func (s StandbyStep) appendTo(buffer []byte) []byte {
	return base.AppendUvarints(buffer, s.Term, s.Number)
}

func readStandbyStep(decoder *base.Decoder) StandbyStep {
	return StandbyStep{Term: decoder.ReadUvarint(), Number: decoder.ReadUvarint()}
}

// StandbyAction is what a StandbyCommand does. The numbers are a stored format.
type StandbyAction uint8

const (
	// StandbyFence stops clients, expiry and the retention of ids, and names the present contents Step.
	// Result.Number is 1 if the shard holds keys.
	StandbyFence StandbyAction = 1
	// StandbyUnfence undoes StandbyFence.
	StandbyUnfence StandbyAction = 2
	// StandbyBegin replaces the stored chunks with none, for the changes from BaseStep to Step. Result.Number
	// is 1 if those are already stored whole. It has StatusConflict until the shard has released its last grant.
	StandbyBegin StandbyAction = 3
	// StandbyStore adds Chunk to Pass.
	StandbyStore StandbyAction = 4
	// StandbyEnd records that all chunks are stored.
	StandbyEnd StandbyAction = 5
	// StandbyApply applies some of the stored chunks. Result.Number is 1 once the contents are those of Step.
	StandbyApply StandbyAction = 6
)

// ChunkPassCount is the number of passes. All chunks of one are applied before those of the next.
const ChunkPassCount = 4

// StandbyCommand changes a shard of a standby, and needs base.FeatureStandby. Its result has StatusConflict if a later
// step or another writer has superseded it, and StatusOutOfOrder if the shard lacks the contents on which it builds.
type StandbyCommand struct {
	Action         StandbyAction
	Step, BaseStep StandbyStep
	// WriterID is the same from a StandbyBegin to its StandbyEnd. A writer stops at its first error.
	WriterID uint64
	Pass     uint8
	Chunk    ChangeChunk
}

// Encode returns the command.
func (c StandbyCommand) Encode() []byte {
	buffer := c.BaseStep.appendTo(c.Step.appendTo(append(appendCommandKind(nil, commandStandby), byte(c.Action), c.Pass)))
	return append(binary.AppendUvarint(buffer, c.WriterID), c.Chunk...)
}

func readStandbyCommand(decoder *base.Decoder) *StandbyCommand {
	c := &StandbyCommand{
		Action: StandbyAction(decoder.ReadUint8()), Pass: decoder.ReadUint8(), Step: readStandbyStep(decoder), BaseStep: readStandbyStep(decoder),
		WriterID: decoder.ReadUvarint(), Chunk: decoder.ReadRest(),
	}
	if c.Action < StandbyFence || c.Action > StandbyApply {
		decoder.FailUnknown("standby action", uint64(c.Action))
	}
	if c.Pass >= ChunkPassCount {
		decoder.FailUnknown("standby pass", uint64(c.Pass))
	}
	return c
}

// ChangeChunk is a list of changes to the resolved records of one shard.
type ChangeChunk []byte

// The first byte of a change. The numbers are a stored format.
const (
	changeSet     = 1
	changeDelete  = 2
	changeBuckets = 3
	changeRewind  = 4
)

// AppendRecord adds the new state of a value or of a final transaction record. An empty data deletes the value,
// or the records of the id in all buckets.
func (c ChangeChunk) AppendRecord(recordKey, data []byte) ChangeChunk {
	if len(data) == 0 {
		return base.AppendBytes(append(c, changeDelete), recordKey)
	}
	return base.AppendBytes(base.AppendBytes(append(c, changeSet), recordKey), data)
}

// AppendBuckets adds the ascending live buckets of the source shards, of which oldestUsed is the lowest that has ids.
// It must precede the records of ids.
func (c ChangeChunk) AppendBuckets(buckets []record.Bucket, oldestUsed record.Bucket) ChangeChunk {
	c = base.AppendUvarints(append(c, changeBuckets), uint64(oldestUsed), uint64(len(buckets)))
	for _, bucket := range buckets {
		c = binary.AppendUvarint(c, uint64(bucket))
	}
	return c
}

// AppendRewind starts the first changes of a former primary, at the Unix time timeMillis. It drops the evidence of the
// discarded history. The source may have the shard's ids in other buckets, up to newestBucket, so all stay until that one is retired.
func (c ChangeChunk) AppendRewind(newestBucket record.Bucket, timeMillis int64) ChangeChunk {
	return binary.AppendVarint(binary.AppendUvarint(append(c, changeRewind), uint64(newestBucket)), timeMillis)
}
