package storage

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/lirawell/stillpoint/internal/base"
)

// The benchmark has a fifth of a node with 90 replicas, 200,000 accounts and 20,000 transfers a second.
const (
	paymentGroupCount      = 18
	paymentSlotCount       = 182
	paymentAccountCount    = 2200
	paymentBatchSize       = 8
	paymentRoundsPerSecond = 28
	paymentFlushSeconds    = 10
)

// kindValue is the kind of the record of a user's key.
const kindValue = 0x10

// paymentLoad applies transfers to the groups of an engine, as the replicas of shards do.
type paymentLoad struct {
	*testing.B
	random        *rand.Rand
	transferCount uint64
	hints         ReadHints
	key, value    []byte
	// sampledKeys has some of the journal keys.
	sampledKeys [paymentGroupCount + 1][][]byte
}

func (l *paymentLoad) encodeKey(kind byte, prefix string, account, number uint64) []byte {
	l.key = append(append(l.key[:0], 0, byte(account%paymentSlotCount), kind), prefix...)
	l.key = append(strconv.AppendUint(append(l.key, "{0c"...), account*47, 10), "}mgq3k1x7-0:"...)
	l.key = strconv.AppendUint(l.key, number, 10)
	return l.key
}

func (l *paymentLoad) applyBatch(group *Group, index uint64) {
	var accounts [paymentBatchSize][2]uint64
	batch := group.NewBatch()
	for position := range accounts {
		for side := range 2 {
			account := l.random.Uint64N(paymentAccountCount)
			accounts[position][side] = account
			l.hints.AddKey(l.encodeKey(kindValue, "acct:", account, account))
		}
		id := l.encodeKey(kindID, "transfer:", accounts[position][0], l.transferCount+uint64(position))
		batch.HintID(&l.hints, id, id)
	}
	batch.LoadHints(&l.hints)
	for _, pair := range accounts {
		id := l.encodeKey(kindID, "transfer:", pair[0], l.transferCount)
		if !batch.IsIDAbsent(&l.hints, id, id) {
			if _, found, err := batch.Get(id); found || err != nil {
				l.Fatalf("Get of a new id: found = %v, error = %v", found, err)
			}
		}
		l.value = binary.AppendUvarint(append(l.value[:0], 2, 2, 1, 1), l.transferCount)
		batch.Set(id, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.value, l.random.Uint64()), l.random.Uint64()))
		l.value = strconv.AppendUint(append(strconv.AppendUint(append(l.value[:0], "\x0042 from "...), pair[0]*91, 10), " to "...), pair[1]*91, 10)
		batch.Set(l.encodeKey(kindValue, "journal:", pair[0], l.transferCount), l.value)
		if l.transferCount%101 == 0 {
			l.sampledKeys[group.id] = append(l.sampledKeys[group.id], bytes.Clone(l.key))
		}
		for _, account := range pair {
			key := l.encodeKey(kindValue, "acct:", account, account)
			if _, _, err := batch.Get(key); err != nil {
				l.Fatal(err)
			}
			batch.Set(key, strconv.AppendUint(append(l.value[:0], 0), 1_000_000+l.random.Uint64N(10_000), 10))
		}
		l.transferCount++
	}
	if err := batch.Commit(Applied{Index: index, Term: 1}); err != nil {
		l.Fatal(err)
	}
}

// readChanges reads the changes of a third of the groups, as the export of their leader does.
func (l *paymentLoad) readChanges(engine *Engine, afterIndex uint64) {
	for id := base.GroupID(1); id <= paymentGroupCount; id += 3 {
		pin, err := engine.PinChanges([]base.GroupID{id})
		requireNoError(l, err)
		source, err := pin.OpenChanges(id, afterIndex)
		requireNoError(l, err)
		requireNoError(l, source(l.Context(), func(base.Record) error { return nil }))
		pin.Close()
	}
}

// measureReads reports the CPU time of read, which is called for one in stride of the sampled keys.
func (l *paymentLoad) measureReads(groups []*Group, unit string, stride int, read func(reader Reader, key []byte) error) {
	startCPUTime, readCount := getProcessCPUTime(), 0
	for _, group := range groups {
		for keys := range slices.Chunk(l.sampledKeys[group.id], stride) {
			requireNoError(l, group.View(func(reader Reader) error { return read(reader, keys[0]) }))
			readCount++
		}
	}
	l.ReportMetric(float64(getProcessCPUTime()-startCPUTime)/float64(readCount), unit)
}

func newLimitedScan(limit int) func(Reader, []byte) error {
	return func(reader Reader, lower []byte) error {
		count := 0
		return reader.Scan(lower, nil, func(_, _ []byte) bool { count++; return count < limit })
	}
}

func getCounterValue(counter prometheus.Counter) float64 {
	var metric dto.Metric
	_ = counter.Write(&metric)
	return metric.GetCounter().GetValue()
}

// BenchmarkPayments reports the engine's cost of a transfer on one replica, with flushes, compactions and the reads of
// exports, and then the cost of reading the resulting files. Run it with -benchtime=4800000x, which corresponds to 20 minutes.
func BenchmarkPayments(b *testing.B) {
	store := &benchmarkStore{engine: mustOpenEngine(b, b.TempDir(), Options{MemoryBytes: 180 << 20})}
	for id := range base.GroupID(paymentGroupCount) {
		store.groups = append(store.groups, mustOpenGroup(b, store.engine, id+1))
	}
	load := &paymentLoad{B: b, random: rand.New(rand.NewPCG(1, 2)), value: make([]byte, 64)}
	startCPUTime, startBytes, startReads := getProcessCPUTime(), getCounterValue(writtenBytesCounter), getCounterValue(storedReadsCounter)
	b.ReportAllocs()
	for round := uint64(1); load.transferCount < uint64(b.N); round++ {
		for _, group := range store.groups {
			load.applyBatch(group, round)
		}
		if round%paymentRoundsPerSecond == 0 {
			load.readChanges(store.engine, round-paymentRoundsPerSecond)
		}
		if round%(paymentFlushSeconds*paymentRoundsPerSecond) == paymentRoundsPerSecond/2 {
			requireNoError(b, store.engine.Flush())
			store.waitForCompactions()
		}
	}
	b.ReportMetric(float64((getProcessCPUTime()-startCPUTime)/time.Duration(b.N)), "cpu-ns/op")
	b.ReportMetric((getCounterValue(writtenBytesCounter)-startBytes)/float64(b.N), "written-B/op")
	b.ReportMetric((getCounterValue(storedReadsCounter)-startReads)/float64(b.N), "file-reads/op")
	metrics := store.engine.root.Metrics().Total()
	b.ReportMetric(float64(metrics.TablesSize)/float64(b.N), "stored-B/op")
	b.StopTimer()
	load.measureReads(store.groups, "get-ns", 1, func(reader Reader, key []byte) error { _, _, err := reader.Get(key); return err })
	load.measureReads(store.groups, "first-scan20-ns", 50, newLimitedScan(20))
	load.measureReads(store.groups, "first-scan1000-ns", 50, newLimitedScan(1000))
	for _, unit := range []string{"merging-scan20-ns", "later-scan20-ns"} {
		load.measureReads(store.groups, unit, 1, newLimitedScan(20))
		time.Sleep(maintenanceInterval)
		store.waitForCompactions()
	}
	load.measureReads(store.groups, "later-scan1000-ns", 50, newLimitedScan(1000))
}
