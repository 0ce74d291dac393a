package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// Disks that were copied at different instants can each have another part of a transaction. A shard whose
// replicas are all copies is therefore treated like a re-formed one: it stays silent until its redo.

const (
	// markerCallTimeout bounds the delay that a silent node adds to the start of a copy.
	markerCallTimeout = time.Second
	// scheduleCallTimeout covers the calls of other nodes before this one.
	scheduleCallTimeout = 30 * time.Second
	// startingNodeTimeout is how long after its election a coordinator waits for nodes whose disks are not admitted yet.
	startingNodeTimeout = 20 * time.Second
	// replayTimeout bounds the wait for the local replicas to apply their logs, which a damaged one never does.
	replayTimeout      = 5 * time.Second
	replayPollInterval = 5 * time.Millisecond
)

var (
	markerMethod = transport.Method[struct{}, markerState]{Name: "recovery.get_copy_marker"}
	// scheduleMethod asks the coordinator for the redo of the given shards, and returns the version of a topology that has it.
	scheduleMethod = transport.Method[[]base.ShardID, uint64]{Name: "recovery.schedule_redo"}
)

// markerState describes the CopyMarker of one node.
type markerState struct {
	// LastNodeID is 0 unless the marker is set.
	LastNodeID base.NodeID
	// IsFinal is set for a copy that lacks nothing of its node. That node may have stopped before the others were copied.
	IsFinal bool
	// EvidenceMillis is the time of the newest evidence on a copy, and so precedes the instant of that copy.
	EvidenceMillis int64
	// TopologyVersion is at least that of the topology with which the marker was cleared.
	TopologyVersion uint64

	// isStarting is set by the caller for a node that has not started its replicas, and so counts like one that is down.
	isStarting bool
}

// markerStates has an entry for each node that has answered.
type markerStates map[base.NodeID]markerState

// classifyShard reports whether shard has a replica on a copy that is not final, and none on a running original, which would
// have exposed an outdated copy. A node that has joined since the copy is no original. silentNode, unless 0, may change the result.
func (states markerStates) classifyShard(current *topology.Topology, shard base.ShardID) (isCopied bool, silentNode base.NodeID) {
	nodes, lastNodeID := listReplicaNodes(current, shard), base.NodeID(0)
	for _, node := range nodes {
		lastNodeID, isCopied = max(lastNodeID, states[node].LastNodeID), isCopied || states[node].LastNodeID != 0 && !states[node].IsFinal
	}
	for _, node := range nodes {
		switch state, hasAnswered := states[node]; {
		case node > lastNodeID, state.isStarting:
		case hasAnswered && state.LastNodeID == 0:
			return false, 0
		case !hasAnswered && current.IsUp(node):
			silentNode = node
		}
	}
	return isCopied, silentNode
}

// mayHaveServed reports whether one of shards has a replica on a running node that has no marker, as after a rebuild or a move.
func (states markerStates) mayHaveServed(current *topology.Topology, shards []base.ShardID) bool {
	return slices.ContainsFunc(shards, func(shard base.ShardID) bool {
		return slices.ContainsFunc(listReplicaNodes(current, shard), func(node base.NodeID) bool { return states[node].LastNodeID == 0 && current.IsUp(node) })
	})
}

func listReplicaNodes(current *topology.Topology, shard base.ShardID) (nodes []base.NodeID) {
	for _, replica := range slices.Concat(current.GetShard(shard).Replicas, current.GetShard(shard).Departing) {
		nodes = append(nodes, replica.Node())
	}
	return nodes
}

func (s *Service) handleMarkerRequest(context.Context, struct{}) (state markerState, err error) {
	if state.LastNodeID = base.NodeID(s.CopyMarker.lastNodeID.Load()); state.LastNodeID != 0 {
		state.IsFinal, state.EvidenceMillis = s.CopyMarker.isFinal, s.getEvidenceMillis()
	}
	state.TopologyVersion = s.Member.GetTopology().Version
	return state, nil
}

func (s *Service) listLocalShards(current *topology.Topology) []base.ShardID {
	return slices.DeleteFunc(slices.Clone(current.ListNodeGroups(s.Member.GetID())), func(shard base.ShardID) bool { return shard == topology.SystemShard })
}

