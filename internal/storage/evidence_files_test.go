package storage

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

const testEvidenceBytes = 12 << 10

// evidenceGroup is written like a shard that starts at slot 0. It needs a synctest bubble.
type evidenceGroup struct {
	*testing.T
	*Group
	random *rand.ChaCha8
	// records is the expected state, and indexes has the last index that wrote each of its keys.
	records map[string]string
	indexes map[string]uint64
}

func newEvidenceGroup(t *testing.T, fileSystem vfs.FS) *evidenceGroup {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem})
	return &evidenceGroup{t, mustOpenGroup(t, engine, 1), rand.NewChaCha8([32]byte{}), map[string]string{}, map[string]uint64{}}
}

func encodeEvidenceKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte{0, 0, kindEvidence}, index)
}

// flushEntries commits a header, evidence and a value entryCount times, flushes them and waits for the compactions.
func (g *evidenceGroup) flushEntries(entryCount int) {
	for range entryCount {
		batch, index := g.NewBatch(), g.GetApplied().Index+1
		valueKey := append([]byte{0, byte(index % 7), kindValue}, formatKey(int(index))...)
		for key, byteCount := range map[string]int{"\x00\x00\x00": 50, string(encodeEvidenceKey(index)): testEvidenceBytes, string(valueKey): 20} {
			value := make([]byte, byteCount)
			_, _ = g.random.Read(value)
			batch.Set([]byte(key), value)
			g.records[key], g.indexes[key] = string(value), index
		}
		requireNoError(g, batch.Commit(Applied{Index: index, Term: 1}))
	}
	requireNoError(g, g.engine.Flush())
	time.Sleep(2 * maintenanceInterval)
}

func (g *evidenceGroup) requireState(group *Group) {
	requireNoError(g, group.View(func(reader Reader) error { requireRecords(g.T, reader, g.records); return nil }))
}

func TestEvidenceIsNotRewrittenAndItsFilesEndWithADiscard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const flushCount, entryCount = 60, 100
		fileSystem := newCrashableFileSystem()
		g := newEvidenceGroup(t, fileSystem)
		for number := range flushCount {
			if number%20 == 0 {
				g.flushEntries(1) // Its file spans the keys of all evidence.
			}
			g.flushEntries(entryCount)
		}
		const evidenceBytes = flushCount * entryCount * testEvidenceBytes
		if rewrittenBytes := g.engine.root.Metrics().Total().TableBytesCompacted; rewrittenBytes > evidenceBytes/4 {
			t.Errorf("compactions wrote %d bytes, expected at most a quarter of the %d bytes of evidence", rewrittenBytes, evidenceBytes)
		}
		g.requireState(g.Group)

		batch, index := g.NewBatch(), g.GetApplied().Index+1
		endKey := encodeEvidenceKey(index * 9 / 10)
		batch.DiscardRange(encodeEvidenceKey(0), endKey)
		requireNoError(t, batch.Commit(Applied{Index: index, Term: 1}))
		maps.DeleteFunc(g.records, func(key, _ string) bool { return isEvidenceKey([]byte(key)) && key < string(endKey) })
		g.flushEntries(entryCount)
		g.flushEntries(entryCount)
		if storedBytes := g.engine.root.Metrics().Total().TablesSize; storedBytes > evidenceBytes/5 {
			t.Errorf("stored bytes = %d after a discard of 90%%, expected at most %d", storedBytes, evidenceBytes/5)
		}
		requireNoError(t, g.engine.root.CheckLevels(nil))
		g.requireState(mustOpenGroup(t, mustOpenEngine(t, testDirectory, Options{FileSystem: fileSystem.CrashClone(vfs.CrashCloneCfg{})}), 1))
	})
}

func TestDataChangesSkipEvidenceFilesAndNothingElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newEvidenceGroup(t, vfs.NewMem())
		g.flushEntries(100)
		g.flushEntries(100)
		pin, err := g.engine.PinChanges([]base.GroupID{1})
		requireNoError(t, err)
		defer pin.Close()
		for _, afterIndex := range []uint64{0, 37, 100, 199} {
			expected, actual := maps.Clone(g.records), map[string]string{}
			maps.DeleteFunc(expected, func(key, _ string) bool { return isEvidenceKey([]byte(key)) || g.indexes[key] <= afterIndex })
			source, err := pin.OpenDataChanges(1, afterIndex)
			requireNoError(t, err)
			requireNoError(t, source(t.Context(), func(changed base.Record) error {
				actual[string(changed.Key)] = string(changed.Value)
				return nil
			}))
			if !maps.Equal(actual, expected) {
				t.Errorf("after index %d: %d changes differ from the %d expected", afterIndex, len(actual), len(expected))
			}
		}
	})
}
