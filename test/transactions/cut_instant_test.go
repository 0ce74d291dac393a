package transactions

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

var stalledSnapshotCount = flag.Int("stalled-snapshots", 6, "number of snapshots in TestReadsAgreeWithCutsBesideAStallingLeader")

const (
	// Each writer has one key on the stalling node, or on another, or both if it sends transactions.
	writersPerKind = 4
	// Reads are sent in an open loop, because only those that start during a stall can follow the cut's instant.
	readInterval, maxPendingReadCount = 500 * time.Microsecond, 256
)

// cutHistory records writes and reads of keys that have one writer each. A value is the sequence of its write.
type cutHistory struct {
	testCluster
	startTime time.Time
	log       history.Log
	keys      []string
	writers   []*keyWriter

	mutex sync.Mutex
	reads []history.Read
}

// keyWriter sets its keys, one write at a time. It sends a TXN if it has two keys.
type keyWriter struct {
	keys []uint32
	// readsFirst pipelines a GET before each plain write.
	readsFirst bool
	// pending is the last write of keys[0] that was sent, and the one before it.
	pending atomic.Pointer[[2]history.Sequence]
}

// TestReadsAgreeWithCutsBesideAStallingLeader checks that one instant explains each snapshot, all writes and all reads.
func TestReadsAgreeWithCutsBesideAStallingLeader(t *testing.T) {
	c := startCluster(t, devcluster.Options{NodeCount: 3, ShardCount: 6})
	coordinator := c.FindCoordinator()
	stalling := c.FindLeader(c.findKey("stalling", coordinator))
	third := c.Nodes()[slices.IndexFunc(c.Nodes(), func(node *devcluster.Node) bool { return node != coordinator && node != stalling })]
	h := newCutHistory(c, stalling)

	var routines sync.WaitGroup
	ctx, cancel := context.WithCancel(t.Context())
	stopRoutines := func() {
		cancel()
		routines.Wait()
	}
	defer stopRoutines()
	for _, writer := range h.writers {
		routines.Go(func() { h.writeKeys(ctx, writer) })
	}
	routines.Go(func() { h.sendReads(ctx) })
	snapshots, attemptCount := map[string]history.Snapshot{}, 0
	for round := range *stalledSnapshotCount {
		requestTime := h.getTime()
		created := c.createSnapshotDuringStall(stalling, third, round%2 == 0)
		snapshots[created.ID], attemptCount = history.Snapshot{RequestTime: requestTime, ResponseTime: h.getTime()}, attemptCount+len(created.Attempts)
	}
	stopRoutines()

	for id, taken := range snapshots {
		h.checkSnapshot(id, taken)
	}
	t.Logf("%d snapshots in %d attempts, %d writes and %d reads of keys; the stalling node repeated %v views and kept %v", len(snapshots), attemptCount, h.log.Len(), len(h.reads),
		c.MustReadMetric(stalling, `stillpoint_stale_views_total{outcome="repeated"}`), c.MustReadMetric(stalling, `stillpoint_stale_views_total{outcome="kept"}`))
	if len(h.reads) == 0 {
		t.Error("no read was answered")
	}
}

// createSnapshotDuringStall pauses stalling for 50 to 100 ms, from between its report in PREPARE and ACQUIRE.
// ACQUIRE waits for that start, because the report of the leader third is delayed. Without isPaused, it delays the
// messages of peers to stalling by that time instead, so that it serves reads and applies entries until its pin.
func (c testCluster) createSnapshotDuringStall(stalling, third *devcluster.Node, isPaused bool) (created devcluster.Snapshot) {
	c.SetFaultPoints(third, fault.Point{Name: snapshot.PointMemberPrepare, Action: fault.ActionSleep, TriggerLimit: 1})
	ctx, done := clustertest.NewContext(c.t), make(chan error, 1)
	go func() {
		var err error
		created, err = c.CreateSnapshot(ctx)
		done <- err
	}()
	c.waitForTrigger(third, snapshot.PointMemberPrepare)
	duration := 50*time.Millisecond + rand.N(50*time.Millisecond)
	if isPaused {
		stalling.Pause()
		time.AfterFunc(duration, stalling.Resume)
	} else {
		c.SetFaultPlan(stalling, fault.Plan{Links: []fault.Link{{Direction: fault.Inbound, Delay: duration}}})
	}
	c.SetFaultPoints(third)
	time.Sleep(duration)
	c.SetFaultPlan(stalling, fault.Plan{})
	c.Must(<-done)
	return created
}

func newCutHistory(c testCluster, stalling *devcluster.Node) *cutHistory {
	h, tagCount := &cutHistory{testCluster: c, startTime: time.Now()}, 0
	addKey := func(isStalling bool) uint32 {
		for {
			tagCount++
			if key := fmt.Sprintf("{%d}", tagCount); (c.FindLeader(key) == stalling) == isStalling {
				h.keys = append(h.keys, key)
				return uint32(len(h.keys) - 1)
			}
		}
	}
	for range writersPerKind {
		for _, keys := range [][]uint32{{addKey(true)}, {addKey(false)}, {addKey(true), addKey(false)}, {addKey(false), addKey(true)}} {
			h.writers = append(h.writers, &keyWriter{keys: keys})
		}
	}
	h.writers[0].readsFirst = true
	return h
}

func (h *cutHistory) getTime() time.Duration { return time.Since(h.startTime) }

func (h *cutHistory) formatID(writer *keyWriter, sequence history.Sequence) string {
	return fmt.Sprint(h.keys[writer.keys[0]], sequence)
}

