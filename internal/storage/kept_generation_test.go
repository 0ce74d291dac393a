package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestKeptGenerationOutlastsItsGroupsAndARestartUntilItIsReleased(t *testing.T) {
	t.Parallel()
	directory, id, value := t.TempDir(), base.NewGroupID(1, 1), []byte("unflushed")
	engine := mustOpenEngine(t, directory, Options{})
	requireNoError(t, writeRange(mustOpenGroup(t, engine, id), 0, 100, value))
	requireNoError(t, errors.Join(engine.KeepGeneration(1), engine.DropGroup(id), engine.KeepGeneration(1), engine.Close()))

	engine = mustOpenEngine(t, directory, Options{})
	engine.checkpoints.applyRetention(0)
	requireNoError(t, engine.ReleaseKeptGenerations(func(generation base.Generation) bool { return generation != 1 }))
	recordCount := 0
	requireNoError(t, engine.ReadKeptGeneration(1, func(reader *CheckpointReader) error {
		return reader.GetReplica(1).Scan(nil, nil, func(_, stored []byte) bool {
			recordCount++
			return bytes.Equal(stored, value)
		})
	}))
	if recordCount != 100 {
		t.Errorf("record count = %d, expected 100", recordCount)
	}
	requireNoError(t, engine.ReleaseKeptGenerations(func(base.Generation) bool { return true }))
	if err := engine.ReadKeptGeneration(1, func(*CheckpointReader) error { return nil }); !errors.Is(err, ErrNotKept) {
		t.Errorf("error after the release = %v, expected %v", err, ErrNotKept)
	}
}

func TestKeptGenerationHasAGroupWhoseStoredDescriptorIsUnreadable(t *testing.T) {
	t.Parallel()
	directory, id := t.TempDir(), base.NewGroupID(1, 1)
	engine := mustOpenEngine(t, directory, Options{})
	requireNoError(t, errors.Join(writeRange(mustOpenGroup(t, engine, id), 0, 10, nil), engine.Flush()))
	flipBit(t, listFiles(directory, "*.sst")[0], 10) // The table has one data block.
	cache := engine.pebbleOptions.Cache
	cache.Reserve(int(cache.MaxSize()))() // The ingestion has cached that block.
	requireNoError(t, engine.KeepGeneration(1))
	requireNoError(t, engine.ReadKeptGeneration(1, func(reader *CheckpointReader) error {
		if index := reader.Shards[1].Index; index != 1 {
			t.Errorf("kept index = %d, expected 1", index)
		}
		return nil
	}))
}
