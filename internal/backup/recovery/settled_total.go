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
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// A barrier cannot hold writes for long enough on slow links, so the total can also be computed without one. A first pass
// finds the last attempt of each home that any shard knows. Later attempts started after any loss, and each shard subtracts
// their terms, which its evidence lists. The remaining sums stop changing once no shard has a grant of an earlier attempt.
// Two equal passes show the sums of one instant, and without such grants those need no correction.
//
// Shards that refuse clients start no attempts, so their stored sums soon add up to the total. One pass that gives the
// expected total then suffices, because an attempt that some of its shards have committed and others have not would change it.

const (
	// maxIdlePassCount is the number of passes after which another total is taken for a loss, or for running transactions.
	maxIdlePassCount = 5
	// maxSumTryCount bounds the calls for one shard in one pass, between which its leader can change.
	maxSumTryCount = 10
)

// sumMethod needs base.FeatureSettledTotal.
var sumMethod = transport.Method[sumRequest, []shardSum]{Name: "recovery.read_sums"}

// sumRequest goes to the leader of Groups.
type sumRequest struct {
	Groups []base.GroupID
	// LastAttempts has the last included attempt of each home. It is nil in the first pass.
	LastAttempts map[base.ShardID]record.Attempt
	// NeedsStoredSum asks only for shardSum.Sum, as the header has it. That reads no evidence.
	NeedsStoredSum bool `json:",omitempty"`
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
			if request.NeedsStoredSum {
				sum, err = readStoredSum(records, group.Shard(), s.getShardCount())
			} else {
				sum, err = readShardSum(records, group.Shard(), s.getShardCount(), request.LastAttempts)
			}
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

func readStoredSum(records record.Scanner, shard base.ShardID, shardCount int) (shardSum, error) {
	startSlot, _ := base.GetSlotRange(shard, shardCount)
	header, err := record.ReadHeader(records, startSlot)
	return shardSum{Sum: header.TransactionSum}, err
}

// waitForIdleTotal reports whether one of maxIdlePassCount results of readSums, which are the stored sums, adds up to expected.
func waitForIdleTotal(ctx context.Context, expected record.Checksum, readSums func() ([]shardSum, error)) bool {
	for range maxIdlePassCount {
		sums, err := readSums()
		var total record.Checksum
		for _, sum := range sums {
			total += sum.Sum
		}
		if err != nil || total == expected || syncutil.Sleep(ctx, pollInterval) != nil {
			return err == nil && total == expected
		}
	}
	return false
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
	if s.isRoundAwaited.Load() {
		ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
		defer cancel()
		recorded, _ := getRecordedTotal(s.Member.GetTopology())
		if waitForIdleTotal(ctx, recorded, func() ([]shardSum, error) { return s.readAllSums(ctx, generation, sumRequest{NeedsStoredSum: true}) }) {
			return recorded, nil
		}
	}
	ctx, cancel := context.WithTimeout(ctx, checksumTimeout)
	defer cancel()
	return computeSettledTotal(ctx, func(lastAttempts map[base.ShardID]record.Attempt) ([]shardSum, error) {
		return s.readAllSums(ctx, generation, sumRequest{LastAttempts: lastAttempts})
	})
}

// readAllSums sends request for all shards of generation, and returns their sums in the order of their ids.
func (s *Service) readAllSums(ctx context.Context, generation base.Generation, request sumRequest) ([]shardSum, error) {
	sums, isRead := make([]shardSum, s.getShardCount()), make(map[base.ShardID]bool)
	for tryCount := 1; ctx.Err() == nil; tryCount++ {
		coordinator := s.Member.GetCoordinator()
		if coordinator == nil {
			return nil, errSuperseded
		}
		leaders, groupsByNode := listLeaders(coordinator), make(map[base.NodeID][]base.GroupID)
		if coordinator.GetTopology().Generation != generation || len(leaders) != len(sums) {
			return nil, errSuperseded
		}
		for _, shard := range slices.Sorted(maps.Keys(leaders)) {
			if !isRead[shard] {
				groupsByNode[leaders[shard]] = append(groupsByNode[leaders[shard]], base.NewGroupID(generation, shard))
			}
		}
		nodes := slices.Sorted(maps.Keys(groupsByNode))
		responses, errs := syncutil.CallConcurrently(nodes, func(node base.NodeID) ([]shardSum, error) {
			if node == 0 {
				return nil, fmt.Errorf("shard %d has no leader", groupsByNode[node][0].Shard())
			}
			return system.CallAroundDeadLink(ctx, s.Member.Node, node, sumMethod, sumRequest{groupsByNode[node], request.LastAttempts, request.NeedsStoredSum})
		})
		for nodeIndex, node := range nodes {
			if errs[nodeIndex] == nil {
				for index, group := range groupsByNode[node] {
					sums[group.Shard()-1], isRead[group.Shard()] = responses[nodeIndex][index], true
				}
			}
		}
		if err := cmp.Or(errs...); err == nil || tryCount == maxSumTryCount || syncutil.Sleep(ctx, pollInterval) != nil {
			return sums, err
		}
	}
	return nil, ctx.Err()
}
