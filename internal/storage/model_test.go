package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
)

// modelState is the expected state of a group after one Commit or Install. It is immutable.
type modelState struct {
	records map[string]string
	applied Applied
	// changedKeys has the keys that the Commit wrote.
	changedKeys []string
}

type modelPin struct {
	pin *Pin
	// histories has the states of each pinned group up to the pinned one.
	histories map[base.GroupID][]modelState
}

// modelTest applies random operations to an engine and to a model.
type modelTest struct {
	*testing.T
	random     *rand.Rand
	fileSystem *crashableFileSystem
	engine     *Engine
	// histories has the states of each group since its creation or its last Install.
	histories map[base.GroupID][]modelState
	pins      []modelPin
	keyCount  int
	lastIndex uint64
}

func TestEngineMatchesModel(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := &modelTest{
				T: t, random: rand.New(rand.NewPCG(seed, 1)), fileSystem: newCrashableFileSystem(),
				histories: map[base.GroupID][]modelState{}, keyCount: []int{8, 100, 1000}[seed%3],
			}
			m.openEngine()
			defer m.closePins()
			for range 1500 {
				m.runStep()
			}
		})
	}
}

func (m *modelTest) openEngine() {
	memoryBytes := []int64{256 << 10, 16 << 20}[m.random.IntN(2)]
	m.engine = mustOpenEngine(m, testDirectory, Options{FileSystem: m.fileSystem, MemoryBytes: memoryBytes, GetExpiry: getModelExpiry})
}

// getModelExpiry makes about half of the values expire, at a time that their first two bytes give.
func getModelExpiry(_, value []byte) int64 {
	if len(value) < 2 || value[0] < '8' {
		return 0
	}
	return int64(value[1])<<8 | int64(value[0])
}

func (m *modelTest) runStep() {
	id := base.GroupID(1 + m.random.IntN(4))
	group := mustOpenGroup(m, m.engine, id)
	if m.histories[id] == nil {
		m.histories[id] = []modelState{{records: map[string]string{}}}
	}
	switch choice := m.random.IntN(1000); {
	case choice < 10:
		m.loadChanges(id)
	case choice < 60:
		m.checkDueKeys(id, group)
	case choice < 600:
		m.writeBatch(id, group)
	case choice < 750:
		m.checkView(id, group)
	case choice < 800:
		m.addPin()
	case choice < 920:
		m.checkPin()
	case choice < 950:
		m.engine.RequestFlush()
	case choice < 970:
		requireNoError(m, m.engine.Flush())
		if actual, expected := group.GetDurableIndex(), m.getLatest(id).applied.Index; actual != expected {
			m.Fatalf("durable index = %d after Flush, expected %d", actual, expected)
		}
	case choice < 982:
		m.load(id)
	case choice < 988:
		requireNoError(m, m.engine.DropGroup(id))
		delete(m.histories, id)
		if err := group.View(func(Reader) error { return nil }); !errors.Is(err, ErrNoGroup) {
			m.Fatalf("view of a dropped group: error = %v, expected ErrNoGroup", err)
		}
	default:
		m.restart(choice < 997)
	}
}

func (m *modelTest) getLatest(id base.GroupID) modelState {
	return m.histories[id][len(m.histories[id])-1]
}

// generateKey includes the empty key, keys that are prefixes of others, and long shared prefixes.
func (m *modelTest) generateKey() string {
	number := m.random.IntN(m.keyCount)
	return []string{strings.Repeat("\x00", number/4%20), "\xff" + fmt.Sprint(number), fmt.Sprint(number), fmt.Sprint("a long shared prefix:", number)}[number%4]
}

func (m *modelTest) generateValue() string {
	length := m.random.IntN([]int{1, 30, 30, 600}[m.random.IntN(4)])
	if m.random.IntN(400) == 0 {
		length = m.random.IntN(150_000)
	}
	return strings.Repeat(fmt.Sprintf("%08x", m.random.Uint32()), length/8+1)[:length]
}

func (m *modelTest) generateApplied() Applied {
	m.lastIndex += 1 + m.random.Uint64N(3)
	return Applied{Index: m.lastIndex, Term: m.lastIndex / 50, Configuration: fmt.Append(nil, m.lastIndex/20)}
}

