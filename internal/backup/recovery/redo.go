package recovery

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// maxRedoCallCount bounds the concurrent calls of a redo, and so the memory of their messages.
const maxRedoCallCount = 32

// maxLeaderCallCount of them may go to one node.
const maxLeaderCallCount = 8

// maxRedoneCopyCount is the number of lost parts beyond which each shard gets only its own writes of a large write set.
const maxRedoneCopyCount = 3

// redoRun is one try to complete the transactions of re-formed shards. It derives everything from the
// shards' states, and its steps are idempotent, so another run can follow after any failure.
type redoRun struct {
	*suspectSearch
	topology.PendingRedo
	// leaders has an entry for every shard.
	leaders map[base.ShardID]base.NodeID
	// hasAllEvidence is that of redoPlan.
	hasAllEvidence bool
	// hasLinearHistory is the result of findLinearHistories.
	hasLinearHistory map[base.ShardID]bool
	// isLate is the result of isLateRedo.
	isLate bool
	// listed has the suspects of the report.
	listed []Suspect
	// watermarks loses the entries that findAttempts cannot use.
	watermarks survivorWatermarks
	// freeBytes is the memory that is left for attempts.
	freeBytes int
	// storeFindings must make its argument durable, because a later run cannot derive it again.
	storeFindings func(redoFindings) error

	// omitsLargeWrites is set once only reservedBytes are left.
	omitsLargeWrites atomic.Bool

	// mutex guards the remaining fields, and freeBytes.
	mutex       sync.Mutex
	attempts    map[attemptID]*redoAttempt
	isTruncated bool
	// reservedBytes is the part of freeBytes that no large write set may use, so that its attempt is still listed.
	reservedBytes int
	// maxSequences has the highest sequence of each coordinator among the commits found.
	maxSequences map[base.NodeID]uint64
}

func (r *redoRun) completeTransactions(ctx context.Context) error {
	if err := r.findAttempts(ctx); err != nil {
		return err
	}
	for _, suspect := range r.listed {
		// The key lacks its coordinator, which matters only to a shard that has a vote, or to the redo of a write set.
		if suspect.IsPending && !slices.Contains(r.Shards, suspect.MissingShard) {
			r.getOrAddAttempt(loggedAttempt{Key: kv.NewAttemptKey(suspect.ID, suspect.Attempt, 0), ID: suspect.ID})
		}
	}
	plan, err := r.planRedo(ctx)
	if err != nil {
		return err
	}
	hasFindings, err := r.executeSteps(ctx, plan.steps)
	if err == nil && hasFindings {
		_, err = r.planRedo(ctx) // This stores them.
	}
	if err = cmp.Or(err, fault.Inject("recovery.redone")); err != nil {
		return err
	}
	for _, coordinator := range slices.Sorted(maps.Keys(r.maxSequences)) {
		for _, shard := range r.Shards {
			plan.releases[shard] = append(plan.releases[shard], kv.RedoStep{Kind: kv.RedoSeal, Key: kv.AttemptKey{Coordinator: coordinator, Sequence: r.maxSequences[coordinator]}})
		}
	}
	_, err = r.executeSteps(ctx, plan.releases)
	return err
}

// visitShards calls visit for each of shards, concurrently. The leaders share maxRedoCallCount, and the concurrent
// commands of one leader share its syncs.
func (r *redoRun) visitShards(ctx context.Context, shards []base.ShardID, visit func(context.Context, base.ShardID) error) error {
	shardsByNode := make(map[base.NodeID][]base.ShardID)
	for _, shard := range shards {
		shardsByNode[r.leaders[shard]] = append(shardsByNode[r.leaders[shard]], shard)
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxRedoCallCount)
	for _, nodeShards := range shardsByNode {
		callCount := min(max(1, maxRedoCallCount/len(shardsByNode)), maxLeaderCallCount)
		for part := range slices.Chunk(nodeShards, (len(nodeShards)+callCount-1)/callCount) {
			calls.Go(func() error {
				for _, shard := range part {
					if err := visit(ctx, shard); err != nil {
						return fmt.Errorf("complete the partial transactions: shard %d: %w", shard, err)
					}
				}
				return nil
			})
		}
	}
	return calls.Wait()
}

func (r *redoRun) callLeader(ctx context.Context, shard base.ShardID, request redoRequest) (redoResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	request.Epoch, request.Group = r.Epoch, base.NewGroupID(r.Generation, shard)
	return r.callRedo(ctx, r.leaders[shard], request)
}

