package contents

import (
	"bytes"
	"io"
	"strconv"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// DumpPendingWrites writes a line for each write of the transactions that are pending in one replica, whose
// first slot is startSlot. A replica cannot decide them alone, and they may have been acknowledged. Each
// line has the key's state after the lines before it. getRecord reads a record of the replica.
func DumpPendingWrites(replica record.Scanner, getRecord func(key []byte) ([]byte, bool, error), startSlot base.Slot, output io.Writer) error {
	return DumpSalvagedPendingWrites(replica, getRecord, startSlot, func() bool { return false }, output)
}

// DumpSalvagedPendingWrites is DumpPendingWrites for a damaged replica. A line has is_uncertain if isUncertain returns true after its reads.
func DumpSalvagedPendingWrites(replica record.Scanner, getRecord func(key []byte) ([]byte, bool, error), startSlot base.Slot, isUncertain func() bool, output io.Writer) error {
	var state record.ShardState
	if err := record.ScanVoteRecords(replica, startSlot, state.AddRecord); err != nil {
		return err
	}
	// Only increments share a key.
	sums := make(map[string]record.Value)
	for _, intent := range state.Intents {
		for _, effect := range intent.Effects {
			line := appendBytesField([]byte{'{'}, "key", effect.Key)
			switch effect.Kind {
			case record.EffectSet:
				line = appendValue(line, effect.Value)
			case record.EffectDelete:
				line = append(line, `,"is_deleted":true`...)
			case record.EffectIncrement:
				sum, err := applyIncrement(&effect, sums, getRecord)
				if err != nil {
					return err
				}
				line = strconv.AppendInt(append(appendValue(line, sum), `,"increment":`...), effect.Credit+effect.Debit, 10)
			default:
				continue
			}
			if isUncertain() {
				line = append(line, uncertainField...)
			}
			if _, err := output.Write(append(appendBytesField(append(line, ','), "pending_transaction", intent.ID), "}\n"...)); err != nil {
				return err
			}
		}
	}
	return nil
}

func appendValue(line []byte, value record.Value) []byte {
	return appendValueFields(append(line, ','), Entry{Value: value.Data, ExpiresAtMillis: value.ExpiresAtMillis})
}

func applyIncrement(effect *record.Effect, sums map[string]record.Value, getRecord func(key []byte) ([]byte, bool, error)) (record.Value, error) {
	value, isFound := sums[string(effect.Key)]
	if !isFound {
		data, isStored, err := getRecord(record.AppendValueKey(nil, effect.Key))
		if isFound = isStored; isStored {
			value, err = record.DecodeValue(bytes.Clone(data))
		}
		if err != nil {
			return value, err
		}
	}
	value, _, err := effect.Apply(value, isFound)
	sums[string(effect.Key)] = value
	return value, err
}