func (m *modelTest) writeBatch(id base.GroupID, group *Group) {
	records := maps.Clone(m.getLatest(id).records)
	batch := group.NewBatch()
	var changedKeys []string
	for range m.random.IntN(40) {
		switch key, choice := m.generateKey(), m.random.IntN(100); {
		case choice < 75:
			records[key] = m.generateValue()
			batch.Set([]byte(key), []byte(records[key]))
			changedKeys = append(changedKeys, key)
		case choice < 97:
			delete(records, key)
			batch.Delete([]byte(key))
			changedKeys = append(changedKeys, key)
		default:
			m.checkReads(batch, records)
		}
	}
	if m.random.IntN(20) == 0 {
		m.checkView(id, nil) // The batch is abandoned, and must be invisible.
		return
	}
	applied := m.generateApplied()
	requireNoError(m, batch.Commit(applied))
	m.histories[id] = append(m.histories[id], modelState{records, applied, changedKeys})
}

// checkView reads a view. If writable is not nil, it may commit and flush while the view is open.
func (m *modelTest) checkView(id base.GroupID, writable *Group) {
	expected := m.getLatest(id)
	requireNoError(m, mustOpenGroup(m, m.engine, id).View(func(reader Reader) error {
		for writable != nil && m.random.IntN(3) == 0 {
			m.writeBatch(id, writable)
			if m.random.IntN(4) == 0 {
				requireNoError(m, m.engine.Flush())
			}
		}
		m.checkReads(reader, expected.records)
		return nil
	}))
}

func (m *modelTest) checkReads(reader Reader, records map[string]string) {
	for range 5 {
		key := m.generateKey()
		value, found, err := reader.Get([]byte(key))
		requireNoError(m, err)
		if expected, exists := records[key]; found != exists || string(value) != expected {
			m.Fatalf("Get(%q) = %.40q, %v; expected %.40q, %v", key, value, found, expected, exists)
		}
	}
	var lower, upper []byte
	if m.random.IntN(2) == 0 {
		lower = []byte(m.generateKey())
	}
	if m.random.IntN(2) == 0 {
		upper = []byte(m.generateKey())
	}
	m.checkScan(reader, records, lower, upper, 1+m.random.IntN(2*m.keyCount))
}

func (m *modelTest) checkScan(reader Reader, records map[string]string, lower, upper []byte, limit int) {
	var expected, actual []string
	for key := range records {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			expected = append(expected, key)
		}
	}
	slices.Sort(expected)
	m.checkOtherScans(reader, records, lower, upper, expected)
	expected = expected[:min(limit, len(expected))]
	requireNoError(m, reader.Scan(lower, upper, func(key, value []byte) bool {
		if len(actual) == 1 {
			if nested, _, err := reader.Get(key); err != nil || !bytes.Equal(nested, value) {
				m.Fatalf("Get(%q) during a scan = %.40q, %v; expected %.40q", key, nested, err, value)
			}
		}
		if string(value) != records[string(key)] {
			m.Fatalf("scan has %q = %.40q, expected %.40q", key, value, records[string(key)])
		}
		actual = append(actual, string(key))
		return len(actual) < limit
	}))
	if !slices.Equal(actual, expected) {
		m.Fatalf("Scan(%q, %q) = %q, expected %q", lower, upper, actual, expected)
	}
}

func (m *modelTest) checkOtherScans(reader Reader, records map[string]string, lower, upper []byte, expected []string) {
	var actual []string
	visit := func(key, value []byte) bool {
		if string(value) != records[string(key)] {
			m.Fatalf("scan has %q = %.40q, expected %.40q", key, value, records[string(key)])
		}
		actual = append(actual, string(key))
		return true
	}
	requireNoError(m, reader.ScanReverse(lower, upper, visit))
	slices.Reverse(actual)
	if !slices.Equal(actual, expected) {
		m.Fatalf("reversed ScanReverse(%q, %q) = %q, expected %q", lower, upper, actual, expected)
	}
	actual = nil
	for start := append([]byte{}, lower...); start != nil; {
		resumeKey, err := reader.ScanBounded(start, upper, 1+m.random.IntN(20), visit)
		if err != nil || resumeKey != nil && bytes.Compare(resumeKey, start) <= 0 {
			m.Fatalf("ScanBounded(%q) = %q, %v; expected progress", start, resumeKey, err)
		}
		start = resumeKey
	}
	if !slices.Equal(actual, expected) {
		m.Fatalf("ScanBounded(%q, %q) = %q, expected %q", lower, upper, actual, expected)
	}
}

