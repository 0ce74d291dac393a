package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The reader of a salvage copy counts an intent as committed if its home is lost, because it may have been acknowledged. It
// cannot see that another participant was never asked, since no backup has the write sets. So the writer finds those attempts.

// participantQueryTimeout bounds the wait for a participant that may have lost its majority.
const participantQueryTimeout = 5 * time.Second

// pendingAttempt is an intent, with the write set that its shard has kept.
type pendingAttempt struct {
	loggedAttempt
	set record.WriteSet
	// participantList, unless nil, is the encoded record.ParticipantList from which expandParticipantList derives set.
	participantList []byte
}

// expandParticipantList sets a.set. If a participant has been re-formed since the attempt, any that ever was counts as that one.
func (a *pendingAttempt) expandParticipantList(current *topology.Topology) error {
	list, err := record.DecodeParticipantList(a.participantList)
	if err != nil {
		return err
	}
	var recoveryTermSum uint64
	for _, shard := range list.Shards {
		recoveryTermSum += current.GetShard(shard).RecoveryTerm
	}
	a.set = record.WriteSet{TimeMicros: list.TimeMicros, Parts: make([]record.WriteSetPart, len(list.Shards))}
	for index, shard := range list.Shards {
		if a.set.Parts[index].Shard = shard; recoveryTermSum == list.RecoveryTermSum {
			a.set.Parts[index].RecoveryTerm = current.GetShard(shard).RecoveryTerm
		}
	}
	return nil
}

// listPendingAttempts reads records, a state of shard. uncheckedIDs has the intents without a write set, which are from before base.FeatureParticipantLists.
func listPendingAttempts(records record.Scanner, shard base.ShardID, shardCount int) (attempts []pendingAttempt, uncheckedIDs []TransactionID, err error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	votes, err := kv.ReadVotes(records, startSlot)
	pending := make(map[attemptID]kv.Vote)
	for _, vote := range votes.Stored {
		if vote.State == record.VotePending {
			pending[convertAttemptKey(vote.Key)] = vote
		}
	}
	if err != nil || len(pending) == 0 {
		return nil, nil, err
	}
	err = record.VisitAllEvidence(records, startSlot, func(evidence *record.Evidence) (err error) {
		vote, isPending := pending[newAttemptID(evidence.ID, evidence.Attempt)]
		attempt := pendingAttempt{loggedAttempt: loggedAttempt{Key: vote.Key, ID: vote.ID}}
		switch {
		case isPending && evidence.Kind == record.EvidenceOfWriteSet:
			attempt.set, err = record.DecodeWriteSet(bytes.Clone(kv.OmitWrites(evidence.WriteSet, 0)))
		case isPending && evidence.Kind == record.EvidenceOfParticipantList:
			attempt.participantList = bytes.Clone(evidence.WriteSet)
		default:
			return nil
		}
		attempts = append(attempts, attempt)
		delete(pending, convertAttemptKey(vote.Key))
		return err
	})
	for _, vote := range pending {
		uncheckedIDs = append(uncheckedIDs, vote.ID)
	}
	return attempts, uncheckedIDs, err
}

// findUngrantedAttempts returns those of attempts that a participant with a majority has no grant of, and has never applied.
func (s *suspectSearch) findUngrantedAttempts(ctx context.Context, current *topology.Topology, attempts []pendingAttempt) (map[attemptID]bool, error) {
	attemptsByShard := make(map[base.ShardID][]pendingAttempt)
	isAdded := make(map[attemptID]bool)
	for _, attempt := range attempts {
		if isAdded[convertAttemptKey(attempt.Key)] {
			continue // A shard reports the state of a repeated attempt only once.
		}
		isAdded[convertAttemptKey(attempt.Key)] = true
		if attempt.participantList != nil {
			if err := attempt.expandParticipantList(current); err != nil {
				return nil, err
			}
		}
		for _, part := range attempt.set.Parts {
			// A shard that was re-formed since may have lost its grant.
			if current.GetShard(part.Shard).RecoveryTerm == part.RecoveryTerm && !current.IsRedoPending(current.GetGroupID(part.Shard)) {
				attemptsByShard[part.Shard] = append(attemptsByShard[part.Shard], attempt)
			}
		}
	}
	results, _ := syncutil.CallConcurrently(slices.Sorted(maps.Keys(attemptsByShard)), func(shard base.ShardID) ([]attemptID, error) {
		return s.listUngranted(ctx, current, shard, attemptsByShard[shard]), nil
	})
	isUngranted := make(map[attemptID]bool)
	for _, id := range slices.Concat(results...) {
		isUngranted[id] = true
	}
	return isUngranted, nil
}

// listUngranted returns nothing for a shard without a leader.
func (s *suspectSearch) listUngranted(ctx context.Context, current *topology.Topology, shard base.ShardID, attempts []pendingAttempt) (ids []attemptID) {
	ctx, cancel := context.WithTimeout(ctx, participantQueryTimeout)
	defer cancel()
	request := redoRequest{Operation: operationReadStates, Epoch: s.getRedoEpoch(), Group: current.GetGroupID(shard)}
	request.NeedsEvidenceStart = current.ClusterVersion.Supports(base.FeatureEvidenceStart)
	for _, attempt := range attempts {
		request.Attempts = append(request.Attempts, attempt.loggedAttempt)
	}
	nodes := slices.DeleteFunc(listReplicaNodes(current, shard), func(node base.NodeID) bool { return !current.IsUp(node) })
	responses, errs := syncutil.CallConcurrently(nodes, func(node base.NodeID) (redoResponse, error) {
		response, err := s.callRedo(ctx, node, request)
		if err == nil {
			cancel()
		}
		return response, err
	})
	leaderIndex := slices.Index(errs, nil)
	if leaderIndex < 0 {
		return nil
	}
	response := responses[leaderIndex]
	for index, state := range response.States {
		// Below the watermark, only the evidence tells a released grant from a refusal.
		hasAllEvidence := request.NeedsEvidenceStart && response.EvidenceStartMillis < attempts[index].set.TimeMicros/1000-clockMargin.Milliseconds()
		if !state.hasGrant() && (!state.IsBelowWatermark || state.HasWriteSet || hasAllEvidence) {
			ids = append(ids, convertAttemptKey(attempts[index].Key))
		}
	}
	return ids
}

// findAbortedIntents is a restore.AbortedIntentFinder.
func (s *Service) findAbortedIntents(ctx context.Context, states map[base.GroupID]record.Scanner) (isAborted func(*record.Intent) bool, err error) {
	current := s.Member.GetTopology()
	var attempts []pendingAttempt
	for group, records := range states {
		if !current.HasGroup(group) {
			continue // The restore has ended.
		}
		pending, uncheckedIDs, err := listPendingAttempts(records, group.Shard(), current.GetShardCount())
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if attempts = append(attempts, pending...); len(uncheckedIDs) > 0 {
			s.Logger.Warn("the participants of undecided transactions are unknown, so the salvage copy counts each as committed if the shard of its id is lost",
				"shard", group.Shard(), "ids", fmt.Sprintf("%q", uncheckedIDs))
		}
	}
	isUngranted, err := s.search.findUngrantedAttempts(ctx, current, attempts)
	return func(intent *record.Intent) bool { return isUngranted[newAttemptID(intent.ID, intent.Attempt)] }, cmp.Or(err, ctx.Err())
}
