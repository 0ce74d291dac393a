package faults_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	keepCount           = 3
	lifecycleFaultCount = 3
	sequenceWriterCount = 4
)

// nodeFaultPattern selects the faults that need no particular placement, which a restore replaces.
var nodeFaultPattern = regexp.MustCompile(`^(kill|terminate|freeze|partition|loss|wipe$|snapshot-phase)`)

// sequenceWrite sets a key that no other write uses to its own name.
type sequenceWrite struct {
	key                         string
	isAcknowledged, isAmbiguous bool
}

// sequences holds the writes of each client. A client sends a write after the previous one has ended.
type sequences [sequenceWriterCount][]sequenceWrite

// TestLifecycleAndRestoresUnderFaults runs the schedule, retention, deletions and the scrub under load
// and faults, and then a restore under load, a fault and pruning.
func TestLifecycleAndRestoresUnderFaults(t *testing.T) {
	s := startSuite(t)
	for number := 1; !t.Failed() && (number == 1 || s.getTime() < *minDuration); number++ {
		r := &round{suite: s, name: fmt.Sprintf("round%d", number), errorCount: make(map[string]int)}
		r.runSequenceWriters("initial", func() { time.Sleep(300 * time.Millisecond) })
		heldID := s.cluster.MustCreateSnapshot().ID
		s.cluster.MustRunAdmin("snapshot", "hold", heldID)
		heldState := s.readSnapshot(heldID)
		r.checkLifecycle(heldID, heldState)
		r.checkRestoreUnderLoad(heldID, heldState)
		s.cluster.MustRunAdmin("snapshot", "hold", heldID, "--release")
		s.logf("totals after round %d: %+v", number, s.totals)
	}
}

// runSequenceWriters writes during run.
func (r *round) runSequenceWriters(phase string, run func()) *sequences {
	ctx, stop := context.WithCancel(r.t.Context())
	writes := new(sequences)
	var writers sync.WaitGroup
	defer writers.Wait()
	defer stop()
	for writer := range writes {
		client := r.newClient()
		writers.Go(func() {
			defer func() { _ = client.Close() }()
			for ; ctx.Err() == nil; time.Sleep(rand.N(*operationDelay)) {
				key := fmt.Sprintf("%s:%s:%d:%d", r.name, phase, writer, len(writes[writer]))
				err := client.Set(context.Background(), key, key, 0).Err()
				writes[writer] = append(writes[writer], sequenceWrite{key, err == nil, err != nil && r.classifyError(err)})
			}
		})
	}
	run()
	return writes
}

// repeatCommands runs the admin commands in turn during run. Any of them may fail because of a fault.
func (s *suite) repeatCommands(commands [][]string, run func()) {
	ctx, stop := context.WithCancel(s.t.Context())
	var operator sync.WaitGroup
	defer operator.Wait()
	defer stop()
	operator.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			// A command is not interrupted, so that none is still running in the cluster afterwards.
			_, _ = s.cluster.RunAdmin(clustertest.NewContext(s.t), commands[index%len(commands)]...)
			time.Sleep(rand.N(time.Second))
		}
	})
	run()
}

func (s *suite) injectNodeFault() {
	selected := faults[s.random.IntN(len(faults))]
	for !nodeFaultPattern.MatchString(selected.name) {
		selected = faults[s.random.IntN(len(faults))]
	}
	s.logf("fault: %s", selected.name)
	selected.inject(s)
	s.waitForRecovery()
	s.totals.faultCount++
}

func (s *suite) listAttempts() []catalog.Attempt {
	return clustertest.DecodeJSON[[]catalog.Attempt](s.t, s.cluster.MustRunAdmin("snapshot", "history", "--json"))
}

// waitForNextSnapshot returns the id of a snapshot whose attempt starts after this call.
func (s *suite) waitForNextSnapshot() (id string) {
	previous := s.listAttempts()
	clustertest.WaitUntil(s.t, func() error {
		for _, attempt := range s.listAttempts() {
			if attempt.Number > previous[len(previous)-1].Number && attempt.State == catalog.StateComplete {
				id = attempt.ID
				return nil
			}
		}
		return errors.New("the schedule has not taken another snapshot")
	})
	return id
}

// corruptPack changes one byte of a pack that the snapshot id wrote.
func (s *suite) corruptPack(id string) {
	paths, err := filepath.Glob(filepath.Join(s.cluster.Repository, "data", id, "n*"))
	if err != nil || len(paths) == 0 {
		s.t.Fatalf("snapshot %s has the packs %v, expected at least one: %v", id, paths, err)
	}
	data, err := os.ReadFile(paths[0])
	s.cluster.Must(err)
	data[len(data)/2] ^= 1
	s.cluster.Must(os.WriteFile(paths[0], data, 0o600))
}

