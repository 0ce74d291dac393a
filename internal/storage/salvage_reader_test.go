package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/lirawell/stillpoint/internal/base"
)

// A block has at most salvageBlockKeyCount of the values of salvageValueBytes.
const salvageValueBytes, salvageBlockKeyCount = 500, 17

// salvageModel has the values that a group should have.
type salvageModel struct {
	t      *testing.T
	group  *Group
	values map[string]string
}

// writeKeys sets every stride-th key below end, except that it deletes every fifth of those.
func (m salvageModel) writeKeys(end, stride int) { m.writePaddedKeys(end, stride, 0) }

// writePaddedKeys is writeKeys for values that start with paddingBytes zeros.
func (m salvageModel) writePaddedKeys(end, stride, paddingBytes int) {
	batch, index := m.group.NewBatch(), m.group.GetApplied().Index+1
	random, value := rand.NewChaCha8([32]byte{byte(index)}), make([]byte, salvageValueBytes)
	for number := 0; number < end; number += stride {
		if key := formatKey(number); stride > 1 && number/stride%5 == 4 {
			batch.Delete(key)
			delete(m.values, string(key))
		} else {
			_, _ = random.Read(value[paddingBytes:]) // It never fails.
			batch.Set(key, value)
			m.values[string(key)] = string(value)
		}
	}
	requireNoError(m.t, batch.Commit(Applied{Index: index, Term: 1}))
}

// compareScan fails at a wrong value that is not uncertain. lostCount counts the keys whose current value the scan lacks.
func (m salvageModel) compareScan(reader *SalvageReader, description string) (lostCount, uncertainCount int) {
	m.t.Helper()
	remaining := maps.Clone(m.values)
	err := reader.Scan(nil, nil, nil, func(key, value []byte, isUncertain bool) bool {
		if expected, exists := remaining[string(key)]; exists && expected == string(value) {
			delete(remaining, string(key))
		} else if !isUncertain {
			m.t.Fatalf("%s: %s is outdated, deleted or repeated, and is not uncertain", description, key)
		}
		if isUncertain {
			uncertainCount++
		}
		return true
	})
	if err != nil && !errors.Is(err, base.ErrCorrupt) || err == nil && len(remaining)+uncertainCount > 0 {
		m.t.Fatalf("%s: error = %v with %d lost and %d uncertain keys", description, err, len(remaining), uncertainCount)
	}
	return len(remaining), uncertainCount
}

// createSalvageModel stores a compacted table with two versions of its keys, and two sparse tables above it.
func createSalvageModel(t *testing.T, keyCount int, options Options) salvageModel {
	engine := mustOpenEngine(t, t.TempDir(), options)
	model := salvageModel{t, mustOpenGroup(t, engine, 1), map[string]string{}}
	model.writeKeys(keyCount, 1)
	requireNoError(t, engine.Flush())
	pin, err := engine.Pin([]base.GroupID{1})
	requireNoError(t, err)
	model.writeKeys(keyCount, 3)
	requireNoError(t, engine.Flush())
	lower, upper := keyspaceRange{model.group.space, model.group.space}.encodeBounds()
	requireNoError(t, engine.root.Compact(t.Context(), lower, upper, false))
	pin.Close()
	for _, stride := range [...]int{7, 11} {
		model.writeKeys(keyCount, stride)
		requireNoError(t, engine.Flush())
	}
	return model
}

func (m salvageModel) linkTables() (directory string) {
	directory = filepath.Join(m.t.TempDir(), "tables")
	requireNoError(m.t, m.group.Salvage(func(reader *SalvageReader) error {
		return errors.Join(reader.LinkTables(directory), reader.LinkTables(directory))
	}))
	return directory
}

func mustOpenLinkedTables(t *testing.T, directory string) *SalvageReader {
	reader, err := OpenLinkedTables(vfs.Default, directory)
	requireNoError(t, err)
	return reader
}

func TestSalvageLosesOnlyTheKeysOfDamagedDataBlocks(t *testing.T) {
	t.Parallel()
	model := createSalvageModel(t, 600, Options{})
	directory := model.linkTables()
	requireNoError(t, errors.Join(model.group.engine.DropGroup(1), model.group.engine.Close()))
	paths := listFiles(directory, "*.sst")
	if len(paths) < 3 {
		t.Fatalf("tables = %v, expected at least 3", paths)
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(t, err)
		// The index, the filter, the properties and the footer are at the end.
		for distance := 1; distance <= int(info.Size()); distance += 7 + distance/12 {
			offset := int(info.Size()) - distance
			flipBit(t, path, offset)
			description := fmt.Sprintf("offset %d of %d in %s", offset, info.Size(), path)
			if lostCount, _ := model.compareScan(mustOpenLinkedTables(t, directory), description); lostCount > salvageBlockKeyCount || distance < 500 && lostCount > 0 {
				t.Fatalf("%s: %d keys are lost, expected only those of one data block", description, lostCount)
			}
			flipBit(t, path, offset)
		}
	}
	for _, path := range paths {
		info, err := os.Stat(path)
		requireNoError(t, err)
		flipBit(t, path, int(info.Size()/10))
		flipBit(t, path, int(info.Size()*6/10))
	}
	limit := 2 * len(paths) * salvageBlockKeyCount
	if lostCount, uncertainCount := model.compareScan(mustOpenLinkedTables(t, directory), "two blocks of each table"); lostCount == 0 || lostCount > limit || uncertainCount == 0 || uncertainCount > limit {
		t.Errorf("%d keys are lost and %d uncertain, expected 1 to %d of each", lostCount, uncertainCount, limit)
	}
}