// readEvidenceMillis skips the replicas that it cannot read, which only makes the result earlier.
func (s *Service) readEvidenceMillis() (timeMillis int64) {
	current, deadline := s.Member.GetTopology(), time.Now().Add(replayTimeout)
	for _, shard := range s.listLocalShards(current) {
		if replica := s.Store.GetReplica(current.GetGroupID(shard)); replica != nil {
			for log, _ := s.Host.DescribeLog(replica.GetGroup()); replica.GetAppliedIndex() < log.CommitIndex && time.Now().Before(deadline); {
				time.Sleep(replayPollInterval)
			}
			startSlot, _ := base.GetSlotRange(shard, current.GetShardCount())
			_ = replica.ViewRecords(func(reader storage.Reader) error {
				return reader.ScanReverse(record.AppendKey(nil, startSlot, record.KindEvidence, nil), record.AppendKey(nil, startSlot, record.KindEvidence+1, nil), func(_, data []byte) bool {
					timeMillis = max(timeMillis, record.DecodeEvidenceMillis(data))
					return false
				})
			})
		}
	}
	return timeMillis
}

// collectMarkerStates asks the nodes of shards.
func (s *Service) collectMarkerStates(ctx context.Context, current *topology.Topology, shards []base.ShardID) markerStates {
	var nodes []base.NodeID
	for _, shard := range shards {
		nodes = append(nodes, listReplicaNodes(current, shard)...)
	}
	coordinator := s.Member.GetCoordinator()
	skipsStartingNodes := coordinator != nil && time.Since(coordinator.ElectionTime) >= startingNodeTimeout
	return queryMarkerStates(current, s.Member.GetID(), slices.Compact(slices.Sorted(slices.Values(nodes))), func(relay, node base.NodeID) (state markerState, err error) {
		ctx, cancel := context.WithTimeout(ctx, markerCallTimeout)
		defer cancel()
		if relay != 0 {
			return system.CallThrough(ctx, s.Transport, relay, node, markerMethod, struct{}{})
		}
		if state, err = markerMethod.Call(ctx, s.Transport, node, struct{}{}); skipsStartingNodes && errors.Is(err, transport.ErrNoHandler) {
			return markerState{isStarting: true}, nil
		}
		return state, err
	})
}

// queryMarkerStates calls each of nodes directly, with the relay 0. It repeats a failed call through a random node that has
// answered, because a node behind a dead link stays up, and no redo starts without its state.
func queryMarkerStates(current *topology.Topology, self base.NodeID, nodes []base.NodeID, call func(relay, node base.NodeID) (markerState, error)) markerStates {
	states := markerStates{}
	addStates := func(relay base.NodeID, nodes []base.NodeID) (silentNodes []base.NodeID) {
		results, errs := syncutil.CallConcurrently(nodes, func(node base.NodeID) (markerState, error) { return call(relay, node) })
		for index, node := range nodes {
			if errs[index] == nil {
				states[node] = results[index]
			} else if current.IsUp(node) {
				silentNodes = append(silentNodes, node)
			}
		}
		return silentNodes
	}
	silentNodes := addStates(0, nodes)
	if relays := slices.DeleteFunc(slices.Sorted(maps.Keys(states)), func(node base.NodeID) bool { return node == self || states[node].isStarting }); len(silentNodes) > 0 && len(relays) > 0 {
		addStates(relays[rand.IntN(len(relays))], silentNodes)
	}
	return states
}

// ResolveCopyMarker returns once the CopyMarker is not set, or ctx ends.
func (s *Service) ResolveCopyMarker(ctx context.Context) {
	for startTime := time.Now(); s.CopyMarker.IsSet() && ctx.Err() == nil; {
		if err := s.clearCopyMarker(ctx); err != nil {
			if time.Since(startTime) > scheduleCallTimeout && ctx.Err() == nil {
				s.Logger.Warn("the disk is a copy, and its shards do not serve until the coordinator has scheduled the check of their transactions", "error", err)
				startTime = time.Now()
			}
			_ = syncutil.Sleep(ctx, pollInterval)
		}
	}
}

