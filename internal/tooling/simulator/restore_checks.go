package simulator

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// generationHistory is what clients may expect of a generation that went live.
type generationHistory struct {
	// restoredValues is the contents of the snapshot that the generation started from.
	restoredValues map[string]record.Value
	writes         []*keyWrite
	// isRecorded is set once the restore that made the generation is in the repository's history.
	isRecorded bool
	// wasFenced is set once a restore has started to fence the generation.
	wasFenced bool
	// endTime is when replacedBy switched to the next generation. lostShards had no majority then.
	endTime    time.Duration
	replacedBy restore.Operation
	lostShards []base.ShardID
}

func (w *restoreWorkload) getRunningOperation() *restore.Operation {
	if count := len(w.operations); count > 0 && !w.operations[count-1].State.IsFinal() {
		return &w.operations[count-1]
	}
	return nil
}

// observeCommit follows the restore documents and the generation of the system group.
func (w *restoreWorkload) observeCommit(committed clusterState) {
	var stored struct {
		Operations        []restore.Operation `json:"operations"`
		Retained          *restore.Operation  `json:"retained"`
		UnavailableShards []base.ShardID      `json:"unavailable_shards"`
	}
	for _, key := range []string{"restore/state", "restore/placement"} {
		if document := committed.documents[key]; document != nil {
			w.fail(json.Unmarshal(document, &stored))
		}
	}
	if previous := w.getRunningOperation(); previous != nil && previous.State == restore.StateRollingBack {
		if next := stored.Operations[len(stored.Operations)-1]; next.ID == previous.ID && next.State != previous.State && next.State != restore.StateFailed {
			w.fail(fmt.Errorf("P5: restore %d goes from ROLLING_BACK to %s", next.ID, next.State))
		}
	}
	w.operations, w.hasRetainedShards = stored.Operations, stored.Retained != nil
	if w.hasRetainedShards && !stored.Retained.FenceTime.IsZero() {
		w.fail(fmt.Errorf("restore %d keeps its staged shards, although it did not fail during staging", stored.Retained.ID))
	}
	if len(w.operations) == 0 {
		return
	}
	operation, liveGeneration := w.operations[len(w.operations)-1], w.placement.groups[1].group.Generation()
	w.log(func() string {
		return fmt.Sprintf("restore %d of %s into generation %d is %s without shards %v: %s",
			operation.ID, operation.SnapshotID, operation.Generation, operation.State, stored.UnavailableShards, operation.Reason)
	})
	live := w.generations[liveGeneration]
	live.wasFenced = live.wasFenced || operation.State == restore.StateFencing && !operation.Request.DryRun
	if next := committed.topology; next.Generation != liveGeneration {
		source := w.readSource(operation.SnapshotID)
		if operation.State != restore.StateStarting || operation.Generation != next.Generation || next.Generation <= source.generation {
			w.fail(fmt.Errorf("P5: generation %d went live during restore %+v of generation %d", next.Generation, operation, source.generation))
		}
		live.endTime, live.replacedBy, live.lostShards = w.now, operation, stored.UnavailableShards
		w.generations[next.Generation] = &generationHistory{restoredValues: source.values, endTime: never}
	}
}

// checkRefusal checks a LOADING answer.
func (w *restoreWorkload) checkRefusal(group base.GroupID) {
	w.LoadingCount++
	if !w.generations[group.Generation()].wasFenced {
		w.fail(fmt.Errorf("%s answers LOADING, although no restore has reached FENCING", group))
	}
}

// checkAnswer checks that a replaced shard answers no request that was sent after the switch, and so
// none after an answer of the new generation. Only a lost shard, which cannot be fenced, may.
func (w *restoreWorkload) checkAnswer(group base.GroupID, sendTime time.Duration) {
	if history := w.generations[group.Generation()]; sendTime > history.endTime && !slices.Contains(history.lostShards, group.Shard()) {
		w.fail(fmt.Errorf("P5: %s was replaced at %v, and answered a request sent at %v", group, history.endTime, sendTime))
	}
}

// checkShard checks that the keys of group in values are exactly the restored ones and writes to
// that generation, and include all writes that were acknowledged before cutoff.
func (w *restoreWorkload) checkShard(description string, group base.GroupID, values map[string]record.Value, cutoff time.Duration) {
	history := w.generations[group.Generation()]
	var unexpectedKeys, missingKeys []string
	for key, value := range values {
		_, isRestored := history.restoredValues[key]
		written := w.writesByKey[key]
		if string(value.Data) != key || !isRestored && (written == nil || written.generation != group.Generation() || written.isRefused) {
			unexpectedKeys = append(unexpectedKeys, key)
		}
	}
	requireKey := func(key string) {
		if _, isPresent := values[key]; !isPresent && w.findShard(key) == group.Shard() {
			missingKeys = append(missingKeys, key)
		}
	}
	for key := range history.restoredValues {
		requireKey(key)
	}
	if len(unexpectedKeys)+len(missingKeys) > 0 {
		slices.Sort(unexpectedKeys)
		slices.Sort(missingKeys)
		w.fail(fmt.Errorf("P5: in %s, %s lacks the restored keys %v, and has the refused or discarded keys %v", description, group, missingKeys, unexpectedKeys))
	}
	for _, written := range history.writes {
		for _, key := range written.keys {
			if written.ackTime < cutoff {
				requireKey(key)
			}
		}
	}
	if len(missingKeys) > 0 {
		w.fail(fmt.Errorf("P1: in %s, %s lacks the acknowledged keys %v", description, group, missingKeys))
	}
}

