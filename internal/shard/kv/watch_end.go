package kv

import (
	"context"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// The delay after a refused or undecided WatchEnd doubles from minWatchEndDelay to maxWatchEndDelay.
const minWatchEndDelay, maxWatchEndDelay = 50 * time.Millisecond, 30 * time.Second

// WatchEnd ends a watch outside its EXEC. It is idempotent. Peers exchange it.
type WatchEnd struct {
	Group    base.GroupID `json:"group"`
	Sequence uint64       `json:"sequence"`
	// FailedExec, unless nil, is the EXEC of the watch, which was refused or is undecided. It needs base.FeatureExecDigests.
	FailedExec *execIdentity `json:"failed_exec,omitempty"`
}

func (e WatchEnd) encodeCommand() []byte {
	if e.FailedExec == nil {
		return encodeNumberCommand(commandUnwatch, e.Sequence)
	}
	return e.FailedExec.appendTo(encodeNumberCommand(commandFailWatch, e.Sequence))
}

// failWatch replaces the watch with sequence by the digest of identity. If that EXEC is logged later, it fails for lack of the watch.
func (m *Machine) failWatch(sequence uint64, identity *execIdentity) {
	if m.watches.bySequence[sequence] != nil {
		m.execDigests.addDigest(identity, record.ExecDigest{IsWatched: true})
		m.watches.release(sequence)
	}
}

// Unwatch releases watches without waiting.
func (s *Service) Unwatch(watches []Watch) {
	for _, released := range watches {
		if !s.isWatchReplaced(released) {
			s.releaseWatch(released.group, released.sequence)
		}
	}
}

func (s *Service) releaseWatch(group base.GroupID, sequence uint64) {
	s.updateWatchLifetime(group, sequence, markEnded)
	s.deliverWatchEnd(WatchEnd{Group: group, Sequence: sequence}, time.Now(), minWatchEndDelay)
}

// EndExec ends those watches of request that the log has not ended, without waiting. It must follow the
// completion or refusal of each EXEC whose Sender has HasDigests.
func (s *Service) EndExec(request *Request) {
	remaining := slices.DeleteFunc(slices.Clone(request.Watches), func(own Watch) bool {
		local := s.getShard(own.group)
		return local != nil && local.watches.find(own.sequence) == nil || s.isWatchReplaced(own) || s.mayHaveExecElsewhere(own, request)
	})
	if len(remaining) == 0 || !hasWrite(request.Operations) {
		s.Unwatch(remaining)
		return
	}
	identity := request.computeIdentity()
	for _, own := range remaining {
		s.deliverWatchEnd(WatchEnd{Group: own.group, Sequence: own.sequence, FailedExec: identity}, time.Now(), minWatchEndDelay)
	}
}

// mayHaveExecElsewhere reports whether request may be a later transaction than that of own, whose EXEC has followed a
// redirect to the new leader and may still be under way. That leader then keeps the watch for its retention.
func (s *Service) mayHaveExecElsewhere(own Watch, request *Request) bool {
	if !own.hasOwner || len(request.Operations) == 0 {
		return false
	}
	// A former leader accepts no WATCH, so the watches of one shard and term are of one transaction.
	slot := request.findSlot()
	if slices.ContainsFunc(request.Watches, func(other Watch) bool {
		return other.group == own.group && other.term == own.term && base.ComputeSlot(other.keys[0]) == slot
	}) {
		return false
	}
	_, term, err := s.getServingShard(own.group)
	return err != nil || term != own.term
}

// deliverWatchEnd logs end through this node or the current leader, without waiting. After a failure it tries
// again after retryDelay, until watchRetention has passed since startTime.
func (s *Service) deliverWatchEnd(end WatchEnd, startTime time.Time, retryDelay time.Duration) {
	retryOnError := func(_ Result, err error) {
		if err == nil || time.Since(startTime) > watchRetention {
			return
		}
		time.AfterFunc(retryDelay, func() {
			if s.lifetime.Err() == nil {
				s.deliverWatchEnd(end, startTime, min(2*retryDelay, maxWatchEndDelay))
			}
		})
	}
	if s.isServing(end.Group) {
		s.Propose(end.Group, end.encodeCommand(), true, retryOnError)
	} else if s.config.ForwardWatchEnd != nil {
		go func() {
			ctx, cancel := context.WithTimeout(s.lifetime, 2*multiraft.DecisionTimeout)
			defer cancel()
			retryOnError(Result{}, s.config.ForwardWatchEnd(ctx, end))
		}()
	}
}

// HandleWatchEnd logs an end that a former leader has forwarded.
func (s *Service) HandleWatchEnd(end WatchEnd) error {
	_, err := s.Execute(end.Group, end.encodeCommand())
	return err
}