func (s *Service) clearCopyMarker(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, scheduleCallTimeout)
	defer cancel()
	current := s.Member.GetTopology()
	shards := s.listLocalShards(current)
	states, version := s.collectMarkerStates(ctx, current, shards), uint64(0)
	if _, hasAnswered := states[s.Member.GetID()]; !hasAnswered && len(shards) > 0 {
		return fmt.Errorf("this node has not read its replicas within %v", markerCallTimeout)
	}
	for state := range maps.Values(states) {
		version = max(version, state.TopologyVersion)
	}
	shards = slices.DeleteFunc(shards, func(shard base.ShardID) bool {
		isCopied, silentNode := states.classifyShard(current, shard)
		return !isCopied && silentNode == 0
	})
	if len(shards) > 0 {
		if err := s.Member.CallCoordinator(ctx, func(ctx context.Context, node base.NodeID) (err error) {
			version, err = system.CallAroundDeadLink(ctx, s.Member.Node, node, scheduleMethod, shards)
			return err
		}); err != nil {
			return err
		}
	}
	for changed := s.Member.Changes(); s.Member.GetTopology().Version < version; changed = s.Member.Changes() {
		select {
		case <-changed:
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return fmt.Errorf("wait for topology version %d: %w", version, ctx.Err())
		}
	}
	if err := s.Member.SaveTopology(); err != nil {
		return err
	}
	defer s.Member.NotifyWatchers() // The node's next report lists the shards that it leads.
	return s.CopyMarker.clear()
}

// handleScheduleRequest schedules the redo of all copied shards at once, so that later callers find theirs listed.
func (s *Service) handleScheduleRequest(ctx context.Context, requested []base.ShardID) (version uint64, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	coordinator := s.Member.GetCoordinator()
	report, err := loadReport(coordinator)
	if err != nil {
		return 0, err
	}
	current := coordinator.GetTopology()
	var unlisted, copied []base.ShardID
	for shard := range current.Shards {
		if !current.IsRedoPending(current.GetGroupID(shard)) {
			unlisted = append(unlisted, shard)
		}
	}
	if !slices.ContainsFunc(requested, func(shard base.ShardID) bool { return slices.Contains(unlisted, shard) }) {
		return current.Version, coordinator.Confirm()
	}
	states, hasOriginal := s.collectMarkerStates(ctx, current, unlisted), false
	var silenceErr error
	for _, shard := range unlisted {
		if isCopied, silentNode := states.classifyShard(current, shard); silentNode != 0 {
			silenceErr = fmt.Errorf("node %d of shard %d has not said whether its disk is a copy", silentNode, shard)
		} else if isCopied {
			copied = append(copied, shard)
		}
	}
	if silenceErr != nil {
		s.delayRedo() // The caller repeats its request, which may add shards.
	}
	if len(copied) == 0 {
		return current.Version, cmp.Or(silenceErr, coordinator.Confirm())
	}
	startMillis := int64(math.MaxInt64)
	for state := range maps.Values(states) {
		if hasOriginal = hasOriginal || state.LastNodeID == 0; state.LastNodeID != 0 {
			startMillis = min(startMillis, state.EvidenceMillis)
		}
	}
	if err := s.Restores.RemoveUnknownFences(coordinator); err != nil {
		return 0, err
	}
	// The redo is scheduled at once, because a replica that is rebuilt on a node without a marker would serve until then.
	if hasOtherRunningShards := hasOriginal && len(copied) < len(unlisted); hasOtherRunningShards || states.mayHaveServed(coordinator.GetTopology(), copied) {
		s.delayRedo()
	}
	if err := s.scheduleRedo(coordinator, current, report, copied, startMillis); err != nil {
		return 0, err
	}
	scheduled := coordinator.GetTopology()
	if !scheduled.IsRedoPending(scheduled.GetGroupID(copied[0])) {
		return 0, fmt.Errorf("topology version %d lacks the redo of shard %d, and may be that of a later copy", scheduled.Version, copied[0])
	}
	return scheduled.Version, silenceErr
}

