package faults_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// snapshotRecord is a COMPLETE snapshot with times that enclose its cut.
type snapshotRecord struct {
	id                        string
	requestTime, responseTime time.Duration
}

// takeSnapshots requests snapshots one after another. Some may make only one attempt, so that
// there are FAILED snapshots to check. The others must complete unless a majority was lost (P8).
func (r *round) takeSnapshots(stop context.Context) {
	for isLast := false; !isLast && !r.t.Failed(); {
		// One more snapshot follows the last fault.
		isLast = stop.Err() != nil
		var arguments []string
		if !isLast && rand.IntN(5) == 0 {
			arguments = []string{"--max-attempts", "1"}
		}
		lossCount, requestTime := r.majorityLossCount.Load(), r.getTime()
		r.lastRequestTime.Store(int64(requestTime))
		ctx, cancel := context.WithTimeout(context.Background(), clustertest.Timeout)
		snapshot, err := r.cluster.CreateSnapshot(ctx, arguments...)
		cancel()
		r.recordSnapshot(snapshot, snapshotRecord{snapshot.ID, requestTime, r.getTime()})
		if (err == nil) != (snapshot.State == "COMPLETE") {
			r.t.Errorf("P3: snapshot create reported state %q with error %v", snapshot.State, err)
		} else if err != nil && arguments == nil && lossCount%2 == 0 && lossCount == r.majorityLossCount.Load() {
			r.t.Errorf("P8: the snapshot requested at %v did not complete by %v: %v; attempts: %+v", requestTime, r.getTime(), err, snapshot.Attempts)
		}
		// A member holds at most once a second, so an earlier request would wait and miss the burst of writes.
		time.Sleep(time.Second + rand.N(100*time.Millisecond) - (r.getTime() - requestTime))
	}
}

func (r *round) recordSnapshot(snapshot devcluster.Snapshot, record snapshotRecord) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.totals.attemptCount += len(snapshot.Attempts)
	for _, attempt := range snapshot.Attempts {
		if attempt.State == "FAILED" {
			r.failedIDs[attempt.ID] = true
		}
	}
	if snapshot.State == "COMPLETE" {
		r.snapshots = append(r.snapshots, record)
	} else {
		r.totals.failedRequestCount++
	}
}

func (s *suite) listSnapshots() (ids []string) {
	output, err := s.cluster.RunOnRepository(s.t.Context(), "snapshot", "list", "--json")
	s.cluster.Must(err)
	for _, listed := range clustertest.DecodeJSON[[]devcluster.Snapshot](s.t, output) {
		ids = append(ids, listed.ID)
	}
	return ids
}

// readSnapshot returns the output of `snapshot dump`.
func (s *suite) readSnapshot(id string) map[string]string {
	output, err := s.cluster.RunOnRepository(s.t.Context(), "snapshot", "dump", id)
	if err != nil {
		s.t.Fatalf("P9: %v", err)
	}
	state := make(map[string]string)
	for line := range bytes.Lines(output) {
		var entry struct{ Key, Value string }
		s.cluster.Must(json.Unmarshal(line, &entry))
		if _, isDuplicate := state[entry.Key]; isDuplicate {
			s.t.Errorf("P5: snapshot %s holds key %q twice", id, entry.Key)
		}
		state[entry.Key] = entry.Value
	}
	return state
}

// readCluster returns the contents of an idle cluster. SCAN covers only the shards that a node
// leads throughout, so the read is repeated unless the same nodes serve before and after it.
func (s *suite) readCluster() (state map[string]string) {
	clustertest.WaitUntil(s.t, func() (err error) {
		ctx := s.t.Context()
		before, err := s.cluster.ListShards(ctx)
		if err != nil {
			return err
		}
		if state, err = s.scanLeaders(ctx, before); err != nil {
			return err
		}
		if after, err := s.cluster.ListShards(ctx); err != nil || fmt.Sprint(before) != fmt.Sprint(after) {
			return errors.Join(err, fmt.Errorf("the placement changed from %v to %v", before, after))
		}
		return nil
	})
	return state
}