// checkCut checks a state of all shards that must be consistent.
func (w *restoreWorkload) checkCut(description string, generation base.Generation, shards []records, cutoff time.Duration) {
	values := w.ledger.resolveValues(shards)
	for shard := range shards {
		w.checkShard(description, base.NewGroupID(generation, base.ShardID(shard+1)), values, cutoff)
	}
	for _, written := range w.generations[generation].writes {
		_, hasFirst := values[written.keys[0]]
		if _, hasLast := values[written.keys[len(written.keys)-1]]; hasFirst != hasLast {
			w.fail(fmt.Errorf("P7: %s has only one of the keys %v", description, written.keys))
		}
	}
}

func (w *restoreWorkload) checkSnapshot(requestTime time.Duration, shards []records) {
	generation := w.repository.checkedGeneration
	if endTime := w.generations[generation].endTime; endTime < requestTime {
		w.fail(fmt.Errorf("P2: a snapshot requested at %v has generation %d, which was replaced at %v", requestTime, generation, endTime))
	}
	w.checkCut("a snapshot", generation, shards, requestTime)
}

// checkSourceDeletion checks that the snapshot id is not the source of an operation that is staging.
func (w *restoreWorkload) checkSourceDeletion(id string) {
	if running := w.getRunningOperation(); running != nil && running.State == restore.StateStaging && w.protectedSnapshots[running.ID] == id {
		w.fail(fmt.Errorf("snapshot %s is deleted while restore %d stages it", id, running.ID))
	}
}

func (w *restoreWorkload) checkFinalState(shards []records) {
	w.checkCut("the final state", w.getGeneration(), shards, never)
	for _, generation := range slices.Sorted(maps.Keys(w.generations)) {
		if history := w.generations[generation]; history.endTime != never {
			w.checkReplacedContents(generation, history)
		}
	}
	for _, operation := range w.operations {
		isComplete := operation.State == restore.StateComplete
		wentLive := w.generations[operation.Generation] != nil && (!operation.IsResumable || !slices.ContainsFunc(w.operations, func(later restore.Operation) bool {
			return later.ID > operation.ID && later.IsResumed && later.Generation == operation.Generation && later.SnapshotID == operation.SnapshotID
		}))
		if !operation.State.IsFinal() || wentLive != (isComplete && !operation.Request.DryRun) ||
			isComplete && slices.Contains(w.cancelledIDs, operation.ID) {
			w.fail(fmt.Errorf("P5: restore %d ends as %s, but its generation went live: %t; cancelled are %v", operation.ID, operation.State, wentLive, w.cancelledIDs))
		}
		if wentLive && !w.generations[operation.Generation].isRecorded {
			w.fail(fmt.Errorf("restore %d is not in the repository's history", operation.ID))
		}
		if isComplete {
			w.RestoreCount++
		} else if !operation.FenceTime.IsZero() {
			w.UnfenceCount++
		}
	}
	w.runUntil(10*time.Second, "every fence to be removed", func() bool { return !w.hasStoredGroup(w.isFenced) })
	w.runUntil(10*time.Second, "a cancellation to discard the shards that were kept for a repetition", func() bool {
		if w.hasRetainedShards {
			w.cancelRestore()
		}
		return !w.hasRetainedShards
	})
	w.runUntil(10*time.Second, "staged and replaced shards to be erased", func() bool {
		return !w.hasStoredGroup(func(group base.GroupID, _ records) bool { return group.Generation() != w.getGeneration() })
	})
	if holds := w.getCatalog().Holds; slices.ContainsFunc(holds, func(hold catalog.Hold) bool { return hold.Reason != operatorReason }) {
		w.fail(fmt.Errorf("the holds %v remain after all restores have ended", holds))
	}
}

func (w *restoreWorkload) hasStoredGroup(isSelected func(base.GroupID, records) bool) bool {
	for _, n := range w.nodes {
		for group, stored := range n.disk.groups {
			if !n.isRetired && group != base.SystemGroup && isSelected(group, stored.current.records) {
				return true
			}
		}
	}
	return false
}

// checkReplacedContents checks that a restore discarded no acknowledged write without the consent
// and the copy that its request calls for.
func (w *restoreWorkload) checkReplacedContents(generation base.Generation, history *generationHistory) {
	operation := history.replacedBy
	description := fmt.Sprintf("the copy that restore %d made of the replaced contents", operation.ID)
	switch {
	case !operation.Request.Replace:
		w.checkCut(fmt.Sprintf("the empty cluster that restore %d assumed", operation.ID), generation, make([]records, w.shardCount), never)
	case operation.Request.SafetySnapshot == restore.SafetyNever:
	case operation.SafetySnapshotID != "":
		w.SafetySnapshotCount++
		_, shards := w.repository.readSnapshot(operation.SafetySnapshotID)
		w.checkCut(description, generation, shards, never)
	case len(history.lostShards) > 0 && operation.Request.SafetySnapshot == restore.SafetyAuto:
		w.SalvageCount++
		w.checkSalvageCopy(description, generation, w.salvageCopies[operation.Salvage.Repository])
	default:
		w.checkCut(description, generation, make([]records, w.shardCount), never)
	}
}

// checkSalvageCopy checks the shards that had a majority.
func (w *restoreWorkload) checkSalvageCopy(description string, generation base.Generation, shards []records) {
	if shards == nil {
		w.fail(fmt.Errorf("%s was not published", description))
		return
	}
	history, values := w.generations[generation], w.ledger.resolveCut(shards, true)
	for shard := base.ShardID(1); int(shard) <= w.shardCount; shard++ {
		if !slices.Contains(history.lostShards, shard) {
			w.checkShard(description, base.NewGroupID(generation, shard), values, never)
		}
	}
}