func (h *cutHistory) writeKeys(ctx context.Context, writer *keyWriter) {
	// It resends no command, so a plain write is applied at most once.
	client := h.NewClient(func(options *redis.ClusterOptions) {
		options.MaxRedirects, options.ReadTimeout = -1, clustertest.Timeout
	})
	for previous := history.Sequence(0); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		var sequences []history.Sequence
		var commands []string
		for _, key := range writer.keys {
			sequence, _ := h.log.Append()
			sequences, commands = append(sequences, sequence), append(commands, fmt.Sprintf("SET %s %d", h.keys[key], sequence))
		}
		write := history.Operation{IsWrite: true, SendTime: h.getTime(), Outcome: history.OutcomeSucceeded}
		if len(commands) > 1 {
			if previous != 0 {
				writer.pending.Store(&[2]history.Sequence{sequences[0], previous})
			}
			if reply := h.send(fmt.Sprintf("TXN %s %s", h.formatID(writer, sequences[0]), strings.Join(commands, " "))); reply != "OK" {
				h.t.Errorf("TXN %q = %q, expected OK", commands, reply)
			}
		} else if h.setKey(client, writer, sequences[0]) != nil {
			write.Outcome, write.IsAmbiguous = history.OutcomeFailed, true
		}
		write.EndTime, previous = h.getTime(), sequences[0]
		for index, sequence := range sequences {
			write.Key = writer.keys[index]
			*h.log.Get(sequence) = write
		}
	}
}

func (h *cutHistory) setKey(client *redis.ClusterClient, writer *keyWriter, sequence history.Sequence) error {
	ctx, key, sendTime := context.Background(), h.keys[writer.keys[0]], h.getTime()
	if !writer.readsFirst {
		return client.Set(ctx, key, uint32(sequence), 0).Err()
	}
	pipeline := client.Pipeline()
	get, set := pipeline.Get(ctx, key), pipeline.Set(ctx, key, uint32(sequence), 0)
	_, _ = pipeline.Exec(ctx) // Each command has its own error.
	if get.Err() == nil {
		if h.parseSequence(get.Val()) == sequence {
			h.t.Errorf("GET %s = %d, which the SET behind it has written", key, sequence)
		}
		h.recordRead(history.Read{Command: "pipelined GET", SendTime: sendTime, EndTime: h.getTime()}, writer.keys, []any{get.Val()})
	}
	return set.Err()
}

func (h *cutHistory) sendReads(ctx context.Context) {
	client := h.NewClient(func(options *redis.ClusterOptions) { options.PoolSize = maxPendingReadCount })
	var reads sync.WaitGroup
	defer reads.Wait()
	for permits := make(chan struct{}, maxPendingReadCount); ctx.Err() == nil; time.Sleep(readInterval) {
		permits <- struct{}{}
		reads.Go(func() {
			h.sendRead(client, h.writers[rand.IntN(len(h.writers))])
			<-permits
		})
	}
}

// sendRead reads the keys of writer with a random command. It ignores a refusal.
func (h *cutHistory) sendRead(client *redis.ClusterClient, writer *keyWriter) {
	ctx, sendTime, keys := context.Background(), h.getTime(), writer.keys
	name, key := []string{"GET", "MGET", "PREFIXSCAN", "TXN", "TXNSTATUS"}[rand.IntN(5)], keys[rand.IntN(len(keys))]
	var values []any
	var err error
	switch pending := writer.pending.Load(); {
	case name == "TXNSTATUS" && pending != nil:
		status, statusErr := client.Do(ctx, name, h.formatID(writer, pending[0])).Text()
		if status != "PENDING" && !errors.Is(statusErr, redis.Nil) {
			return // A later write may have replaced the value.
		}
		keys, values = keys[:1], []any{fmt.Sprint(pending[1])}
	case name == "TXN":
		command := []any{name, h.keys[key]}
		for _, key := range keys {
			command = append(command, "GET", h.keys[key])
		}
		values, err = client.Do(ctx, command...).Slice()
	case name == "MGET":
		keys = []uint32{key}
		values, err = client.MGet(ctx, h.keys[key], h.keys[key]+"absent").Result()
	case name == "PREFIXSCAN":
		values, err = client.Do(ctx, name, h.keys[key]).Slice()
		keys, values = []uint32{key}, append(values, nil, nil)[1:]
	default:
		name, keys, values = "GET", []uint32{key}, []any{nil}
		if values[0], err = client.Do(ctx, name, h.keys[key]).Result(); errors.Is(err, redis.Nil) {
			err = nil
		}
	}
	if err == nil {
		h.recordRead(history.Read{Command: name, SendTime: sendTime, EndTime: h.getTime()}, keys, values)
	} else if redis.HasErrorPrefix(err, "ERR") {
		h.t.Errorf("%s failed: %v", name, err)
	}
}

func (h *cutHistory) recordRead(read history.Read, keys []uint32, values []any) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for index, key := range keys {
		read.Key, read.IsFound = key, values[index] != nil
		if read.IsFound {
			read.Write = h.parseSequence(fmt.Sprint(values[index]))
		}
		h.reads = append(h.reads, read)
	}
}

func (h *cutHistory) parseSequence(value string) history.Sequence {
	sequence, err := strconv.ParseUint(value, 10, 32)
	if err != nil {
		h.t.Errorf("value = %q, expected the sequence of a write", value)
	}
	return history.Sequence(sequence)
}

func (h *cutHistory) checkSnapshot(id string, taken history.Snapshot) {
	for _, value := range h.readSnapshot(id) {
		taken.Writes = append(taken.Writes, h.parseSequence(value))
	}
	interval, checkResult := history.CheckSnapshot(&h.log, taken)
	_, readResult := history.CheckReads(&h.log, taken, interval, h.reads)
	if checkResult.Merge(readResult); checkResult.ViolationCount > 0 {
		h.t.Errorf("snapshot %s: %s", id, strings.Join(checkResult.Examples, "\n"))
	}
}