func (s *suite) scanLeaders(ctx context.Context, shards []devcluster.Shard) (map[string]string, error) {
	client := s.cluster.NewClient()
	defer func() { _ = client.Close() }()
	if err := s.checkSlotMap(ctx, client, shards); err != nil {
		return nil, err
	}
	state := make(map[string]string)
	var mutex sync.Mutex
	err := client.ForEachMaster(ctx, func(ctx context.Context, leader *redis.Client) error {
		var keys []string
		iterator := leader.Scan(ctx, 0, "", 1000).Iterator()
		for iterator.Next(ctx) {
			keys = append(keys, iterator.Val())
		}
		if iterator.Err() != nil {
			return iterator.Err()
		}
		replies, err := client.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for _, key := range keys {
				pipeline.Get(ctx, key)
			}
			return nil
		})
		mutex.Lock()
		defer mutex.Unlock()
		for index, reply := range replies {
			state[keys[index]] = reply.(*redis.StringCmd).Val()
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	// The coordinator learns of a new leader with a delay, so the leaders themselves are asked again.
	return state, s.checkSlotMap(ctx, client, shards)
}

// checkSlotMap returns an error unless client knows the same leaders as the coordinator, and they serve.
func (s *suite) checkSlotMap(ctx context.Context, client *redis.ClusterClient, shards []devcluster.Shard) error {
	if _, err := s.cluster.GetStatus(ctx); err != nil {
		return err
	}
	for _, shard := range shards {
		key := findKeyInShard(shard.ID, len(shards))
		leader, err := client.MasterForKey(ctx, key)
		if err != nil {
			return err
		}
		if node := s.cluster.FindNode(shard.Leader); node == nil || node.ClientAddress != leader.Options().Addr {
			return fmt.Errorf("shard %d is led by node %d, but the slot map names %s", shard.ID, shard.Leader, leader.Options().Addr)
		}
		if err := leader.Exists(ctx, key).Err(); err != nil {
			return err
		}
	}
	return nil
}

// checkRound checks every snapshot and the final state against the history, and then all of them
// together with the clients' reads for linearizability.
func (r *round) checkRound(finalState map[string]string) {
	now := r.getTime()
	listedIDs := r.listSnapshots()
	records := slices.Clone(r.snapshots)
	for _, record := range r.snapshots {
		if !slices.Contains(listedIDs, record.id) {
			r.t.Errorf("P9: COMPLETE snapshot %s is not listed", record.id)
		}
		r.checkedIDs[record.id] = true
	}
	for _, id := range listedIDs {
		if r.failedIDs[id] {
			r.t.Errorf("P3: FAILED snapshot %s is listed", id)
		} else if !r.checkedIDs[id] {
			// The request lost its answer, or the snapshot was taken by the schedule.
			records, r.checkedIDs[id] = append(records, snapshotRecord{id, r.startTime, now}), true
		}
	}
	for id := range r.failedIDs {
		if _, err := r.cluster.VerifySnapshot(r.t.Context(), id); err == nil {
			r.t.Errorf("P3: FAILED snapshot %s can be read", id)
		}
	}
	clear(r.failedIDs)
	for index, record := range records {
		if state := r.readSnapshot(record.id); index < len(r.snapshots) || r.hasAllAccounts(state) {
			r.checkState(state, record)
		}
	}
	r.checkState(finalState, snapshotRecord{"the live cluster", now, now})
	r.checkRegisters()
	r.totals.snapshotCount += len(r.snapshots)
	r.totals.operationCount += len(r.registers)
	for _, operation := range r.log.All() {
		if operation.IsAmbiguous {
			r.totals.ambiguousCount++
		}
		if operation.Class == workload.ClassTransfer {
			r.totals.transferCount++
		}
	}
	if len(r.snapshots) == 0 || len(r.registers) == 0 {
		r.t.Errorf("%s has %d snapshots and %d register operations, expected some of each", r.name, len(r.snapshots), len(r.registers))
	}
}

// hasAllAccounts is false for a scheduled snapshot that was taken between two rounds.
func (r *round) hasAllAccounts(state map[string]string) bool {
	_, isPresent := state[r.ledger.GetAccountKey(uint32(r.ledger.AccountCount-1))]
	return isPresent
}

func (r *round) checkState(state map[string]string, record snapshotRecord) {
	var observation workload.Observation
	remaining := maps.Clone(state)
	for key, expected := range r.initialState {
		if value, isPresent := remaining[key]; !isPresent || value != expected {
			observation.CheckResult.Addf("P2: key %q of an earlier round holds %.40q, expected %.40q", key, value, expected)
		}
		delete(remaining, key)
	}
	for register := range uint32(registerCount) {
		key := r.getRegisterKey(register)
		value, isPresent := remaining[key]
		delete(remaining, key)
		r.recordRegister(history.RegisterOperation{Key: key, SendTime: record.requestTime, EndTime: record.responseTime, Observed: value, HasObserved: true})
		var sequence history.Sequence
		if _, err := fmt.Sscanf(value, "%d:%d", new(int), &sequence); err == nil && value == formatRegisterValue(register, sequence) {
			observation.Writes = append(observation.Writes, sequence)
		} else if isPresent {
			observation.CheckResult.Addf("P5: key %q holds %q, which no write stored there", key, value)
		}
	}
	for index := range bulkKeyCount {
		if key := r.getBulkKey(index); remaining[key] == bulkValue {
			delete(remaining, key)
		}
	}
	for key, value := range remaining {
		r.ledger.Observe(&observation, key, value)
	}
	snapshot := history.Snapshot{RequestTime: record.requestTime, ResponseTime: record.responseTime, Writes: observation.Writes}
	interval, instantCheckResult := history.CheckSnapshot(r.log, snapshot)
	_, readCheckResult := history.CheckReads(r.log, snapshot, interval, r.reads)
	instantCheckResult.Merge(readCheckResult)
	_, ledgerCheckResult := r.ledger.Audit(observation, func(sequence history.Sequence) bool {
		return int(sequence) < r.log.Len() && r.log.Get(sequence).Class == workload.ClassTransfer
	})
	observation.CheckResult.Merge(instantCheckResult)
	observation.CheckResult.Merge(ledgerCheckResult)
	if checkResult := observation.CheckResult; checkResult.ViolationCount > 0 {
		r.t.Errorf("%s (from %v to %v) has %d violations:\n%s", record.id, record.requestTime, record.responseTime, checkResult.ViolationCount, strings.Join(checkResult.Examples, "\n"))
	}
}

func (r *round) checkRegisters() {
	failedKeys, checkResult := history.CheckLinearizability(r.registers, time.Minute)
	if checkResult.ViolationCount == 0 {
		return
	}
	r.t.Errorf("%d keys are not linearizable:\n%s", checkResult.ViolationCount, strings.Join(checkResult.Examples, "\n"))
	var lines []string
	for _, operation := range r.registers {
		if slices.Contains(failedKeys, operation.Key) {
			lines = append(lines, fmt.Sprintf("%+v", operation))
		}
	}
	r.saveEvidence("registers.txt", lines)
}
