package recovery

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"maps"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// shardVotes is what the leader of Group contributes to a comparison.
type shardVotes struct {
	Group base.GroupID
	Votes kv.Votes
	// IsUnchecked means that the shard awaits its start check.
	IsUnchecked bool
	// OpenMillis, unless 0, is when the shard passed that check. Votes is then of that time, because later transactions
	// raise the watermarks above those that it lacks.
	OpenMillis int64
}

// comparisonRequest asks a node whether the shards that Nodes lead lack a commit of a shard that it leads.
type comparisonRequest struct {
	Generation base.Generation
	Nodes      []base.NodeID
	Timeout    time.Duration
}

type comparison struct {
	// Leaders has the shards that were compared.
	Leaders map[base.ShardID]base.NodeID
	// HasSilentNode means that Leaders lacks the shards of a node, as behind a dead link.
	HasSilentNode bool
	// MismatchedShards has the shards of the partial transactions that involve an unchecked shard.
	MismatchedShards []base.ShardID
}

// comparisonCache lets all requests that arrive during one comparison share the next.
type comparisonCache struct {
	compare    func(context.Context, comparisonRequest) (comparison, error)
	startCount atomic.Uint64
	// mutex guards the remaining fields, which describe the last successful comparison.
	mutex   sync.Mutex
	number  uint64
	request comparisonRequest
	result  comparison
}

func (c *comparisonCache) handleRequest(ctx context.Context, request comparisonRequest) (comparison, error) {
	ctx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	earlierCount := c.startCount.Load()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(request.Nodes) == 0 {
		return comparison{}, errors.New("the request has no nodes")
	}
	if c.number > earlierCount && c.request.Generation == request.Generation && slices.Equal(c.request.Nodes, request.Nodes) {
		return c.result, nil
	}
	number := c.startCount.Add(1)
	result, err := c.compare(ctx, request)
	if err == nil {
		c.number, c.request, c.result = number, request, result
	}
	return result, err
}

func (s *Service) compareCommits(ctx context.Context, request comparisonRequest) (comparison, error) {
	states, errs := syncutil.CallConcurrently(request.Nodes, func(node base.NodeID) (startState, error) {
		ctx, cancel := context.WithTimeout(ctx, request.Timeout/4)
		defer cancel()
		return startStateMethod.Call(ctx, s.Transport, node, startStateRequest{NeedsVotes: true})
	})
	current := s.Member.GetTopology()
	if err := cmp.Or(ctx.Err(), errs[max(slices.Index(request.Nodes, s.Member.GetID()), 0)]); err != nil || current.Generation != request.Generation {
		return comparison{}, cmp.Or(err, errSuperseded)
	}
	run := newComparisonRun(&s.search, request.Generation)
	run.getRecoveryTerm = func(shard base.ShardID) uint64 { return current.GetShard(shard).RecoveryTerm }
	for index, state := range states {
		for _, votes := range state.Votes {
			if current.HasGroup(votes.Group) {
				run.addShard(request.Nodes[index], votes)
			}
		}
	}
	mismatched, err := run.findMismatches(ctx, s.Member.GetID())
	return comparison{run.leaders, cmp.Or(errs...) != nil, mismatched}, err
}

// comparisonRun compares the commits of one node's shards with the votes of the shards in leaders.
type comparisonRun struct {
	redoRun
	getRecoveryTerm func(base.ShardID) uint64
	votes           map[base.ShardID]shardVotes
	voteStates      map[base.ShardID]map[attemptID]record.VoteState
}

func newComparisonRun(search *suspectSearch, generation base.Generation) *comparisonRun {
	r := &comparisonRun{votes: make(map[base.ShardID]shardVotes), voteStates: make(map[base.ShardID]map[attemptID]record.VoteState)}
	r.suspectSearch, r.Generation, r.Epoch = search, generation, search.getRedoEpoch()
	r.leaders, r.attempts = make(map[base.ShardID]base.NodeID), make(map[attemptID]*redoAttempt)
	return r
}

func (r *comparisonRun) addShard(leader base.NodeID, votes shardVotes) {
	shard := votes.Group.Shard()
	r.leaders[shard], r.votes[shard], r.voteStates[shard] = leader, votes, make(map[attemptID]record.VoteState)
	for _, vote := range votes.Votes.Stored {
		r.voteStates[shard][convertAttemptKey(vote.Key)] = vote.State
	}
}

