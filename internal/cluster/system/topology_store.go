package system

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// topologyStore holds the latest topology that this node knows, and its cache file.
type topologyStore struct {
	// CheckAdoption must succeed before a topology of another timeline replaces current. It may be nil.
	CheckAdoption func(current, next *topology.Topology) error

	directory *datadir.Directory
	id        atomic.Uint32
	topology  atomic.Pointer[topology.Topology]
	// topologyMutex serializes changes of topology.
	topologyMutex sync.Mutex
	changes       syncutil.Notifier
	// saveMutex guards savedTopology and the cache file.
	saveMutex     sync.Mutex
	savedTopology *topology.Topology
}

// LoadTopology reads the cache in directory, and saves later versions there.
func (s *topologyStore) LoadTopology(directory *datadir.Directory, identity datadir.Identity) error {
	cached, self, err := ReadCachedTopology(directory, identity)
	s.id.Store(uint32(self))
	s.topology.Store(cached)
	s.directory, s.savedTopology = directory, cached
	switch {
	case err != nil || cached == nil:
		return err
	case identity.ForkClusterID != "":
		return directory.SaveTopology(EncodeTopology(cached)) // The file may still be the original's.
	}
	return upgradeCache(directory, cached)
}

func (s *topologyStore) mergeLeaders(reports []topology.LeaderReport) {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	s.storeTopology(s.GetTopology().MergeLeaders(reports))
}

// GetID returns this node's id, or 0 before it has joined.
func (s *topologyStore) GetID() base.NodeID { return base.NodeID(s.id.Load()) }

// GetTopology returns the latest known topology without locking. It is nil before the node has joined.
func (s *topologyStore) GetTopology() *topology.Topology { return s.topology.Load() }

// Changes returns a channel that is closed when GetTopology next changes. Call it before GetTopology.
func (s *topologyStore) Changes() <-chan struct{} { return s.changes.Changes() }

// MergeTopology applies an encoded delta and encoded leader reports, either of which may be empty.
func (s *topologyStore) MergeTopology(delta, leaders []byte) error {
	reports, err := topology.DecodeLeaders(leaders)
	if err != nil {
		return err
	}
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	next := s.GetTopology()
	if len(delta) > 0 {
		if next, err = next.ApplyDelta(delta); err == nil {
			err = s.prepareAdoption(next)
		}
		if err != nil {
			return err
		}
	}
	s.storeTopology(next.MergeLeaders(reports))
	return nil
}

// prepareAdoption makes a change of the timeline durable before any use of next. The caller holds topologyMutex.
func (s *topologyStore) prepareAdoption(next *topology.Topology) error {
	current := s.GetTopology()
	if current == nil || s.CheckAdoption == nil || current.GetTimeline() == next.GetTimeline() {
		return nil
	}
	if err := s.CheckAdoption(current, next); err != nil {
		return err
	}
	return s.SaveVersion(next)
}

// storeTopology publishes next. The caller holds topologyMutex.
func (s *topologyStore) storeTopology(next *topology.Topology) {
	// The cache makes an older release refuse the data directory, so it precedes any use of a higher cluster version.
	if previous := s.GetTopology(); previous != nil && next.ClusterVersion > previous.ClusterVersion {
		if err := s.SaveVersion(next); err != nil {
			slog.Error("cannot adopt the cluster version", "version", next.ClusterVersion, "error", err)
			return // The next poll delivers it again.
		}
	}
	if s.topology.Swap(next) != next {
		s.changes.Notify()
	}
}

// WaitForNewTerm returns when ctx ends, or a node other than ignored leads the system group after term.
func (s *topologyStore) WaitForNewTerm(ctx context.Context, term uint64, ignored base.NodeID) {
	for ctx.Err() == nil {
		changed := s.Changes()
		if node, newTerm := s.GetTopology().GetCoordinator(); newTerm > term && node != ignored {
			return
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// SaveVersion makes the cache at least as new as current. The cache of a node that has left keeps describing its replicas.
func (s *topologyStore) SaveVersion(current *topology.Topology) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if saved := s.savedTopology; saved != nil {
		isSaved := saved == current || saved.Version > current.Version
		self, savedSelf := current.GetNode(s.GetID()), saved.GetNode(s.GetID())
		hasLeft := self == nil || savedSelf != nil && savedSelf.Token != self.Token // A rolled-back cluster assigns the id again.
		if isSaved || hasLeft {
			return nil
		}
	}
	if err := s.directory.SaveTopology(EncodeTopology(current)); err != nil {
		return fmt.Errorf("save topology version %d: %w", current.Version, err)
	}
	s.savedTopology = current
	return nil
}

// HasObsoleteWitness reports whether the cache would make a start ask other witnesses than current
// does. If all nodes wait, none applies the system group's log, which has the later topology.
func (s *topologyStore) HasObsoleteWitness(current *topology.Topology) bool {
	s.saveMutex.Lock()
	saved := s.savedTopology
	s.saveMutex.Unlock()
	return !maps.Equal(FindNeededNodes(saved, s.GetID()), FindNeededNodes(current, s.GetID()))
}

// SaveTopology makes the current topology survive a restart.
func (s *topologyStore) SaveTopology() error { return s.SaveVersion(s.GetTopology()) }

// SetID sets the result of GetID.
func (s *topologyStore) SetID(id base.NodeID) { s.id.Store(uint32(id)) }

// ReplaceTopology publishes the result of replace, unless that fails. No other change happens meanwhile.
func (s *topologyStore) ReplaceTopology(replace func(current *topology.Topology) (*topology.Topology, error)) error {
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	next, err := replace(s.GetTopology())
	if err == nil {
		s.storeTopology(next)
	}
	return err
}

// ResetTopology sets the result of GetTopology on a node that has not started. It neither saves nor notifies.
func (s *topologyStore) ResetTopology(current *topology.Topology) { s.topology.Store(current) }

// NotifyWatchers closes the channel of Changes without a change of the topology.
func (s *topologyStore) NotifyWatchers() { s.changes.Notify() }
