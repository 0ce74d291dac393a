package recovery

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxSuspectCount and maxIDBytes bound the transactions in a report, which is one document of the system group.
	maxSuspectCount = 100_000
	maxIDBytes      = 8 << 20
	lookupBatchSize = 2000
	// searchTimeout bounds one search of all nodes.
	searchTimeout = 10 * time.Minute
)

var (
	searchMethod = transport.Method[searchRequest, searchResult]{Name: "recovery.search"}
	lookupMethod = transport.Method[lookupRequest, []record.Outcome]{Name: "recovery.look_up"}
)

// searchEnvironment gives a suspectSearch the local replicas and the other nodes.
type searchEnvironment interface {
	getShardCount() int
	readShard(group base.GroupID, read func(record.Scanner) error) error
	// hasReplacedEntry reports whether the local replica of group has committed an entry of another term at saved.Index.
	hasReplacedEntry(group base.GroupID, saved reform.LogPosition) bool
	decideAttempts(home base.GroupID, ids [][]byte)
	callSearch(ctx context.Context, node base.NodeID, request searchRequest) (searchResult, error)
	callLookup(ctx context.Context, node base.NodeID, request lookupRequest) ([]record.Outcome, error)
	callRedo(ctx context.Context, node base.NodeID, request redoRequest) (redoResponse, error)
	// getRedoEpoch returns that of this node's topology.PendingRedo.
	getRedoEpoch() uint64
	// wasClosedUntilRedo is that of startGate.
	wasClosedUntilRedo(group base.GroupID, epoch uint64) bool
	// executeCommand adds the time to a command of kv.EncodeRedoCommand, and replicates it.
	executeCommand(group base.GroupID, command []byte) (kv.Result, error)
}

// suspectSearch finds the transactions that a recovery may make partial.
type suspectSearch struct{ searchEnvironment }

// searchRequest asks a node for the suspects of its replicas of Shards.
type searchRequest struct {
	Plan       reform.RecoveryPlan
	Generation base.Generation
	Shards     []base.ShardID
	// Readers holds the node to read each shard on. A shard without a surviving replica is absent.
	Readers map[base.ShardID]base.NodeID
	// IsReformed is set once Plan has been carried out.
	IsReformed bool
	// Attempts, unless empty, limits the result to the recorded suspects among these attempts of each home.
	Attempts map[base.ShardID][]record.Attempt
	// NeedsTerms asks for searchResult.AttemptTerms and Watermarks.
	NeedsTerms bool `json:",omitempty"`
	// CutPositions has entries that each of these shards must have committed.
	CutPositions map[base.ShardID]reform.LogPosition `json:",omitempty"`
	// HasRedo is that of the Report.
	HasRedo bool `json:",omitempty"`
}

type searchResult struct {
	Suspects      []Suspect
	UnlistedUntil time.Time
	// AttemptTerms holds the highest term of each home's attempts.
	AttemptTerms map[base.ShardID]uint64 `json:",omitempty"`
	Watermarks   survivorWatermarks      `json:",omitempty"`
}

func (r *searchResult) addAttemptTerm(home base.ShardID, term uint64) {
	if r.AttemptTerms == nil {
		r.AttemptTerms = make(map[base.ShardID]uint64)
	}
	r.AttemptTerms[home] = max(r.AttemptTerms[home], term)
}

// lookupRequest asks for the outcomes of Suspects, which have the same MissingShard.
type lookupRequest struct {
	Plan       reform.RecoveryPlan
	Generation base.Generation
	Suspects   []Suspect
}

// addResult merges other into r, which stays sorted and within maxSuspectCount.
func (r *searchResult) addResult(other searchResult) {
	compareSuspects := func(a, b Suspect) int {
		return cmp.Or(bytes.Compare(a.ID, b.ID), a.Attempt.Compare(b.Attempt), cmp.Compare(a.CommittedShard, b.CommittedShard), cmp.Compare(a.MissingShard, b.MissingShard))
	}
	r.Suspects = append(r.Suspects, other.Suspects...)
	slices.SortFunc(r.Suspects, compareSuspects)
	r.Suspects = slices.CompactFunc(r.Suspects, func(a, b Suspect) bool { return compareSuspects(a, b) == 0 })
	idBytes := 0
	for index, suspect := range r.Suspects {
		idBytes += len(suspect.ID)
		if index == maxSuspectCount || idBytes > maxIDBytes {
			r.Suspects, other.UnlistedUntil = r.Suspects[:index], fault.Now()
			break
		}
	}
	for home, term := range other.AttemptTerms {
		r.addAttemptTerm(home, term)
	}
	if r.Watermarks == nil && len(other.Watermarks) > 0 {
		r.Watermarks = survivorWatermarks{}
	}
	maps.Copy(r.Watermarks, other.Watermarks)
	if other.UnlistedUntil.After(r.UnlistedUntil) {
		r.UnlistedUntil = other.UnlistedUntil
	}
}