// findMismatches returns comparison.MismatchedShards. The votes may be outdated, so the leaders confirm each candidate.
func (r *comparisonRun) findMismatches(ctx context.Context, self base.NodeID) (mismatched []base.ShardID, err error) {
	var scans errgroup.Group
	scans.SetLimit(runtime.GOMAXPROCS(0))
	for _, shard := range slices.Sorted(maps.Keys(r.leaders)) {
		if r.leaders[shard] == self {
			scans.Go(func() error {
				return r.readShard(base.NewGroupID(r.Generation, shard), func(records record.Scanner) error { return r.addCandidates(ctx, records, shard) })
			})
		}
	}
	if err := scans.Wait(); err != nil {
		return nil, err
	}
	attempts := slices.SortedFunc(maps.Values(r.attempts), func(a, b *redoAttempt) int { return bytes.Compare(a.ID, b.ID) })
	for _, attempt := range attempts {
		if r.leaders[attempt.home] == 0 { // It counts as agreeing until its own check.
			attempt.states = []shardState{{attempt.home, &attemptState{Outcome: record.OutcomeCommitted}}}
		}
	}
	if err := r.readStates(ctx, attempts); err != nil {
		return nil, err
	}
	for _, attempt := range attempts {
		if attempt.hasLostPart() {
			mismatched = append(mismatched, attempt.home)
			for _, part := range attempt.set.Parts {
				mismatched = append(mismatched, part.Shard)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(mismatched))), nil
}

// hasLostPart reports whether one of a.participants lacks its part of a, which has committed, or is about to discard it.
func (a *redoAttempt) hasLostPart() bool {
	home := a.findState(a.home)
	isForgotten := home.Outcome != record.OutcomeCommitted && home.Outcome != record.OutcomeStaged && !home.IsRetired
	return slices.ContainsFunc(a.participants, func(shard base.ShardID) bool {
		state := a.findState(shard)
		return !state.hasGrant() || state.IsPending && isForgotten
	})
}

// addCandidates adds the commits in records, a state of shard, that involve an unchecked shard and that a participant may lack.
func (r *comparisonRun) addCandidates(ctx context.Context, records record.Scanner, shard base.ShardID) error {
	startSlot, _ := base.GetSlotRange(shard, r.getShardCount())
	granted := make(map[attemptID]*redoAttempt)
	return record.VisitAllEvidence(records, startSlot, func(evidence *record.Evidence) error {
		id := newAttemptID(evidence.ID, evidence.Attempt)
		switch {
		case evidence.IsPending:
		case evidence.Kind == record.EvidenceOfWriteSet:
			candidate, err := r.selectCandidate(shard, evidence)
			if candidate != nil {
				granted[id] = candidate
			}
			return cmp.Or(err, ctx.Err())
		case granted[id] != nil:
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if evidence.Kind == record.EvidenceOfRevocation {
				delete(r.attempts, id)
			} else {
				r.attempts[id] = granted[id]
			}
		}
		return nil
	})
}

// selectCandidate returns the attempt of a write set of shard with the participants that may lack it, or nil if there are none.
func (r *comparisonRun) selectCandidate(shard base.ShardID, evidence *record.Evidence) (*redoAttempt, error) {
	set, err := record.DecodeWriteSet(evidence.WriteSet)
	key := kv.NewAttemptKey(evidence.ID, evidence.Attempt, evidence.Coordinator)
	home := base.FindShard(key.Slot, r.getShardCount())
	isUnchecked := r.votes[home].IsUnchecked
	var participants []base.ShardID
	for index, part := range set.Parts {
		set.Parts[index].Writes = nil
		votes, hasLeader := r.votes[part.Shard]
		isUnchecked = isUnchecked || votes.IsUnchecked
		isLater := votes.OpenMillis != 0 && set.TimeMicros/1000 > votes.OpenMillis+clockMargin.Milliseconds()
		if !hasLeader || part.Shard == shard || isLater || r.getRecoveryTerm(part.Shard) != part.RecoveryTerm {
			continue
		}
		state, hasVote := r.voteStates[part.Shard][convertAttemptKey(key)]
		if hasVote && state != record.VoteCommitted || !hasVote && key.Sequence >= votes.Votes.Watermarks[key.Coordinator] {
			participants = append(participants, part.Shard)
		}
	}
	if err != nil || !isUnchecked || len(participants) == 0 {
		return nil, err
	}
	return &redoAttempt{loggedAttempt: loggedAttempt{Key: key, ID: bytes.Clone(evidence.ID)}, set: set, home: home, participants: participants}, nil
}
