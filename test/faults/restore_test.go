package faults_test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// restoreAndCheck restores one of the round's snapshots in place, and kills a node during it. The
// cluster must then hold exactly the snapshot, or, if the restore failed, exactly previousState.
func (r *round) restoreAndCheck(previousState map[string]string) {
	id := r.snapshots[r.random.IntN(len(r.snapshots))].id
	expected := r.readSnapshot(id)
	restore := func() error {
		ctx, cancel := context.WithTimeout(r.t.Context(), clustertest.Timeout)
		defer cancel()
		_, err := r.cluster.RunAdmin(ctx, "restore", id, "--repository", r.cluster.Repository, "--replace")
		return err
	}
	faultedNode := r.selectNode()
	r.logf("restore of %s, killing node %d", id, faultedNode.ID())
	result := make(chan error)
	go func() { result <- restore() }()
	r.sleepUpTo(500 * time.Millisecond) // about as long as the restore takes
	faultedNode.Kill()
	r.sleepUpTo(time.Second)
	startErr := faultedNode.Start()
	err := <-result
	r.cluster.Must(startErr)
	r.waitForRecovery()
	if err != nil {
		r.logf("the restore failed: %v", err)
		r.requireState(previousState, "after the failed restore")
		r.cluster.Must(restore())
		r.waitForRecovery()
	}
	r.requireState(expected, "after the restore of "+id)
	r.totals.restoreCount++

	// The transaction ids are restored too, so resending the transfers changes nothing.
	resendCount := 0
	for sequence, operation := range r.log.All() {
		if _, isPresent := expected[r.ledger.GetJournalKey(sequence)]; isPresent && operation.Class == workload.ClassTransfer && resendCount < 100 {
			resendCount++
			if outcome, _ := r.sendTransaction(r.setupClient, r.ledger.GetTransferCommand(sequence)); outcome != history.OutcomeSucceeded {
				r.t.Errorf("P7: restored transfer %d has outcome %d when sent again", sequence, outcome)
			}
		}
	}
	r.requireState(expected, "after resending the restored transfers")
}

func (s *suite) requireState(expected map[string]string, description string) {
	s.t.Helper()
	s.requireEqualStates(s.readCluster(), expected, description+" the cluster")
}

func (s *suite) requireEqualStates(actual, expected map[string]string, description string) {
	s.t.Helper()
	var differences []string
	for _, key := range slices.Concat(slices.Collect(maps.Keys(actual)), slices.Collect(maps.Keys(expected))) {
		if actual[key] != expected[key] && len(differences) < 10 {
			differences = append(differences, fmt.Sprintf("%s is %.40q, expected %.40q", key, actual[key], expected[key]))
		}
	}
	if !maps.Equal(actual, expected) {
		s.t.Fatalf("P5: %s holds %d keys, expected %d: %q", description, len(actual), len(expected), differences)
	}
}

// deleteOlderData bounds a long run. It keeps this round's keys and the newest snapshot, on which
// the next round's snapshots may build.
func (r *round) deleteOlderData() {
	ctx := r.t.Context()
	clustertest.WaitUntil(r.t, func() error {
		_, err := r.setupClient.Pipelined(ctx, func(pipeline redis.Pipeliner) error {
			for key := range r.initialState {
				pipeline.Del(ctx, key)
			}
			return nil
		})
		return err
	})
	ids := r.listSnapshots()
	for _, id := range ids[:len(ids)-1] {
		r.cluster.MustRunAdmin("snapshot", "delete", id)
	}
	if _, err := r.cluster.VerifySnapshot(ctx, ids[len(ids)-1]); err != nil {
		r.t.Fatalf("P9: after deleting the other snapshots: %v", err)
	}
	// The restore took a snapshot of the state that it replaced.
	r.checkedIDs[ids[len(ids)-1]] = true
}

func findKeyInShard(shard base.ShardID, shardCount int) string {
	for number := 0; ; number++ {
		if key := strconv.Itoa(number); base.FindShard(base.ComputeSlot([]byte(key)), shardCount) == shard {
			return key
		}
	}
}
