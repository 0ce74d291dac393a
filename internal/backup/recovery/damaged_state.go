package recovery

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// damagedState is a storage.Writer for which the records of damaged blocks are absent. Its batch is never committed, and is
// nil for a kept replica, which has no log to replay.
type damagedState struct {
	*storage.Batch
	reader *storage.SalvageReader
	// hasLogGap means that the replay lacks an entry.
	hasLogGap bool
	// isUncertain means that the replay may have diverged from the replica. The state machine carries that to all later commands.
	isUncertain bool
	// writtenKeys were set or deleted by the replay, and uncertainKeys were named, read or written by a command that may have diverged.
	writtenKeys, uncertainKeys map[string]bool
	// commandKeys were read or written by the executing command, and commandWrites were written.
	commandKeys, commandWrites []string
}

// finishCommand follows each command of the replay.
func (d *damagedState) finishCommand(data []byte) {
	if d.isUncertain {
		// A transaction that has failed only in the replay has not read all of its keys.
		kv.VisitCommandKeys(data, func(key []byte) { d.uncertainKeys[string(record.AppendValueKey(nil, key))] = true })
		for _, key := range d.commandKeys {
			d.uncertainKeys[key] = true
		}
		// If such a write has waited for a lock on the replica, it was still the last one. One that waits in the replay has written nothing.
		slices.Sort(d.commandWrites)
		kv.VisitOverwrittenKeys(data, func(key []byte) {
			recordKey := string(record.AppendValueKey(nil, key))
			if _, isWritten := slices.BinarySearch(d.commandWrites, recordKey); isWritten {
				delete(d.uncertainKeys, recordKey)
			}
		})
	}
	d.commandKeys, d.commandWrites = d.commandKeys[:0], d.commandWrites[:0]
}

// Get implements storage.Reader.
func (d *damagedState) Get(key []byte) (value []byte, isFound bool, err error) {
	d.commandKeys = append(d.commandKeys, string(key))
	if d.Batch != nil {
		if value, isFound, err = d.Batch.Get(key); !isDamage(err) {
			return value, isFound, err
		}
	}
	d.isUncertain = true
	err = d.reader.Scan(d.Batch, key, append(slices.Clip(key), 0), func(_, data []byte, _ bool) bool {
		value, isFound = bytes.Clone(data), true
		return false
	})
	return value, isFound, ignoreDamage(err)
}

// Scan implements storage.Reader.
func (d *damagedState) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	err := d.reader.Scan(d.Batch, lower, upper, func(key, value []byte, _ bool) bool { return visit(key, value) })
	d.isUncertain = d.isUncertain || isDamage(err)
	return ignoreDamage(err)
}

// ScanReverse implements storage.Reader. It ends at a damaged block, because a state machine uses it only to number its evidence.
func (d *damagedState) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	return ignoreDamage(d.Batch.ScanReverse(lower, upper, visit))
}

func (d *damagedState) recordWrite(key string) {
	d.writtenKeys[key], d.commandKeys, d.commandWrites = true, append(d.commandKeys, key), append(d.commandWrites, key)
}

// Set implements storage.Writer.
func (d *damagedState) Set(key, value []byte) {
	d.recordWrite(string(key))
	d.Batch.Set(key, value)
}

// Delete implements storage.Writer.
func (d *damagedState) Delete(key []byte) {
	d.recordWrite(string(key))
	d.Batch.Delete(key)
}

// writeValues writes the readable keys, in no particular order, of the replica whose first slot is start. A key has two
// lines if an uncertain write has changed its stored value.
func (d *damagedState) writeValues(ctx context.Context, start base.Slot, output io.Writer) error {
	hasVoteGap, err := d.reader.HasGap(record.AppendKey(nil, start, record.KindIntent, nil), record.AppendKey(nil, start, record.KindVotePage+1, nil))
	if err != nil {
		return err
	}
	// A lost entry, vote or waiter may have had an acknowledged write of any key.
	isEveryKeyUncertain, lines := d.hasLogGap || hasVoteGap, bufio.NewWriter(output)
	err = d.reader.Scan(nil, nil, nil, func(key, data []byte, isUncertain bool) bool {
		if !d.writtenKeys[string(key)] {
			contents.WriteSalvagedValue(lines, key, data, isEveryKeyUncertain || isUncertain || d.uncertainKeys[string(key)])
		} else if written, _, _ := d.Batch.Get(key); d.uncertainKeys[string(key)] && !bytes.Equal(written, data) { // It reads only memory.
			contents.WriteSalvagedValue(lines, key, data, true)
		}
		return ctx.Err() == nil
	})
	if err := cmp.Or(ignoreDamage(err), ctx.Err()); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(d.writtenKeys)) {
		if data, isFound, _ := d.Batch.Get([]byte(key)); isFound { // It reads only memory.
			contents.WriteSalvagedValue(lines, []byte(key), data, isEveryKeyUncertain || d.uncertainKeys[key])
		}
	}
	err = contents.DumpSalvagedPendingWrites(d, d.Get, start, func() bool { return isEveryKeyUncertain || d.isUncertain }, lines)
	return errors.Join(ignoreDamage(err), lines.Flush())
}