// findAttempts collects the intents of r.Shards, and the commits that they may lack.
func (r *redoRun) findAttempts(ctx context.Context) error {
	r.attempts, r.maxSequences = make(map[attemptID]*redoAttempt), make(map[base.NodeID]uint64)
	r.reservedBytes = r.freeBytes / 3
	filter := attemptFilter{make(map[base.ShardID]map[base.NodeID]uint64), r.StartMillis, make(map[base.ShardID]base.NodeID)}
	if err := r.visitShards(ctx, r.Shards, func(ctx context.Context, shard base.ShardID) error {
		response, err := r.callLeader(ctx, shard, redoRequest{Operation: operationReadVotes})
		if err == nil {
			err = r.restoreEvidence(ctx, shard, response.Votes.Stored)
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		minSequences, group := response.Votes.Watermarks, base.NewGroupID(r.Generation, shard)
		if committed, isKnown := r.watermarks[group]; isKnown && committed.EvidenceStartSequence == response.EvidenceStartSequence {
			for coordinator, sequence := range minSequences {
				minSequences[coordinator] = min(sequence, committed.Sequences[coordinator])
			}
		} else if err == nil {
			delete(r.watermarks, group) // The shard may have retired the evidence of attempts above them.
		}
		for _, vote := range response.Votes.Stored {
			minSequences[vote.Key.Coordinator] = min(minSequences[vote.Key.Coordinator], vote.Key.Sequence)
			if vote.State == record.VotePending {
				attempt := r.getOrAddAttempt(loggedAttempt{Key: vote.Key, ID: vote.ID})
				attempt.participants = append(attempt.participants, shard)
			}
		}
		filter.MinSequences[shard], filter.Leaders[shard] = minSequences, r.leaders[shard]
		return err
	}); err != nil {
		return err
	}
	return r.visitShards(ctx, slices.Sorted(maps.Keys(r.leaders)), func(ctx context.Context, shard base.ShardID) error {
		var previous redoResponse
		for {
			page, err := r.callLeader(ctx, shard, redoRequest{Operation: operationFindCommits, Filter: &filter, Offset: previous.NextOffset, OmitsLargeWrites: r.omitsLargeWrites.Load()})
			if err == nil && previous.NextOffset != 0 && page.EvidenceStartSequence != previous.EvidenceStartSequence {
				return fmt.Errorf("the evidence before sequence %d was retired during the search", page.EvidenceStartSequence)
			}
			if err = cmp.Or(err, r.addCommits(page.Attempts)); err != nil || page.NextOffset == 0 {
				return err
			}
			previous = page
		}
	})
}

// restoreEvidence keeps the applied votes of shard known after their release, for the recovery of their homes.
func (r *redoRun) restoreEvidence(ctx context.Context, shard base.ShardID, votes []kv.Vote) error {
	var steps []kv.RedoStep
	for _, vote := range votes {
		if vote.State == record.VoteCommitted {
			steps = append(steps, kv.RedoStep{Kind: kv.RedoCommit, Key: vote.Key, ID: vote.ID})
		}
	}
	_, err := r.executeSteps(ctx, map[base.ShardID][]kv.RedoStep{shard: steps})
	return err
}

func (r *redoRun) getOrAddAttempt(logged loggedAttempt) *redoAttempt {
	id := convertAttemptKey(logged.Key)
	if r.attempts[id] == nil {
		r.attempts[id] = &redoAttempt{loggedAttempt: logged, home: base.FindShard(logged.Key.Slot, r.getShardCount())}
		r.freeBytes -= logged.measureBytes()
	}
	return r.attempts[id]
}

func (r *redoRun) addCommits(commits []loggedAttempt) (err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, logged := range commits {
		r.maxSequences[logged.Key.Coordinator] = max(r.maxSequences[logged.Key.Coordinator], logged.Key.Sequence)
		if r.freeBytes <= 0 && r.attempts[convertAttemptKey(logged.Key)] == nil {
			r.isTruncated = true
			continue
		}
		if r.freeBytes-logged.measureBytes() < r.reservedBytes {
			r.omitsLargeWrites.Store(true)
			logged.omitLargeWrites()
		}
		attempt := r.getOrAddAttempt(logged)
		if attempt.set.Parts != nil && len(logged.WriteSet) <= len(attempt.WriteSet) {
			continue // A shard that is short of disk space omits the writes.
		}
		if attempt.set, err = record.DecodeWriteSet(logged.WriteSet); err != nil {
			return err
		}
		r.freeBytes -= len(logged.WriteSet) - len(attempt.WriteSet)
		attempt.WriteSet, attempt.participants = logged.WriteSet, attempt.participants[:0]
		for _, part := range attempt.set.Parts {
			attempt.participants = append(attempt.participants, part.Shard)
		}
	}
	return nil
}

// planRedo reads the states of r.attempts, and stores the findings of the plan that it returns.
func (r *redoRun) planRedo(ctx context.Context) (plan redoPlan, err error) {
	var attempts []*redoAttempt
	for _, found := range r.attempts {
		*found = redoAttempt{loggedAttempt: found.loggedAttempt, set: found.set, home: found.home, participants: found.participants}
		attempts = append(attempts, found)
	}
	slices.SortFunc(attempts, func(a, b *redoAttempt) int {
		return cmp.Or(cmp.Compare(a.home, b.home), cmp.Compare(a.Key.Term, b.Key.Term), cmp.Compare(a.Key.Sequence, b.Key.Sequence))
	})
	if err := r.readAllStates(ctx, attempts); err != nil {
		return plan, err
	}
	plan = redoPlan{generation: r.Generation, shardCount: r.getShardCount(), isPending: make(map[base.ShardID]bool), hasAllEvidence: r.hasAllEvidence, watermarks: r.watermarks}
	plan.isTruncated, plan.hasLinearHistory = r.isTruncated, r.hasLinearHistory
	for _, shard := range r.Shards {
		plan.isPending[shard] = true
	}
	if r.isLate {
		attempts = r.selectLostAttempts(attempts, &plan)
	}
	if err := plan.addAttempts(attempts); err != nil {
		return plan, err
	}
	return plan, r.storeFindings(plan.redoFindings)
}

// readAllStates is readStates, also for the participants that only the home lists.
func (r *redoRun) readAllStates(ctx context.Context, attempts []*redoAttempt) error {
	if err := r.readStates(ctx, attempts); err != nil {
		return err
	}
	for _, attempt := range attempts {
		for _, participant := range attempt.findState(attempt.home).Participants {
			if shard := base.FindShard(participant.Slot, r.getShardCount()); !slices.Contains(attempt.participants, shard) {
				attempt.participants = append(attempt.participants, shard)
			}
		}
	}
	return r.readStates(ctx, attempts)
}

// readStates adds the missing states of the home and the participants to each of attempts.
func (r *redoRun) readStates(ctx context.Context, attempts []*redoAttempt) error {
	attemptsByShard := make(map[base.ShardID][]*redoAttempt)
	for _, attempt := range attempts {
		for _, shard := range append(slices.Clip(attempt.participants), attempt.home) {
			if attempt.findState(shard) == nil {
				attempt.states, attemptsByShard[shard] = append(attempt.states, shardState{shard, new(attemptState)}), append(attemptsByShard[shard], attempt)
			}
		}
	}
	describeAttempt := func(attempt *redoAttempt) loggedAttempt {
		if r.isLate {
			return attempt.loggedAttempt
		}
		return loggedAttempt{Key: attempt.Key, ID: attempt.ID}
	}
	return r.visitShards(ctx, slices.Sorted(maps.Keys(attemptsByShard)), func(ctx context.Context, shard base.ShardID) error {
		for _, page := range splitIntoPages(attemptsByShard[shard], func(attempt *redoAttempt) int { return len(attempt.ID) + len(describeAttempt(attempt).WriteSet) }) {
			request := redoRequest{Operation: operationReadStates}
			for _, attempt := range page {
				request.Attempts = append(request.Attempts, describeAttempt(attempt))
			}
			response, err := r.callLeader(ctx, shard, request)
			if err != nil {
				return err
			}
			for index, state := range response.States {
				*page[index].findState(shard) = state
			}
		}
		return nil
	})
}

func (r *redoRun) executeSteps(ctx context.Context, steps map[base.ShardID][]kv.RedoStep) (hasFindings bool, err error) {
	err = r.visitShards(ctx, slices.Sorted(maps.Keys(steps)), func(ctx context.Context, shard base.ShardID) error {
		for _, page := range splitIntoPages(steps[shard], func(step kv.RedoStep) int { return len(step.ID) + len(step.WriteSet) }) {
			page = slices.Clone(page)
			for index, step := range page {
				if step.Kind == kv.RedoWrite && len(step.WriteSet) > attemptOverheadBytes && len(r.attempts[convertAttemptKey(step.Key)].missingShards) > maxRedoneCopyCount {
					page[index].WriteSet = kv.OmitWrites(step.WriteSet, shard)
				}
			}
			response, err := r.callLeader(ctx, shard, redoRequest{Operation: operationExecute, Steps: page})
			if err != nil {
				return err
			}
			r.mutex.Lock()
			hasFindings = hasFindings || response.HasFindings
			r.mutex.Unlock()
		}
		return nil
	})
	return hasFindings, err
}

// splitIntoPages ends each page at maxPageBytes, and counts elementOverheadBytes for each element.
func splitIntoPages[T any](elements []T, measureBytes func(T) int) (pages [][]T) {
	start, byteCount := 0, 0
	for index, element := range elements {
		if byteCount += elementOverheadBytes + measureBytes(element); byteCount >= maxPageBytes || index == len(elements)-1 {
			pages, start, byteCount = append(pages, elements[start:index+1]), index+1, 0
		}
	}
	return pages
}
