package kv

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

var errWatchTableFull = fmt.Errorf("%w: the shard has reached its limit of watches", multiraft.ErrNotProposed)

// Watch is a client's reference to the state of one WATCH command.
type Watch struct {
	group    base.GroupID
	sequence uint64
	// term is that of the WATCH. A shard that is loaded from a cut gives out its sequences again.
	term     uint64
	keys     [][]byte
	hasOwner bool
}

// WatchOwner is the client of a watch.
type WatchOwner struct{ User string }

// WithoutKeys returns a small reference that serves only to release the watch.
func (w Watch) WithoutKeys() Watch {
	return Watch{group: w.group, sequence: w.sequence, term: w.term, hasOwner: w.hasOwner}
}

// AddWatch starts watching keys, which it copies. The result can be passed to one Request, and must then be
// ended by EndExec, Unwatch or AbandonWatches. owner must be nil without base.FeatureWatchOwners.
func (s *Service) AddWatch(group base.GroupID, keys [][]byte, owner *WatchOwner) (Watch, error) {
	local, term, err := s.getServingShard(group)
	if err != nil {
		return Watch{}, err
	}
	byteCount := measureWatchMemory(keys)
	local.addProposedWatchMemory(byteCount)
	defer local.addProposedWatchMemory(-byteCount)
	if !s.hasWatchMemory(local, term) {
		return Watch{}, errWatchMemoryFull
	}
	var watched command
	var origin watchOrigin
	if owner != nil {
		status, _ := s.host.GetStatus(group) // Without a replica, the proposal fails.
		origin = watchOrigin{status.Replica.Node(), owner.User}
	}
	data := encodeWatchCommand(local.estimateTimeMillis(), term, keys, origin)
	if err := watched.decode(data); err != nil {
		return Watch{}, err
	}
	// An acknowledged transaction must not count as a change when its outcome is logged.
	if outcomes := local.encodeKnownOutcomes(keys); outcomes != nil {
		s.proposeAndIgnore(group, outcomes)
	}
	callNumber := local.watchClaims.beginCall()
	result, err := s.Execute(group, data)
	local.releaseWatches(local.watchClaims.finishCall(callNumber, result.Number))
	if errors.Is(err, multiraft.ErrUnknown) {
		err = multiraft.ErrNotProposed // A watch changes no key, so a retry is safe.
	} else if result.Status == StatusConflict {
		err = errWatchTableFull
	}
	return Watch{group: group, sequence: result.Number, term: term, keys: watched.keys, hasOwner: owner != nil}, cmp.Or(err, ConvertStatus(result.Status))
}

// isWatchLost reports whether w cannot guard a command that this node now proposes to group.
func (s *Service) isWatchLost(w Watch, group base.GroupID) bool {
	_, term, err := s.getServingShard(group)
	return w.group != group || err == nil && term != w.term
}

// isWatchReplaced reports whether the sequence of w now belongs to another watch on this node.
func (s *Service) isWatchReplaced(w Watch) bool {
	local := s.getShard(w.group)
	if local == nil {
		return false
	}
	stored := local.watches.find(w.sequence)
	return stored != nil && stored.term != w.term
}
