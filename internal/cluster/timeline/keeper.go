package timeline

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// stateName is the file of storedState.
const stateName = "timeline"

// ErrNotAdopted means that the head is a timeline that this node has prepared.
var ErrNotAdopted = errors.New("the cluster is starting a new timeline, which this node has not entered yet")

var errNotBranched = errors.New("this node's disk was accepted, and no coordinator has confirmed or replaced its timeline yet")

// proposal is a timeline that may follow Parent.
type proposal struct {
	ID     string `json:"id"`
	Parent string `json:"parent"`
}

// storedState is what a data directory knows about timelines, besides its cached topology.
type storedState struct {
	// ClusterID makes a fork begin without a state.
	ClusterID string     `json:"cluster_id"`
	Proposals []proposal `json:"proposals,omitempty"`
	// SupersededBy is a timeline that has replaced that of the disk.
	SupersededBy string     `json:"superseded_by,omitempty"`
	Acceptance   acceptance `json:"acceptance,omitzero"`
}

// Keeper holds the storedState of one node, and applies the rules to it. It is safe for concurrent use.
type Keeper struct {
	*system.Node
	// leaseTimeout is the time after an append in which the leases of the former head end.
	leaseTimeout time.Duration
	// mutex serializes updateState. Readers do not wait for a stalled disk.
	mutex  sync.Mutex
	stored atomic.Pointer[storedState]
	// obstacle is the last one that a coordinator has reported.
	obstacle atomic.Pointer[obstacle]
}

// NewKeeper returns a Keeper without a state, and makes node enter only the timelines that it has prepared.
func NewKeeper(node *system.Node, leaseTimeout time.Duration) *Keeper {
	k := &Keeper{Node: node, leaseTimeout: leaseTimeout}
	k.stored.Store(&storedState{})
	node.CheckAdoption = k.checkAdoption
	return k
}

// LoadState must follow the loading of the topology.
func (k *Keeper) LoadState() error {
	var stored storedState
	data, err := k.Config.Directory.ReadFile(stateName)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("load the file %s: %w", stateName, err)
	}
	if current := k.GetTopology(); current != nil && current.ClusterID == stored.ClusterID {
		k.stored.Store(&stored)
	}
	k.AreShardsSuspended.Store(k.stored.Load().Acceptance.isPending())
	return nil
}

// updateState durably applies update, which must not modify the elements of a slice.
func (k *Keeper) updateState(update func(*storedState)) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	next := *k.stored.Load()
	next.ClusterID = k.GetTopology().ClusterID
	update(&next)
	data, _ := json.Marshal(next) // It holds only strings, numbers and flags.
	if err := k.Config.Directory.WriteFile(stateName, data); err != nil {
		return fmt.Errorf("store the file %s: %w", stateName, err)
	}
	k.stored.Store(&next)
	return nil
}

// listPrepared returns the timelines that a node with current may enter.
func (k *Keeper) listPrepared(current *topology.Topology) (ids []string) {
	for _, prepared := range k.stored.Load().Proposals {
		if prepared.Parent == current.GetTimeline() {
			ids = append(ids, prepared.ID)
		}
	}
	return ids
}

func (k *Keeper) isPrepared(current *topology.Topology, id string) bool {
	return slices.Contains(k.listPrepared(current), id)
}

// GetSupersession returns an error that wraps system.ErrLost if the disk has stored that its timeline is superseded.
func (k *Keeper) GetSupersession() error {
	if id := k.stored.Load().SupersededBy; id != "" {
		return newSupersessionError(id)
	}
	return nil
}

func newSupersessionError(id string) error {
	return fmt.Errorf("the cluster continues in timeline %s, which has started without this disk: %w; to continue from this disk instead, "+
		"stop all nodes, and run `stillpoint node accept-disk` on those that have its history; if it is a copy, run `stillpoint node fork`", id, system.ErrLost)
}

// Supersede stores that the timeline id has replaced this node's, and stops the node. It returns the error for the operator.
func (k *Keeper) Supersede(id string) error {
	err := errors.Join(newSupersessionError(id), k.updateState(func(stored *storedState) { stored.SupersededBy, stored.Acceptance = id, acceptance{} }))
	k.Fail(err)
	return err
}

// IsSupersededBy reports whether read, a value of the register of current, excludes this disk.
func (k *Keeper) IsSupersededBy(current *topology.Topology, read witness.Chain) bool {
	return read.Supersedes(witness.GetChain(current)) && !k.isPrepared(current, read.GetHead().ID)
}

// CheckChain fails unless this node may serve by read, which stems from the register that readTopology selects. It calls Supersede if that is final.
func (k *Keeper) CheckChain(readTopology *topology.Topology, read witness.Chain) error {
	current := k.GetTopology()
	chain, readHead := witness.GetChain(current), witness.GetChain(readTopology).GetHead()
	switch {
	case !read.Supersedes(chain):
		return nil
	case readHead.Register != chain.GetHead().Register || readHead.Repository != current.RepositoryURL:
		return errors.New("the cluster has left the register of timelines during its read")
	case !k.IsSupersededBy(current, read):
		return ErrNotAdopted
	case k.needsBranch(current):
		return errNotBranched
	}
	return k.Supersede(read.GetHead().ID)
}

// CheckLeaseAllowed fails while the stored state forbids a lease.
func (k *Keeper) CheckLeaseAllowed() error {
	if k.needsBranch(k.GetTopology()) {
		return errNotBranched
	}
	return k.GetSupersession()
}

// hasSuperseded reports whether the timeline of current, or one before it, has replaced id. A clone replaces nothing of its original.
func hasSuperseded(current *topology.Topology, id string) bool {
	for _, entry := range slices.Backward(witness.GetChain(current)) {
		if entry.Cause == witness.CauseClone || entry.ID == id {
			return entry.Cause != witness.CauseClone
		}
	}
	return false
}

// checkAdoption is system.Node.CheckAdoption.
func (k *Keeper) checkAdoption(current, next *topology.Topology) error {
	switch {
	case k.isPrepared(current, next.GetTimeline()):
		return nil
	case hasSuperseded(next, current.GetTimeline()):
		return k.Supersede(next.GetTimeline())
	}
	return fmt.Errorf("topology version %d has timeline %s, expected %s", next.Version, next.GetTimeline(), current.GetTimeline())
}