func TestSalvageReadsTheDataBlocksOfADamagedSecondLevelIndex(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, t.TempDir(), Options{})
	model := salvageModel{t, mustOpenGroup(t, engine, 1), map[string]string{}}
	model.writeKeys(29_000, 1)
	requireNoError(t, engine.Flush())
	levels, err := engine.root.SSTables(pebble.WithProperties())
	requireNoError(t, err)
	directory, damagedCount := model.linkTables(), 0
	requireNoError(t, engine.Close())
	for _, level := range levels {
		for _, info := range level {
			if info.Properties.IndexPartitions > 1 {
				flipBit(t, filepath.Join(directory, info.BackingSSTNum.String()+".sst"), int(info.Properties.DataSize)+100)
				damagedCount++
			}
		}
	}
	reader := mustOpenLinkedTables(t, directory)
	if lostCount, _ := model.compareScan(reader, "index"); lostCount > 0 || reader.Damage == nil {
		t.Errorf("%d keys are lost with Damage %v after damage in %d indexes, expected 0 with an error", lostCount, reader.Damage, damagedCount)
	}
}

func TestSalvageAppliesMemtablesAndRangeTombstones(t *testing.T) {
	t.Parallel()
	model := createSalvageModel(t, 600, Options{})
	batch := model.group.NewBatch()
	batch.DiscardRange(formatKey(400), formatKey(500))
	requireNoError(t, errors.Join(batch.Commit(Applied{Index: model.group.GetApplied().Index + 1, Term: 1}), model.group.engine.Flush()))
	for number := 400; number < 500; number++ {
		delete(model.values, string(formatKey(number)))
	}
	model.writeKeys(400, 13)
	requireNoError(t, model.group.Salvage(func(reader *SalvageReader) error {
		model.compareScan(reader, "no damage")
		return reader.Damage
	}))
}

func TestLinkedTablesHaveTheKeysThatAReadErrorHasHidden(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	model := createSalvageModel(t, 600, Options{FileSystem: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileReadAt && isSSTable(operation.Path) {
			return syscall.EIO
		}
		return nil
	}))})
	isFailing.Store(true)
	requireNoError(t, model.group.Salvage(func(reader *SalvageReader) error {
		if lostCount, _ := model.compareScan(reader, "EIO"); lostCount != len(model.values) || !errors.Is(reader.Damage, syscall.EIO) {
			t.Errorf("%d keys are lost with Damage %v, expected %d with EIO", lostCount, reader.Damage, len(model.values))
		}
		return nil
	}))
	reader := mustOpenLinkedTables(t, model.linkTables())
	model.compareScan(reader, "linked tables")
	requireNoError(t, reader.Damage)
}

func TestSalvageContinuesAfterADamagedBlockOfATableWithoutAnIndex(t *testing.T) {
	t.Parallel()
	// Pebble compresses only the blocks with padded values.
	for _, paddingBytes := range [...]int{0, salvageValueBytes / 2} {
		model := salvageModel{t, mustOpenGroup(t, mustOpenEngine(t, t.TempDir(), Options{}), 1), map[string]string{}}
		model.writePaddedKeys(600, 1, paddingBytes)
		requireNoError(t, model.group.engine.Flush())
		directory := model.linkTables()
		requireNoError(t, model.group.engine.Close())
		path := listFiles(directory, "*.sst")[0]
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		flipBit(t, path, len(contents)-1)
		for count, offset := range [...]int{len(contents) / 2, len(contents) / 4, 0} {
			flipBit(t, path, offset)
			limit := (count + 1) * salvageBlockKeyCount
			if lostCount, _ := model.compareScan(mustOpenLinkedTables(t, directory), "footer and data blocks"); lostCount == 0 || lostCount > limit {
				t.Errorf("padding of %d bytes: %d keys are lost, expected 1 to %d", paddingBytes, lostCount, limit)
			}
		}
		requireNoError(t, os.WriteFile(path, contents[:len(contents)-1], 0o600))
		const pageBytes = 4 << 10
		pageStart := int64(len(contents) / 2 / pageBytes * pageBytes)
		reader, err := OpenLinkedTables(unreadableRangeFileSystem{vfs.Default, pageStart, pageStart + pageBytes}, directory)
		requireNoError(t, err)
		if lostCount, _ := model.compareScan(reader, "footer and EIO"); lostCount == 0 || lostCount > 3*salvageBlockKeyCount || !errors.Is(reader.Damage, syscall.EIO) {
			t.Errorf("padding of %d bytes: %d keys are lost with Damage %v, expected 1 to %d with EIO", paddingBytes, lostCount, reader.Damage, 3*salvageBlockKeyCount)
		}
	}
}

