package kv

import (
	"context"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// otherWatchTimeout is how long an EXEC waits for the owners of other watches to end them.
	otherWatchTimeout = time.Second
	// maxAwaitedWatchAge spares each EXEC that wait beside a watch that its client has forgotten.
	maxAwaitedWatchAge = 5 * time.Second
)

// ExecSender is the connection of an EXEC.
type ExecSender struct {
	User string
	// ConnectionID is unique in the cluster, and is not 0.
	ConnectionID uint64
	// HasDigests means that the cluster has base.FeatureExecDigests.
	HasDigests bool
}

// watchCutoff excludes the watches that began after an EXEC had arrived. They are not its own, and would starve it.
// The zero value excludes none.
type watchCutoff struct{ term, lastSequence uint64 }

// computeExecDigest is a stored format.
func computeExecDigest(operations []Operation) uint64 {
	var encoded []byte
	digest := fnv.New64a()
	for index := range operations {
		encoded = appendOperation(encoded[:0], &operations[index])
		_, _ = digest.Write(encoded) // never fails
	}
	return digest.Sum64()
}

// findSlot returns the slot of the keys of r.Operations.
func (r *Request) findSlot() (slot base.Slot) {
	for index, isFound := 0, false; index < len(r.Operations) && !isFound; index++ {
		r.Operations[index].VisitKeys(func(key []byte) {
			if !isFound {
				slot, isFound = base.ComputeSlot(key), true
			}
		})
	}
	return slot
}

func (r *Request) computeIdentity() *execIdentity {
	return &execIdentity{User: r.Sender.User, Digest: computeExecDigest(r.Operations), Slot: r.findSlot(), ConnectionID: r.Sender.ConnectionID}
}

// listUnwatchedKeys returns the distinct keys of r.Operations that are in none of r.Watches.
func (r *Request) listUnwatchedKeys() (keys [][]byte) {
	isExcluded := map[string]bool{}
	for _, own := range r.Watches {
		for _, key := range own.keys {
			isExcluded[string(key)] = true
		}
	}
	for index := range r.Operations {
		r.Operations[index].VisitKeys(func(key []byte) {
			if !isExcluded[string(key)] {
				keys, isExcluded[string(key)] = append(keys, key), true
			}
		})
	}
	return keys
}

// listOtherWatches returns the open watches that request may have lost, under the leader of term: those of its user in its
// slot. If it has a watch, it can only have lost one before that began, so just the keys that it does not watch count.
func (s *shard) listOtherWatches(request *Request, term uint64) []*watch {
	if s.watches.isEmpty() {
		return nil
	}
	isWatched, lastSequence := len(request.Watches) > 0, uint64(math.MaxUint64)
	if request.cutoff.term == term {
		lastSequence = request.cutoff.lastSequence
	}
	var candidates []*watch
	if isWatched {
		candidates = s.watches.listByKey(request.Sender.User, request.listUnwatchedKeys())
	} else {
		candidates = s.watches.listBySlot(userSlot{request.Sender.User, request.findSlot()})
	}
	return slices.DeleteFunc(candidates, func(other *watch) bool {
		return (other.term == term && other.sequence > lastSequence) || !other.lifetime.getState().refusesExec(other.term != term, isWatched)
	})
}

// BeginExec marks the arrival of request, which has a Sender. Unless wait is nil, Submit would probably refuse request
// for a watch in progress. Call wait first then. It blocks for up to otherWatchTimeout after BeginExec.
func (s *Service) BeginExec(request *Request) (wait func(context.Context)) {
	request.cutoff, request.hasMetInheritedWatch = watchCutoff{}, false
	local, term, err := s.getServingShard(request.Group)
	if err != nil {
		return nil
	}
	for _, own := range request.Watches {
		s.updateWatchLifetime(own.group, own.sequence, func(state *lifetimeState) { state.hasExec = true })
	}
	if !hasWrite(request.Operations) {
		return nil
	}
	others, isWatched := local.listOtherWatches(request, term), len(request.Watches) > 0
	request.cutoff = watchCutoff{term, findLastSequence(others, term)}
	// The client of such a watch still uses its connection to the former leader, so the end of the watch does not prove that request is another client's.
	request.hasMetInheritedWatch = slices.ContainsFunc(others, func(other *watch) bool { return other.term != term })
	if len(others) == 0 || request.hasMetInheritedWatch || slices.ContainsFunc(others, func(other *watch) bool { return !other.lifetime.getState().mayEndSoon() }) {
		return nil
	}
	deadline := time.Now().Add(otherWatchTimeout)
	return func(ctx context.Context) {
		ctx, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		for _, other := range others {
			other.lifetime.waitWhile(ctx, func(state lifetimeState) bool {
				return state.refusesExec(false, isWatched) && !state.isDisconnected
			})
		}
	}
}

// findLastSequence returns the highest sequence of those watches that are of term, or 0.
func findLastSequence(watches []*watch, term uint64) (sequence uint64) {
	for _, listed := range watches {
		if listed.term == term {
			sequence = max(sequence, listed.sequence)
		}
	}
	return sequence
}

// prepareResendCheck returns nil if request needs no check.
func (s *Service) prepareResendCheck(request *Request) (*resendCheck, error) {
	if request.Sender == nil || !hasWrite(request.Operations) {
		return nil, nil
	}
	// Only a serving leader has all acknowledged watches.
	local, term, err := s.getServingShard(request.Group)
	if err != nil {
		return nil, err
	}
	hasReplacedWatch, err := s.checkReplacedWatches(local, request)
	if err != nil {
		return nil, err
	}
	// A watch only moves from open to finished or to a digest, so this order of reads misses none.
	others, isWatched := local.listOtherWatches(request, term), len(request.Watches) > 0
	hasOpenWatch := hasReplacedWatch || request.hasMetInheritedWatch || len(others) > 0
	if !isWatched && !hasOpenWatch && local.watches.isEmpty() && local.execDigests.isEmpty() {
		return nil, nil
	}
	identity := request.computeIdentity()
	check := &resendCheck{digest: identity.Digest}
	if !isWatched {
		check.otherWatches = local.watches.listFinished(identity.User, identity.Digest)
	}
	// A digest or a replaced watch proves the cluster version to a leader whose topology is behind.
	if request.Sender.HasDigests || hasReplacedWatch || !local.execDigests.isEmpty() {
		check.identity, check.hasOpenWatch, check.fenceSequence = identity, hasOpenWatch, findLastSequence(others, term)
		return check, nil
	}
	for _, other := range others {
		check.otherWatches = append(check.otherWatches, other.sequence)
	}
	return check, nil
}