func (r *round) checkLifecycle(heldID string, heldState map[string]string) {
	var damagedID string
	r.cluster.MustRunAdmin("snapshot", "retention", "--keep-last", fmt.Sprint(keepCount))
	r.cluster.MustRunAdmin("snapshot", "settings", "--scrub-interval", "1s")
	r.cluster.MustRunAdmin("snapshot", "schedule", "--interval", "1s")
	writes := r.runSequenceWriters("lifecycle", func() {
		r.repeatCommands([][]string{{"snapshot", "prune", "--keep-last", "2"}, {"snapshot", "scrub"}, {"snapshot", "delete", "latest"}, {"snapshot", "delete", heldID}}, func() {
			for range lifecycleFaultCount {
				r.injectNodeFault()
			}
		})
		for _, attempt := range r.listAttempts() {
			if attempt.Cause == catalog.CauseDamaged && attempt.Number > r.parseAttemptNumber(heldID) {
				r.t.Errorf("P9: the scrub failed snapshot %s, although nothing was damaged: %s", attempt.ID, attempt.Reason)
			}
		}
		// The hold keeps retention from deleting the snapshot before a scrub has read it.
		clustertest.WaitUntil(r.t, func() error {
			damagedID = r.waitForNextSnapshot()
			_, err := r.cluster.RunAdmin(r.t.Context(), "snapshot", "hold", damagedID)
			return err
		})
		r.corruptPack(damagedID)
		r.injectNodeFault()
		clustertest.WaitUntil(r.t, func() error {
			if slices.Contains(r.listSnapshots(), damagedID) {
				return fmt.Errorf("the background scrub has not failed snapshot %s", damagedID)
			}
			return nil
		})
		r.waitForNextSnapshot()
	})
	r.cluster.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	// A change of coordinator can leave a dependent snapshot for the next pass.
	_, _ = r.cluster.RunAdmin(clustertest.NewContext(r.t), "snapshot", "scrub")
	lastID := r.cluster.MustCreateSnapshot().ID
	output, err := r.cluster.RunAdmin(clustertest.NewContext(r.t), "snapshot", "scrub", "--json")
	report := clustertest.DecodeJSON[snapshot.ScrubReport](r.t, output)
	if err == nil || !slices.Contains(report.DamagedIDs, damagedID) || len(report.FailedIDs)+len(report.DamagedPoints) > 0 {
		r.t.Fatalf("the scrub reports %+v with error %v, expected it to fail for %s and to find no new damage", report, err, damagedID)
	}
	r.cluster.MustRunAdmin("snapshot", "hold", damagedID, "--release")
	r.cluster.MustRunAdmin("snapshot", "delete", damagedID)
	var ids []string
	clustertest.WaitUntil(r.t, func() error {
		ids = r.listSnapshots()
		if len(ids) > keepCount+1 {
			return fmt.Errorf("listed snapshots = %v, expected retention to leave %s and at most %d more", ids, heldID, keepCount)
		}
		return nil
	})
	if !slices.Contains(ids, heldID) || !slices.Contains(ids, lastID) {
		r.t.Fatalf("listed snapshots = %v, expected the held %s and the newest %s", ids, heldID, lastID)
	}
	for _, id := range ids {
		r.cluster.MustVerifySnapshot(id)
		r.checkSequences("snapshot "+id, r.readSnapshot(id), heldState, writes, id == lastID)
		r.totals.snapshotCount++
	}
	r.checkSequences("the cluster", r.readCluster(), heldState, writes, true)
}

func (s *suite) parseAttemptNumber(id string) uint64 {
	_, number, err := repository.ParseID(id)
	s.cluster.Must(err)
	return number
}

// checkSequences checks that state is initialState and a prefix of each client's acknowledged
// writes, or all of them if isComplete.
func (s *suite) checkSequences(description string, state, initialState map[string]string, writes *sequences, isComplete bool) {
	s.t.Helper()
	expected := maps.Clone(initialState)
	for _, sequence := range writes {
		isRequired := isComplete
		for _, write := range slices.Backward(sequence) {
			_, isPresent := state[write.key]
			isRequired = isRequired || isPresent
			if write.isAcknowledged && isRequired || write.isAmbiguous && isPresent {
				expected[write.key] = write.key
			}
		}
	}
	s.requireEqualStates(state, expected, description)
}

// checkRestoreUnderLoad restores while clients write and a fault strikes. Each client's acknowledged
// writes must be in the safety snapshot up to some point, and in the cluster from there on.
func (r *round) checkRestoreUnderLoad(id string, restoredState map[string]string) {
	previousState := r.readCluster()
	client, err := r.cluster.NewAdminClient()
	r.cluster.Must(err)
	defer client.Close()
	runRestore := func() (restore.Operation, error) {
		ctx := clustertest.NewContext(r.t)
		request := restore.Request{RequestID: fmt.Sprint(r.getTime()), SnapshotID: id, Replace: true}
		var operation restore.Operation
		// The request id makes a repetition join the same operation.
		err := devcluster.WaitUntil(ctx, func() (err error) {
			if operation, err = restore.Start(ctx, client, request); err == nil {
				operation, err = restore.Wait(ctx, client, operation, nil)
			}
			return err
		})
		return operation, err
	}
	var operation restore.Operation
	writes := r.runSequenceWriters("restore", func() {
		r.repeatCommands([][]string{{"snapshot", "prune", "--keep-last", "1"}}, func() {
			var command sync.WaitGroup
			defer command.Wait()
			command.Go(func() { operation, err = runRestore() })
			r.sleepUpTo(500 * time.Millisecond)
			r.injectNodeFault()
		})
		if r.cluster.Must(err); operation.State == restore.StateFailed {
			// The safety snapshot of the second restore shows whether the first one changed anything.
			r.logf("the restore failed: %s", operation.Reason)
			operation, err = runRestore()
		}
		r.cluster.Must(errors.Join(err, operation.GetError()))
		r.waitForRecovery()
		time.Sleep(300 * time.Millisecond)
	})
	if operation.SafetySnapshotID == "" {
		r.t.Fatalf("restore = %+v, expected a safety snapshot", operation)
	}
	safetyState := r.readSnapshot(operation.SafetySnapshotID)
	r.checkSequences("the safety snapshot", safetyState, previousState, writes, false)
	laterCount := 0
	for writer, sequence := range writes {
		writes[writer] = slices.DeleteFunc(sequence, func(write sequenceWrite) bool { return safetyState[write.key] != "" })
		laterCount += len(writes[writer])
	}
	r.checkSequences("the restored cluster", r.readCluster(), restoredState, writes, true)
	r.logf("the safety snapshot has %d new keys, and %d writes followed", len(safetyState)-len(previousState), laterCount)
	r.totals.restoreCount++
}
