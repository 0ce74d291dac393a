package pebbleutil

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

const modelKeyCount = 256

// modelDatabase applies each random operation to a database and to a map. It needs a synctest bubble.
type modelDatabase struct {
	*testing.T
	database   *pebble.DB
	directory  string
	fileSystem vfs.FS
	random     *rand.Rand
	records    map[string]string
	// mergeCount counts the compactions within level 0, and evictionCount those out of it.
	mergeCount, evictionCount int
}

func formatModelKey(number int) []byte { return fmt.Appendf(nil, "key:%03d", number) }

// newRandomPlanner selects any compaction that the contract of Level0Planner allows.
func newRandomPlanner(random *rand.Rand) Level0Planner {
	return func(stacks []Stack, _ bool) Level0Compaction {
		for _, index := range random.Perm(len(stacks)) {
			runs := stacks[index].Runs
			start, end := 0, len(runs)
			leavesLevel0 := random.IntN(40) == 0
			if !leavesLevel0 {
				start = random.IntN(len(runs))
				end = min(end, start+2+random.IntN(2))
			}
			isIdle := true
			for _, run := range runs[start:end] {
				isIdle = isIdle && !run.IsCompacting
			}
			if isIdle && (leavesLevel0 || end-start > 1 && random.IntN(4) == 0) {
				return Level0Compaction{Runs: runs[start:end], LeavesLevel0: leavesLevel0}
			}
		}
		return Level0Compaction{}
	}
}

func (m *modelDatabase) requireNoError(err error) {
	m.Helper()
	if err != nil {
		m.Fatal(err)
	}
}

func (m *modelDatabase) openDatabase() {
	scheduler := new(CompactionScheduler)
	options := &pebble.Options{
		FS: m.fileSystem, FormatMajorVersion: pebble.FormatTableFormatV6, DisableWAL: true, LBaseMaxBytes: 4 << 10,
		L0CompactionThreshold: math.MaxInt32, L0StopWritesThreshold: math.MaxInt32, L0CompactionFileThreshold: math.MaxInt32,
		CompactionConcurrencyRange: func() (int, int) { return 4, 4 },
		EventListener: &pebble.EventListener{CompactionEnd: func(info pebble.CompactionInfo) {
			if info.Err != nil || info.Input[0].Level != 0 {
				return
			}
			if info.Output.Level == 0 {
				m.mergeCount++
			} else {
				m.evictionCount++
			}
		}},
	}
	for level := range options.TargetFileSizes {
		options.TargetFileSizes[level] = 1 << 10 << m.random.IntN(4)
	}
	options.Experimental.CompactionScheduler = scheduler
	// Pebble calls this for each output file. The delay lets compactions overlap each other and later operations.
	options.Experimental.SpanPolicyFunc = func(key []byte) (pebble.SpanPolicy, []byte, error) {
		time.Sleep(time.Duration(key[len(key)-1]%8) * time.Millisecond)
		return pebble.SpanPolicy{}, nil, nil
	}
	var err error
	m.database, err = pebble.Open(m.directory, options)
	m.requireNoError(err)
	scheduler.Start(m.database, newRandomPlanner(rand.New(rand.NewPCG(m.random.Uint64(), 0))))
}

// drawRange mostly returns a range within one eighth of the keys, so that level 0 has several stacks.
func (m *modelDatabase) drawRange() (start, end int) {
	width := modelKeyCount / 8
	if m.random.IntN(12) == 0 {
		width = modelKeyCount
	}
	start = m.random.IntN(modelKeyCount)
	return start, start + 1 + m.random.IntN(width-start%width)
}

func (m *modelDatabase) deleteRecords(start, end int) {
	for number := start; number < end; number++ {
		delete(m.records, string(formatModelKey(number)))
	}
}