// unreadableRangeFileSystem ends each positional read of an sstable with EIO at the bytes in [start, end).
type unreadableRangeFileSystem struct {
	vfs.FS
	start, end int64
}

func (s unreadableRangeFileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := s.FS.Open(path, options...)
	if err != nil || !isSSTable(path) {
		return file, err
	}
	return unreadableRangeFile{file, s.start, s.end}, nil
}

type unreadableRangeFile struct {
	vfs.File
	start, end int64
}

func (f unreadableRangeFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer, offset)
	if offset < f.end && offset+int64(count) > f.start {
		return int(max(f.start-offset, 0)), syscall.EIO
	}
	return count, err
}

func TestSalvageMarksOlderValuesAfterADamagedBlockOfATableWithoutAnIndex(t *testing.T) {
	t.Parallel()
	model := createSalvageModel(t, 600, Options{})
	directory := model.linkTables()
	requireNoError(t, model.group.engine.Close())
	for _, path := range listFiles(directory, "*.sst") {
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		flipBit(t, path, len(contents)-1)
		for offset := 0; offset < len(contents)-1; offset += len(contents)/7 + 1 {
			flipBit(t, path, offset)
			description := fmt.Sprintf("footer and offset %d of %d in %s", offset, len(contents), path)
			if lostCount, _ := model.compareScan(mustOpenLinkedTables(t, directory), description); lostCount > salvageBlockKeyCount {
				t.Errorf("%s: %d keys are lost, expected only those of one data block", description, lostCount)
			}
			flipBit(t, path, offset)
		}
		flipBit(t, path, len(contents)-1)
	}
}

func TestSalvageMarksTheKeysOfABlockInsideADamagedValue(t *testing.T) {
	t.Parallel()
	createTable := func(write func(salvageModel)) (model salvageModel, path string, contents []byte) {
		model = salvageModel{t, mustOpenGroup(t, mustOpenEngine(t, t.TempDir(), Options{}), 1), map[string]string{}}
		write(model)
		requireNoError(t, model.group.engine.Flush())
		path = listFiles(model.linkTables(), "*.sst")[0]
		requireNoError(t, model.group.engine.Close())
		contents, err := os.ReadFile(path)
		requireNoError(t, err)
		return model, path, contents
	}
	_, _, innerTable := createTable(func(model salvageModel) { model.writeKeys(60, 1) })
	model, path, contents := createTable(func(model salvageModel) {
		batch := model.group.NewBatch()
		for key, value := range map[string]string{string(formatKey(0)): string(innerTable), string(formatKey(100)): "last"} {
			batch.Set([]byte(key), []byte(value))
			model.values[key] = value
		}
		requireNoError(t, batch.Commit(Applied{Index: 1, Term: 1}))
	})
	flipBit(t, path, 0)
	flipBit(t, path, len(contents)-1)
	if lostCount, uncertainCount := model.compareScan(mustOpenLinkedTables(t, filepath.Dir(path)), "table in a value"); lostCount > 2 || uncertainCount < 60 {
		t.Errorf("%d keys are lost and %d uncertain, expected at most 2 and at least 60", lostCount, uncertainCount)
	}
}

func TestOnlyADamagedDataBlockIsAGap(t *testing.T) {
	t.Parallel()
	model := salvageModel{t, mustOpenGroup(t, mustOpenEngine(t, t.TempDir(), Options{}), 1), map[string]string{}}
	model.writeKeys(600, 1)
	requireNoError(t, model.group.engine.Flush())
	directory := model.linkTables()
	requireNoError(t, model.group.engine.Close())
	path := listFiles(directory, "*.sst")[0]
	info, err := os.Stat(path)
	requireNoError(t, err)
	for offset, expected := range map[int64]bool{info.Size() / 8: true, info.Size() * 3 / 4: false, info.Size() - 1: false} {
		flipBit(t, path, int(offset))
		if hasGap, err := mustOpenLinkedTables(t, directory).HasGap(formatKey(0), formatKey(200)); hasGap != expected || err != nil {
			t.Errorf("HasGap = %t, %v after damage at offset %d of %d, expected %t", hasGap, err, offset, info.Size(), expected)
		}
		flipBit(t, path, int(offset))
	}
}
