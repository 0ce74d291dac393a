package cluster

import (
	"bytes"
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
	// checkSuccessor, if set, can refuse the result of a delta in mergeTopology.
	checkSuccessor func(next *topology.Topology) error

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

func (s *topologyStore) loadTopology(directory *datadir.Directory, identity datadir.Identity) error {
	cached, self, err := ReadCachedTopology(directory, identity)
	s.id.Store(uint32(self))
	s.topology.Store(cached)
	s.directory, s.savedTopology = directory, cached
	return err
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

// mergeTopology applies an encoded delta and encoded leader reports, either of which may be empty.
func (s *topologyStore) mergeTopology(delta, leaders []byte) error {
	reports, err := topology.DecodeLeaders(leaders)
	if err != nil {
		return err
	}
	s.topologyMutex.Lock()
	defer s.topologyMutex.Unlock()
	next := s.GetTopology()
	if len(delta) > 0 {
		next, err = next.ApplyDelta(delta)
		if err == nil && s.checkSuccessor != nil {
			err = s.checkSuccessor(next)
		}
		if err != nil {
			return err
		}
	}
	s.storeTopology(next.MergeLeaders(reports))
	return nil
}

// storeTopology publishes next. The caller holds topologyMutex.
func (s *topologyStore) storeTopology(next *topology.Topology) {
	// The cache makes an older release refuse the data directory, so it precedes any use of a higher cluster version.
	// A fork is durable before it is reported, because the cluster then refuses a disk that lacks it.
	if previous := s.GetTopology(); previous != nil && (next.ClusterVersion > previous.ClusterVersion || !bytes.Equal(next.Documents[relocationKey], previous.Documents[relocationKey])) {
		if err := s.saveTopology(next); err != nil {
			slog.Error("cannot adopt the cluster version or the relocation", "version", next.ClusterVersion, "error", err)
			return // The next poll delivers it again.
		}
	}
	if s.topology.Swap(next) != next {
		s.changes.Notify()
	}
}

// waitForNewTerm returns when ctx ends, or a node other than ignored leads the system group after term.
func (s *topologyStore) waitForNewTerm(ctx context.Context, term uint64, ignored base.NodeID) {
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

// saveTopology makes the cache at least as new as current. The cache of a node that has left keeps describing its replicas.
func (s *topologyStore) saveTopology(current *topology.Topology) error {
	s.saveMutex.Lock()
	defer s.saveMutex.Unlock()
	if saved := s.savedTopology; saved != nil && (saved == current || saved.Version > current.Version || current.GetNode(s.GetID()) == nil) {
		return nil
	}
	if err := s.directory.SaveTopology(encodeTopology(current)); err != nil {
		return fmt.Errorf("save topology version %d: %w", current.Version, err)
	}
	s.savedTopology = current
	return nil
}

// hasObsoleteWitness reports whether the cache would make a start ask other witnesses than current
// does. If all nodes wait, none applies the system group's log, which has the later topology.
func (s *topologyStore) hasObsoleteWitness(current *topology.Topology) bool {
	s.saveMutex.Lock()
	saved := s.savedTopology
	s.saveMutex.Unlock()
	return !maps.Equal(findNeededNodes(saved, s.GetID()), findNeededNodes(current, s.GetID()))
}

// SaveTopology makes the current topology survive a restart.
func (s *topologyStore) SaveTopology() error { return s.saveTopology(s.GetTopology()) }