// checkDueKeys expects only due keys, and a bound that no other key precedes.
func (m *modelTest) checkDueKeys(id base.GroupID, group *Group) {
	clockMillis, limit := m.random.Int64N('g'<<8), []int{1, 20, math.MaxInt}[m.random.IntN(3)]
	keys, nextMillis, err := group.ListDueKeys(clockMillis, limit)
	if err != nil || len(keys) > limit {
		m.Fatalf("ListDueKeys(%d, %d) = %d keys, %d, %v", clockMillis, limit, len(keys), nextMillis, err)
	}
	records := maps.Clone(m.getLatest(id).records)
	for _, key := range keys {
		if expiryMillis := getModelExpiry(nil, []byte(records[string(key)])); expiryMillis == 0 || expiryMillis > clockMillis {
			m.Fatalf("key %q with expiry %d is listed at %d", key, expiryMillis, clockMillis)
		}
		delete(records, string(key))
	}
	for key, value := range records {
		if expiryMillis := getModelExpiry(nil, []byte(value)); expiryMillis != 0 && expiryMillis < nextMillis {
			m.Fatalf("key %q with expiry %d is not listed, and the next expiry is %d", key, expiryMillis, nextMillis)
		}
	}
}

// loadChanges installs what another replica, which is one batch ahead, would send.
func (m *modelTest) loadChanges(id base.GroupID) {
	latest := m.getLatest(id)
	records, isChanged := maps.Clone(latest.records), map[string]bool{}
	for range m.random.IntN(40) {
		isChanged[m.generateKey()] = true
	}
	loader, err := m.engine.NewChangeLoader(id, latest.applied.Index)
	requireNoError(m, err)
	applied, changedKeys := m.generateApplied(), slices.Sorted(maps.Keys(isChanged))
	for _, key := range changedKeys {
		records[key] = m.generateValue()
		record := base.Record{Key: []byte(key), Value: []byte(records[key]), IsTombstone: m.random.IntN(4) == 0}
		if record.IsTombstone {
			delete(records, key)
		}
		requireNoError(m, loader.AddRecord(record))
	}
	requireNoError(m, errors.Join(loader.Finish(applied), loader.Install()))
	m.histories[id] = append(m.histories[id], modelState{records, applied, changedKeys})
}

func (m *modelTest) addPin() {
	if len(m.pins) == 3 {
		m.closePins()
	}
	histories := map[base.GroupID][]modelState{}
	for _, id := range slices.Sorted(maps.Keys(m.histories)) {
		if m.random.IntN(2) == 0 {
			histories[id] = m.histories[id]
		}
	}
	pin, err := m.engine.Pin(slices.Collect(maps.Keys(histories)))
	requireNoError(m, err)
	m.pins = append(m.pins, modelPin{pin, histories})
}

func (m *modelTest) checkPin() {
	if len(m.pins) == 0 {
		return
	}
	index := m.random.IntN(len(m.pins))
	pinned := m.pins[index]
	for _, id := range slices.Sorted(maps.Keys(pinned.histories)) {
		history := pinned.histories[id]
		expected := history[len(history)-1]
		applied, err := pinned.pin.GetApplied(id)
		requireNoError(m, err)
		m.checkApplied(applied, expected.applied)
		m.checkReads(pinned.pin.GetReader(id), expected.records)
		m.checkChanges(pinned.pin, id, history)
	}
	if m.random.IntN(4) == 0 {
		pinned.pin.Close()
		m.pins = slices.Delete(m.pins, index, index+1)
	}
}