// searchAllShards precedes the recovery, after which evidence expires and the lost log indexes are reused.
// It raises the terms of report above those of the lost attempts, which follow the clocks of the lost nodes.
func (s *suspectSearch) searchAllShards(ctx context.Context, report *Report, readers map[base.ShardID]base.NodeID) error {
	if len(report.Shards) == 0 {
		return nil
	}
	return s.searchShards(ctx, report, searchRequest{Shards: slices.Sorted(maps.Keys(readers)), Readers: readers, CutPositions: report.cutPositions, NeedsTerms: true})
}

// searchReformedShards completes report once its shards serve. They have then applied their whole logs,
// which adds evidence, and decide their pending transactions, which clears suspects.
func (s *suspectSearch) searchReformedShards(ctx context.Context, report *Report, readers map[base.ShardID]base.NodeID) error {
	if err := s.searchShards(ctx, report, searchRequest{Shards: report.listShardIDs(), Readers: readers, IsReformed: true}); err != nil {
		return err
	}
	return s.resolveSuspects(ctx, report, readers)
}

// searchShards adds the suspects of request.Shards to report, from which it takes Plan and Generation.
func (s *suspectSearch) searchShards(ctx context.Context, report *Report, request searchRequest) error {
	request.Plan, request.Generation, request.HasRedo = report.RecoveryPlan, report.Generation, report.HasRedo
	if !request.IsReformed {
		// No attempt is that of a re-formed shard yet, whatever its term.
		request.Plan.Shards = slices.Clone(report.Shards)
		for index := range request.Plan.Shards {
			request.Plan.Shards[index].Term = math.MaxUint64
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	shardsByNode := make(map[base.NodeID][]base.ShardID)
	for _, shard := range request.Shards {
		node := request.Readers[shard]
		shardsByNode[node] = append(shardsByNode[node], shard)
	}
	var mutex sync.Mutex
	total := searchResult{Suspects: report.Transactions, UnlistedUntil: report.UnlistedUntil}
	calls, ctx := errgroup.WithContext(ctx)
	for node, shards := range shardsByNode {
		calls.Go(func() error {
			nodeRequest := request
			nodeRequest.Shards = shards
			result, err := s.callSearch(ctx, node, nodeRequest)
			mutex.Lock()
			defer mutex.Unlock()
			total.addResult(result)
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		return fmt.Errorf("search for partial transactions: %w", err)
	}
	report.Transactions, report.UnlistedUntil = total.Suspects, total.UnlistedUntil
	report.attemptTerms, report.watermarks = total.AttemptTerms, total.Watermarks
	for index, shard := range report.Shards {
		if term := total.AttemptTerms[shard.ID]; term >= shard.Term {
			report.Shards[index].Term = term + kv.ReformedTermGap
		}
	}
	return nil
}

func (s *suspectSearch) handleSearch(ctx context.Context, request searchRequest) (total searchResult, err error) {
	if request.IsReformed && len(request.Attempts) == 0 {
		if err := s.decideInheritedAttempts(ctx, request); err != nil {
			return total, err
		}
	}
	for _, shard := range request.Shards {
		var result searchResult
		err := s.readShard(base.NewGroupID(request.Generation, shard), func(reader record.Scanner) (err error) {
			result.Suspects, result.UnlistedUntil, err = ListSuspects(reader, shard, s.getShardCount(), request.Plan)
			if err == nil {
				result.Suspects, err = dropRedoable(reader, shard, s.getShardCount(), result.Suspects)
			}
			if err == nil && request.NeedsTerms {
				err = visitAttemptTerms(reader, shard, s.getShardCount(), result.addAttemptTerm)
			}
			if err == nil && request.NeedsTerms && hasUncommittedEnd(request.Plan, shard) {
				var watermarks committedWatermarks
				watermarks, err = readWatermarks(reader, shard, s.getShardCount())
				result.Watermarks = survivorWatermarks{base.NewGroupID(request.Generation, shard): watermarks}
			}
			if err != nil || !hasLossFrom(request.Plan, time.Time{}) {
				return err
			}
			lacksEvidence, err := hasLegacyCommit(reader, base.NewGroupID(request.Generation, shard), s.getShardCount())
			if lacksEvidence {
				result.UnlistedUntil = fault.Now().UTC()
			}
			return err
		})
		if saved, isSaved := request.CutPositions[shard]; isSaved && s.hasReplacedEntry(base.NewGroupID(request.Generation, shard), saved) {
			result.UnlistedUntil = fault.Now().UTC()
		}
		if request.HasRedo && isIncomplete(request.Plan, shard) {
			// The redo has decided every intent from before the recovery.
			result.Suspects = slices.DeleteFunc(result.Suspects, func(suspect Suspect) bool { return suspect.IsPending })
		}
		if len(request.Attempts) > 0 {
			result.Suspects = slices.DeleteFunc(result.Suspects, func(suspect Suspect) bool {
				return !suspect.IsRecorded || !slices.Contains(request.Attempts[shard], suspect.Attempt)
			})
			// The evidence of these attempts is newer than the recovery.
			result.UnlistedUntil = time.Time{}
		}
		if err == nil {
			result.Suspects, _, err = s.dropCleared(ctx, lookupRequest{request.Plan, request.Generation, result.Suspects}, request.Readers,
				func(suspect Suspect, outcome record.Outcome) bool {
					return suspect.IsCleared(outcome, request.Plan, request.IsReformed)
				})
		}
		if err != nil {
			return total, err
		}
		total.addResult(result)
	}
	return total, nil
}

// resolveSuspects waits until the homes have decided the suspects of report, and removes those that
// are committed with no grant lost.
func (s *suspectSearch) resolveSuspects(ctx context.Context, report *Report, readers map[base.ShardID]base.NodeID) (err error) {
	attempts := make(map[base.ShardID][]record.Attempt)
	for stagedCount, deadline := 1, time.Now().Add(decisionTimeout); stagedCount > 0 && time.Now().Before(deadline); {
		_ = syncutil.Sleep(ctx, pollInterval)
		report.Transactions, stagedCount, err = s.dropCleared(ctx, lookupRequest{report.RecoveryPlan, report.Generation, report.Transactions}, readers,
			func(suspect Suspect, outcome record.Outcome) bool {
				if home := suspect.MissingShard; outcome == record.OutcomeCommitted && !isIncomplete(report.RecoveryPlan, home) {
					attempts[home] = append(attempts[home], suspect.Attempt)
				}
				return outcome == record.OutcomeCommitted
			})
		if err != nil {
			return err
		}
	}
	return s.searchShards(ctx, report, searchRequest{Shards: slices.Sorted(maps.Keys(attempts)), Readers: readers, IsReformed: true, Attempts: attempts})
}

// dropCleared looks up the outcomes of request.Suspects. It returns those for which isCleared is false,
// and the number of those that their home has not decided yet.
func (s *suspectSearch) dropCleared(ctx context.Context, request lookupRequest, readers map[base.ShardID]base.NodeID,
	isCleared func(Suspect, record.Outcome) bool,
) (remaining []Suspect, stagedCount int, err error) {
	suspectsByHome := make(map[base.ShardID][]Suspect)
	for _, suspect := range request.Suspects {
		if suspect.IsRecorded || readers[suspect.MissingShard] == 0 {
			remaining = append(remaining, suspect)
		} else {
			suspectsByHome[suspect.MissingShard] = append(suspectsByHome[suspect.MissingShard], suspect)
		}
	}
	for home, homeSuspects := range suspectsByHome {
		for batch := range slices.Chunk(homeSuspects, lookupBatchSize) {
			outcomes, err := s.callLookup(ctx, readers[home], lookupRequest{request.Plan, request.Generation, batch})
			if err != nil {
				return nil, 0, err
			}
			for index, outcome := range outcomes {
				if outcome == record.OutcomeStaged {
					stagedCount++
				}
				if !isCleared(batch[index], outcome) {
					remaining = append(remaining, batch[index])
				}
			}
		}
	}
	return remaining, stagedCount, nil
}

func (s *suspectSearch) handleLookup(_ context.Context, request lookupRequest) (outcomes []record.Outcome, err error) {
	if len(request.Suspects) == 0 {
		return nil, nil
	}
	err = s.readShard(base.NewGroupID(request.Generation, request.Suspects[0].MissingShard), func(reader record.Scanner) error {
		for _, suspect := range request.Suspects {
			outcome, err := ReadOutcome(reader, s.getShardCount(), request.Plan, suspect)
			if err != nil {
				return err
			}
			outcomes = append(outcomes, outcome)
		}
		return nil
	})
	return outcomes, err
}