// scheduleRedo adds shards of current to the pending redo.
func (s *Service) scheduleRedo(coordinator *cluster.Coordinator, current *topology.Topology, previous Report, shards []base.ShardID, startMillis int64) error {
	if generation := coordinator.GetTopology().Generation; generation != current.Generation {
		return fmt.Errorf("a restore has replaced generation %d by %d", current.Generation, generation)
	}
	report, update, err := planRedoOfCopies(coordinator, previous, shards, startMillis)
	if err != nil {
		return err
	}
	defer s.changes.Notify()
	s.Logger.Warn("shards have started from copies of all their disks, and serve once their transactions are checked; see `stillpoint shard recover --last-report`", "shard_count", len(shards))
	return storeReport(coordinator, report, update)
}

// planRedoOfCopies returns the update that adds shards to the pending redo. The report extends previous while that is still needed.
func planRedoOfCopies(coordinator *cluster.Coordinator, previous Report, shards []base.ShardID, startMillis int64) (Report, system.Update, error) {
	current := coordinator.GetTopology()
	finished, _, err := selectFindings(coordinator, previous)
	pending, report := current.GetPendingRedo(), Report{Generation: current.Generation, Transactions: []Suspect{}, IsCounted: true, SystemTerm: getSystemTerm(current)}
	isUnfinished := isRedoUnchecked(current) || previous.isPending()
	if previous.Generation == current.Generation && (isUnfinished || current.HasPartialTransactions()) {
		report = previous
		report.addUnlistedRepair(time.UnixMilli(startMillis).Before)
	} else {
		report.EarlierCutTimes = previous.listCutTimes(current.Generation)
		report.addUnrepaired(finished, current.HasPartialTransactions(), time.UnixMilli(startMillis).Before)
	}
	if len(pending.Shards) > 0 {
		startMillis = min(startMillis, pending.StartMillis)
	}
	report.CopyStartTime, report.IsLate = fault.Now(), false
	report.IsCounted = report.IsCounted && countsLossFrom(current, startMillis)
	next := topology.PendingRedo{
		Generation: current.Generation, Epoch: max(pending.Epoch+1, uint64(report.CopyStartTime.UnixMilli())), StartMillis: startMillis, Shards: append(pending.Shards, shards...),
	}
	return report, system.Update{Puts: []system.Put{{Key: topology.PendingRedoKey, Value: next.Encode()}}}, err
}

// listUnrecorded must follow the redo. It stores the transactions that a shard has applied without their write sets, and that
// their homes lack. It skips the homes in reformed, because `shard recover` has searched for those.
func (r *redoRun) listUnrecorded(ctx context.Context, reformed []base.ShardID) error {
	report := Report{Generation: r.Generation}
	for _, shard := range r.Shards {
		if !slices.Contains(reformed, shard) {
			report.Shards = append(report.Shards, reform.ShardRecovery{ID: shard, CompleteTime: time.UnixMilli(r.StartMillis), CompleteIndex: math.MaxUint64})
		}
	}
	if err := r.searchAllShards(ctx, &report, r.leaders); err != nil || !report.NeedsRepair() {
		return err
	}
	attemptsByID := make(map[attemptID]*redoAttempt)
	for _, suspect := range report.Transactions {
		key := kv.NewAttemptKey(suspect.ID, suspect.Attempt, 0)
		attemptsByID[convertAttemptKey(key)] = &redoAttempt{loggedAttempt: loggedAttempt{Key: key, ID: suspect.ID}, home: suspect.MissingShard}
	}
	if err := r.readAllStates(ctx, slices.Collect(maps.Values(attemptsByID))); err != nil {
		return err
	}
	return r.storeFindings(redoFindings{unlistedUntil: report.UnlistedUntil, partial: slices.DeleteFunc(report.Transactions, func(suspect Suspect) bool {
		return suspect.IsPending || !isIncomplete(report.RecoveryPlan, suspect.MissingShard) || attemptsByID[newAttemptID(suspect.ID, suspect.Attempt)].isStagedWithAllVotes()
	})})
}

// isStagedWithAllVotes reports whether the home will commit a as soon as it serves.
func (a *redoAttempt) isStagedWithAllVotes() bool {
	return a.findState(a.home).Outcome == record.OutcomeStaged && !slices.ContainsFunc(a.participants, func(shard base.ShardID) bool {
		return !a.findState(shard).HasVote || !a.findState(shard).hasGrant()
	})
}
