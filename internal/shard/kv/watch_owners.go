package kv

import (
	"sync"
	"time"
)

const (
	// lostWatchRetention is how long a watch stays after its connection or leader has ended. It covers the retries of client libraries.
	lostWatchRetention = time.Minute
	// If the former leader is unreachable after silentNodeTimeout, its clients may learn that only from TCP, which gives
	// up after about 16 minutes. Their watches then stay for silentNodeWatchRetention.
	silentNodeTimeout, silentNodeWatchRetention = 20 * time.Second, 20 * time.Minute
)

// WatchOwner is the connection of a watch.
type WatchOwner struct {
	User string
	// WatchTime is when the WATCH arrived.
	WatchTime time.Time
	// HasExecReply reports whether the client has received the reply to the EXEC of the watch. It must not block.
	HasExecReply func() bool
}

// lostOwner stands for a connection that has ended. Any other may replace it.
var lostOwner = &WatchOwner{HasExecReply: func() bool { return false }}

// watchOwners has the owners of the watches that this node has created in one shard, by sequence. It is not replicated.
type watchOwners struct{ bySequence sync.Map }

// set removes the entry if owner is nil.
func (o *watchOwners) set(sequence uint64, owner *WatchOwner) {
	if owner == nil {
		o.bySequence.Delete(sequence)
	} else {
		o.bySequence.Store(sequence, owner)
	}
}

// find returns nil while the watch is being created or released.
func (o *watchOwners) find(sequence uint64) *WatchOwner {
	value, _ := o.bySequence.Load(sequence)
	owner, _ := value.(*WatchOwner)
	return owner
}

func (o *watchOwners) hasExecReply(sequence uint64) bool {
	owner := o.find(sequence)
	return owner != nil && owner.HasExecReply()
}

// isWatchLost reports whether no client of the leader of term can finish the watch with sequence.
func (s *shard) isWatchLost(sequence, term uint64) bool {
	existing := s.watches.find(sequence)
	return existing != nil && (existing.term != term || s.watchOwners.find(sequence) == lostOwner)
}

// AbandonWatches releases the watches of a connection that has ended, once its client can no longer resend their EXEC.
func (s *Service) AbandonWatches(watches []Watch) {
	for _, abandoned := range watches {
		group, sequence := abandoned.group, abandoned.sequence
		if local := s.getShard(group); local != nil && local.watchOwners.find(sequence) != nil {
			local.watchOwners.set(sequence, lostOwner)
			s.runAfter(lostWatchRetention, func() { s.proposeUnwatch(group, sequence) })
		} else {
			s.proposeUnwatch(group, sequence)
		}
	}
}

// abandonInheritedWatches is AbandonWatches for those of earlier leaders. It acts once in each term.
func (s *Service) abandonInheritedWatches(local *shard, term uint64) {
	if term == local.watchCheckTerm {
		return
	}
	local.watchCheckTerm = term
	for node, sequences := range local.watches.listInherited(term) {
		s.runAfter(silentNodeTimeout, func() {
			retention := silentNodeWatchRetention
			if s.host.IsPeerUp(node) {
				retention = lostWatchRetention
			}
			s.runAfter(retention-silentNodeTimeout, func() { local.releaseWatches(sequences) })
		})
	}
}

// runAfter calls run after delay, unless the service has been closed by then.
func (s *Service) runAfter(delay time.Duration, run func()) {
	time.AfterFunc(delay, func() {
		if s.lifetime.Err() == nil {
			run()
		}
	})
}
