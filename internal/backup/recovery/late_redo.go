package recovery

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A late redo follows a nonzero total whose cause nobody has announced, such as volume snapshots of different instants.
// Its shards may have served since the loss. It therefore leaves their running attempts to the commit protocol, and
// overwrites no key on such a shard.

// lateRedoTimeout bounds the tries of a late redo while every shard has a leader. Its shards then wait for the checksum
// round, or for the operator. The operator can also end a late redo that is older than this.
const lateRedoTimeout = 30 * time.Second

// lateRedoTimer is the deadline of a late redo in one coordinator term. No further redo follows one that has timed out,
// so an outage in which none can run must not count.
type lateRedoTimer struct {
	epoch    uint64
	deadline time.Time
}

// getDeadline starts the timer for the redo with epoch, unless it is running.
func (t *lateRedoTimer) getDeadline(epoch uint64) time.Time {
	if t.epoch != epoch || t.deadline.IsZero() {
		t.epoch, t.deadline = epoch, time.Now().Add(lateRedoTimeout)
	}
	return t.deadline
}

func (t *lateRedoTimer) reset() { *t = lateRedoTimer{} }

// lateRedoStartMillis is the topology.PendingRedo.StartMillis of a late redo, whose shards may lack writes of any age.
const lateRedoStartMillis = 1

func isLateRedo(pending topology.PendingRedo) bool { return pending.StartMillis == lateRedoStartMillis }

// scheduleLateRedo also makes the cluster unhealthy. The round after the redo records the new total. The caller holds s.mutex.
func (s *Service) scheduleLateRedo(coordinator *cluster.Coordinator, previous Report) error {
	current := coordinator.GetTopology()
	report, update, err := planRedoOfCopies(coordinator, previous, listAllShards(current), lateRedoStartMillis)
	if err != nil {
		return err
	}
	report.IsLate, report.IsCounted = true, true
	recorded, _ := getRecordedTotal(current)
	update.Puts = append(update.Puts, recordTotal(current, recorded, current.ListRefusingShards()))
	s.Logger.Error("the transaction checksum is not zero, so all shards refuse clients while they complete their transactions; see `stillpoint shard recover --last-report`")
	return storeReport(coordinator, report, update)
}

// selectLostAttempts returns the committed attempts of which a part or the record is lost, and can be redone. It
// lists the other lost ones in plan, and seals only lost ones.
func (r *redoRun) selectLostAttempts(attempts []*redoAttempt, plan *redoPlan) (selected []*redoAttempt) {
	clear(r.maxSequences)
	for _, attempt := range attempts {
		home := attempt.findState(attempt.home)
		isRecorded, isForgotten := home.Outcome == record.OutcomeCommitted, home.Outcome == 0 && !home.HasLaterAttempt
		isCommitted := isRecorded || isForgotten && plan.isCommitted(attempt, false)
		if home.IsRetired {
			isRecorded, isForgotten = true, false
		}
		isLost, blockedShard := isForgotten, base.ShardID(0)
		for _, shard := range attempt.participants {
			state := attempt.findState(shard)
			// Below the watermark, a recorded attempt may only have lost its evidence.
			isMissing := !state.hasGrant() && (isForgotten || !state.IsBelowWatermark)
			isLost = isLost || isMissing || state.HasSkippedWrites
			if isMissing && (state.IsBelowWatermark || state.WouldOverwrite) {
				blockedShard = shard
			}
		}
		if attempt.WriteSet == nil || !isCommitted || !isLost {
			continue
		}
		r.maxSequences[attempt.Key.Coordinator] = max(r.maxSequences[attempt.Key.Coordinator], attempt.Key.Sequence)
		if blockedShard != 0 {
			plan.addPartial(attempt, attempt.findWitness(blockedShard), blockedShard, isRecorded)
		} else {
			selected = append(selected, attempt)
		}
	}
	return selected
}

// wouldOverwrite reports whether the part of shard in an encoded record.WriteSet does more to a key in records than increment it.
func wouldOverwrite(records record.Getter, shard base.ShardID, writeSet []byte) (bool, error) {
	set, err := record.DecodeWriteSet(writeSet)
	part := set.FindPart(shard)
	if err != nil || part == nil || len(part.Writes) == 0 {
		return false, err
	}
	operations, err := kv.DecodeWrites(part.Writes)
	for _, operation := range operations {
		if operation.Code == kv.CodeIncrement {
			continue
		}
		if _, isFound, err := records.Get(record.AppendValueKey(nil, operation.Key)); isFound || err != nil {
			return true, err
		}
	}
	return false, err
}

// permitOverwrites clears attemptState.WouldOverwrite on a shard that has not served since the start of its node, unless
// votes shows that an earlier start check has let it serve without a round after the attempt.
func permitOverwrites(states []attemptState, attempts []loggedAttempt, votes kv.Votes) {
	for index, attempt := range attempts {
		if set, err := record.DecodeWriteSet(attempt.WriteSet); err == nil && set.TimeMicros/1000 > int64(votes.Watermarks[openTimeCoordinator])+clockMargin.Milliseconds() {
			states[index].WouldOverwrite = false
		}
	}
}

// hasCopyMarker reports whether a node is about to ask for the redo of its shards, which completes more than a late one.
func (s *Service) hasCopyMarker(ctx context.Context, current *topology.Topology) bool {
	states := s.collectMarkerStates(ctx, current, listAllShards(current))
	return slices.ContainsFunc(slices.Collect(maps.Values(states)), func(state markerState) bool { return state.LastNodeID != 0 })
}

// waitForCopyMarkers returns once no node has one, or a redo awaits its round.
func (s *Service) waitForCopyMarkers(ctx context.Context, coordinator *cluster.Coordinator) (err error) {
	for err == nil && !coordinator.GetTopology().AwaitsChecksum() && s.hasCopyMarker(ctx, coordinator.GetTopology()) {
		err = syncutil.Sleep(ctx, time.Second)
	}
	return err
}

func listAllShards(current *topology.Topology) []base.ShardID {
	return slices.Sorted(maps.Keys(maps.Collect(current.Shards)))
}
