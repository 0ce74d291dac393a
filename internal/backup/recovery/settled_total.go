package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A barrier cannot hold writes for long enough on slow links, so the total can also be computed without one. A first pass
// finds the last attempt of each home that any shard knows. Later attempts started after any loss, and each shard subtracts
// their terms, which its evidence lists. The remaining sums stop changing once no shard has a grant of an earlier attempt.
// Two equal passes show the sums of one instant, and without such grants those need no correction.

// sumMethod needs base.FeatureSettledTotal.
var sumMethod = transport.Method[sumRequest, []shardSum]{Name: "recovery.read_sums"}

// sumRequest goes to the leader of Groups.
type sumRequest struct {
	Groups []base.GroupID
	// LastAttempts has the last included attempt of each home. It is nil in the first pass.
	LastAttempts map[base.ShardID]record.Attempt
}

// shardSum describes one of sumRequest.Groups.
type shardSum struct {
	// Sum and HasGrant cover the included attempts.
	Sum      record.Checksum
	HasGrant bool
	// EvidenceStart is record.Header.EvidenceStartSequence, and EvidenceEnd exceeds the sequence of all evidence of a commit.
	EvidenceStart, EvidenceEnd uint64
	// LastAttempts is set in the first pass.
	LastAttempts map[base.ShardID]record.Attempt
}

func (s *Service) handleSumRequest(_ context.Context, request sumRequest) ([]shardSum, error) {
	if err := fault.Inject("recovery.read_sums"); err != nil {
		return nil, err
	}
	sums, errs := syncutil.CallConcurrently(request.Groups, func(group base.GroupID) (sum shardSum, err error) {
		if s.CopyMarker.IsRedoPending(group) {
			return sum, kv.ErrRedoPending
		}
		// An empty command confirms the leadership, and applies the whole log.
		if _, err := s.executeCommand(group, kv.EncodeRedoCommand(nil)); err != nil {
			return sum, err
		}
		replica := s.Store.GetReplica(group)
		if replica == nil {
			return sum, errSuperseded
		}
		evidenceEnd := (replica.GetAppliedIndex() + 1) << record.SequenceShift
		err = s.readShard(group, func(records record.Scanner) (err error) {
			sum, err = readShardSum(records, group.Shard(), s.getShardCount(), request.LastAttempts)
			return err
		})
		sum.EvidenceEnd = evidenceEnd
		return sum, err
	})
	return sums, cmp.Or(errs...)
}

// readShardSum reads records, a state of shard. It does not set shardSum.EvidenceEnd.
func readShardSum(records record.Scanner, shard base.ShardID, shardCount int, lastAttempts map[base.ShardID]record.Attempt) (shardSum, error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	sum := shardSum{Sum: header.TransactionSum, EvidenceStart: header.EvidenceStartSequence}
	if lastAttempts == nil {
		sum.LastAttempts = map[base.ShardID]record.Attempt{shard: header.LastCommit}
	}
	isIncluded := func(id []byte, attempt record.Attempt) bool {
		home := base.FindShard(base.ComputeSlot(id), shardCount)
		if lastAttempts == nil {
			raiseLastAttempt(sum.LastAttempts, home, attempt)
		}
		return lastAttempts == nil || attempt.Compare(lastAttempts[home]) <= 0
	}
	votesErr := record.VisitVotes(records, startSlot, func(vote record.Intent) {
		sum.HasGrant = isIncluded(vote.ID, vote.Attempt) && vote.State.IsGrant() || sum.HasGrant
	})
	evidenceErr := record.VisitEvidence(records, startSlot, func(evidence *record.Evidence) error {
		switch homeSlot := base.ComputeSlot(evidence.ID); {
		case isIncluded(evidence.ID, evidence.Attempt):
		case evidence.Kind == record.EvidenceOfParticipant:
			sum.Sum -= record.ComputeTerm(homeSlot, evidence.Attempt, startSlot)
		case evidence.Kind == record.EvidenceOfHome:
			sum.Sum += record.SumTerms(homeSlot, evidence.Attempt, evidence.Participants)
		}
		return nil
	})
	return sum, cmp.Or(err, votesErr, evidenceErr)
}

func raiseLastAttempt(lastAttempts map[base.ShardID]record.Attempt, home base.ShardID, attempt record.Attempt) {
	if attempt.Compare(lastAttempts[home]) > 0 {
		lastAttempts[home] = attempt
	}
}

// computeSettledTotal returns the total at an instant after the call, and holds no write. readSums returns those of all
// shards, always in the same order.
func computeSettledTotal(ctx context.Context, readSums func(lastAttempts map[base.ShardID]record.Attempt) ([]shardSum, error)) (total record.Checksum, err error) {
	first, err := readSums(nil)
	lastAttempts := make(map[base.ShardID]record.Attempt)
	for _, sum := range first {
		for home, attempt := range sum.LastAttempts {
			raiseLastAttempt(lastAttempts, home, attempt)
		}
	}
	for previous := []shardSum(nil); err == nil; {
		var sums []shardSum
		if sums, err = readSums(lastAttempts); err != nil {
			break
		}
		total = 0
		for index, sum := range sums {
			if total += sum.Sum; sum.EvidenceStart > first[index].EvidenceEnd {
				return 0, errors.New("a shard has retired the evidence of the transactions since the first pass")
			}
		}
		if slices.EqualFunc(previous, sums, func(a, b shardSum) bool { return a.Sum == b.Sum && !a.HasGrant && !b.HasGrant }) {
			return total, nil
		}
		previous, err = sums, syncutil.Sleep(ctx, pollInterval)
	}
	return 0, fmt.Errorf("wait until the shards have decided their earlier transactions: %w", err)
}

// computeTotalWithoutBarrier is computeSettledTotal for the shards of generation.
func (s *Service) computeTotalWithoutBarrier(ctx context.Context, generation base.Generation) (record.Checksum, error) {
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	coordinator := s.Member.GetCoordinator()
	if coordinator == nil || coordinator.GetTopology().Generation != generation {
		return 0, errSuperseded
	}
	leaders, groupsByNode := listLeaders(coordinator), make(map[base.NodeID][]base.GroupID)
	for _, shard := range slices.Sorted(maps.Keys(leaders)) {
		if leaders[shard] == 0 {
			return 0, fmt.Errorf("shard %d has no leader", shard)
		}
		groupsByNode[leaders[shard]] = append(groupsByNode[leaders[shard]], base.NewGroupID(generation, shard))
	}
	return computeSettledTotal(ctx, func(lastAttempts map[base.ShardID]record.Attempt) ([]shardSum, error) {
		sums, errs := syncutil.CallConcurrently(slices.Sorted(maps.Keys(groupsByNode)), func(node base.NodeID) ([]shardSum, error) {
			return sumMethod.Call(ctx, s.Transport, node, sumRequest{groupsByNode[node], lastAttempts})
		})
		return slices.Concat(sums...), cmp.Or(errs...)
	})
}