// checkChanges expects the exact records. The test's logs are too short to be trimmed.
func (m *modelTest) checkChanges(pin *Pin, id base.GroupID, history []modelState) {
	start := m.random.IntN(len(history))
	var expected, actual []string
	for _, state := range history[start+1:] {
		expected = append(expected, state.changedKeys...)
	}
	slices.Sort(expected)
	changes, err := pin.OpenChanges(id, history[start].applied.Index)
	requireNoError(m, err)
	requireNoError(m, changes(m.Context(), func(record base.Record) error {
		if value, exists := history[len(history)-1].records[string(record.Key)]; exists == record.IsTombstone || value != string(record.Value) {
			return fmt.Errorf("change of %q = %.40q, tombstone %t; expected %.40q, %t", record.Key, record.Value, record.IsTombstone, value, !exists)
		}
		actual = append(actual, string(record.Key))
		return nil
	}))
	expected = slices.Compact(expected)
	if !slices.Equal(actual, expected) || (pin.EstimateChangeBytes(id, history[start].applied.Index) > 0) != (len(expected) > 0) {
		m.Fatalf("changes after index %d = %q, expected %q", history[start].applied.Index, actual, expected)
	}
	if installedIndex := history[0].applied.Index; installedIndex > 0 {
		if _, err := pin.OpenChanges(id, installedIndex-1); !errors.Is(err, ErrChangeLogGap) {
			m.Fatalf("changes before an Install: error = %v, expected ErrChangeLogGap", err)
		}
	}
}

func (m *modelTest) checkApplied(actual, expected Applied) {
	if !reflect.DeepEqual(actual, expected) {
		m.Fatalf("applied = %+v, expected %+v", actual, expected)
	}
}

func (m *modelTest) closePins() {
	for _, pinned := range m.pins {
		pinned.pin.Close()
	}
	m.pins = nil
}

func (m *modelTest) load(id base.GroupID) {
	records := map[string]string{}
	for range m.random.IntN(m.keyCount) {
		records[m.generateKey()] = m.generateValue()
	}
	loader, err := m.engine.NewLoader(id)
	requireNoError(m, err)
	defer loader.Discard()
	for _, key := range slices.Sorted(maps.Keys(records)) {
		requireNoError(m, loader.Add([]byte(key), []byte(records[key])))
	}
	applied := m.generateApplied()
	requireNoError(m, loader.Finish(applied))
	switch m.random.IntN(5) {
	case 0:
		return
	case 1:
		requireNoError(m, m.engine.DropGroup(id))
	}
	requireNoError(m, loader.Install())
	m.histories[id] = []modelState{{records: records, applied: applied}}
}

// restart reopens the engine. Each group must have a committed state, no older than its durable index.
func (m *modelTest) restart(isCrash bool) {
	m.closePins()
	durableIndexes := map[base.GroupID]uint64{}
	for id := range m.histories {
		durableIndexes[id] = m.getLatest(id).applied.Index
		if isCrash {
			durableIndexes[id] = max(mustOpenGroup(m, m.engine, id).GetDurableIndex(), m.histories[id][0].applied.Index)
		}
	}
	if isCrash {
		m.fileSystem = m.fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * m.random.IntN(3), RNG: rand.New(rand.NewPCG(m.random.Uint64(), 0))})
	}
	requireNoError(m, m.engine.Close())
	m.openEngine()
	stored, err := m.engine.ListGroups()
	requireNoError(m, err)
	for _, id := range stored {
		if m.histories[id] == nil {
			m.Fatalf("dropped group %d is listed after a restart", id)
		}
	}
	for id, history := range m.histories {
		group := mustOpenGroup(m, m.engine, id)
		applied := group.GetApplied()
		index := slices.IndexFunc(history, func(state modelState) bool { return state.applied.Index == applied.Index })
		if index < 0 || applied.Index < durableIndexes[id] || group.GetDurableIndex() != applied.Index {
			m.Fatalf("group %d restarted at index %d, expected a committed index of at least %d", id, applied.Index, durableIndexes[id])
		}
		m.checkApplied(applied, history[index].applied)
		m.histories[id] = history[:index+1]
		requireNoError(m, group.View(func(reader Reader) error {
			m.checkScan(reader, history[index].records, nil, nil, m.keyCount+1)
			return nil
		}))
	}
}