func (m *modelDatabase) ingestFile() {
	file, err := m.fileSystem.Create("input.sst", vfs.WriteCategoryUnspecified)
	m.requireNoError(err)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{TableFormat: m.database.TableFormat()})
	start, end := m.drawRange()
	if m.random.IntN(10) == 0 {
		m.requireNoError(writer.DeleteRange(formatModelKey(start), formatModelKey(end)))
		m.deleteRecords(start, end)
	}
	for number := start; number < end; number += 1 + m.random.IntN(4) {
		key := formatModelKey(number)
		if m.random.IntN(4) == 0 {
			m.requireNoError(writer.Delete(key))
			delete(m.records, string(key))
		} else {
			m.records[string(key)] = strings.Repeat(fmt.Sprint(m.random.Uint64()), 4)
			m.requireNoError(writer.Set(key, []byte(m.records[string(key)])))
		}
	}
	m.requireNoError(errors.Join(writer.Close(), m.database.Ingest(m.Context(), []string{"input.sst"})))
}

func (m *modelDatabase) expectRecords(reader pebble.Reader, expected map[string]string) {
	m.Helper()
	scanned, fetched := map[string]string{}, map[string]string{}
	iterator, err := reader.NewIter(nil)
	m.requireNoError(err)
	for iterator.First(); iterator.Valid(); iterator.Next() {
		scanned[string(iterator.Key())] = string(iterator.Value())
	}
	m.requireNoError(iterator.Close())
	for number := range modelKeyCount {
		if value, closer, err := reader.Get(formatModelKey(number)); !errors.Is(err, pebble.ErrNotFound) {
			m.requireNoError(err)
			fetched[string(formatModelKey(number))] = string(value)
			m.requireNoError(closer.Close())
		}
	}
	if !maps.Equal(scanned, expected) || !maps.Equal(fetched, expected) {
		m.Errorf("the %d records of a scan or the %d of Get differ from the %d expected", len(scanned), len(fetched), len(expected))
	}
}

// runRound ingests files while a snapshot is open, and then runs one operation of another kind.
func (m *modelDatabase) runRound() {
	snapshot, snapshotRecords := m.database.NewSnapshot(), maps.Clone(m.records)
	for range m.random.IntN(20) {
		m.ingestFile()
		time.Sleep(time.Millisecond)
	}
	m.expectRecords(snapshot, snapshotRecords)
	m.requireNoError(snapshot.Close())
	start, end := m.drawRange()
	switch m.random.IntN(10) {
	case 0, 1, 2:
		m.requireNoError(m.database.Excise(m.Context(), pebble.KeyRange{Start: formatModelKey(start), End: formatModelKey(end)}))
		m.deleteRecords(start, end)
	case 3:
		m.requireNoError(m.database.Compact(m.Context(), formatModelKey(start), formatModelKey(end), false))
	case 4:
		m.directory += "x"
		m.requireNoError(m.database.Checkpoint(m.directory))
		fallthrough
	case 5:
		m.requireNoError(m.database.Close())
		m.openDatabase()
	}
	m.expectRecords(m.database, m.records)
	m.requireNoError(m.database.CheckLevels(nil))
}

func TestRandomLevel0CompactionsAgreeWithAMap(t *testing.T) {
	var mergeCount, evictionCount int
	for seed := range uint64(8) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m := &modelDatabase{T: t, directory: "x", fileSystem: vfs.NewMem(), random: rand.New(rand.NewPCG(seed, 0)), records: map[string]string{}}
				m.openDatabase()
				defer func() {
					m.requireNoError(m.database.Close())
					mergeCount, evictionCount = mergeCount+m.mergeCount, evictionCount+m.evictionCount
				}()
				for round := 0; round < 50 && !t.Failed(); round++ {
					m.runRound()
				}
			})
		})
	}
	if t.Logf("%d merges and %d evictions", mergeCount, evictionCount); mergeCount == 0 || evictionCount == 0 {
		t.Error("expected compactions of both kinds")
	}
}
