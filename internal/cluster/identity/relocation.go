package identity

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// A node that may belong to a copy of the cluster has a topology that would then list the original's servers; see
// startEvidence. So it is relocating: it calls only its --join addresses and the nodes that those report, and serves
// no client. That ends when it proves to be the original, when it finds a member that is not relocating, or when it
// becomes the coordinator and removes the former addresses from the topology.
const (
	// relocationName is the file of a pendingRelocation. It is empty or absent unless the node is relocating.
	relocationName = "relocation"
	relocationKey  = system.SharedPrefix + "relocation"
	// relocationGap is added to the topology version, which then exceeds that of a disk that was copied later.
	relocationGap = 1 << 16
)

var errRelocating = errors.New("this node has a new peer address or --join list, and has not found its cluster through --join yet; " +
	"if other nodes are serving, add one of them to --join")

type pendingRelocation struct {
	FormerAddress string `json:"former_address"`
	IsCopy        bool   `json:"is_copy"`
}

// Relocation tells a cluster from its copies, which have the same cluster id.
type Relocation struct {
	// ID is random, so a cluster and its copy have separate fences in the repository.
	ID string `json:"id"`
	// CopyTime is that of the last start of the whole cluster from copied data directories at new addresses.
	CopyTime time.Time `json:"copy_time,omitzero"`
	// MoveTime is that of the last start of the whole cluster at new addresses from volumes that may be clones.
	MoveTime time.Time `json:"move_time,omitzero"`
}

// GetForkTime returns when the cluster last started in a way after which its backup series may belong to its original.
func (r Relocation) GetForkTime() time.Time {
	if r.MoveTime.After(r.CopyTime) {
		return r.MoveTime
	}
	return r.CopyTime
}

// chooseNextForkTime makes fork ids increase, whatever the clock of an earlier coordinator showed.
func (r Relocation) chooseNextForkTime() time.Time {
	return time.UnixMicro(max(fault.Now().UnixMicro(), int64(r.getForkID())+1)).UTC()
}

func (r Relocation) buildUpdate() system.Update {
	document, _ := json.Marshal(r) // It holds only a string and a valid time.
	return system.Update{Puts: []system.Put{{Key: relocationKey, Value: document}}}
}

// GetRelocation returns the zero value for a cluster that knows of no copy.
func GetRelocation(current *topology.Topology) (relocation Relocation) {
	_ = json.Unmarshal(current.Documents[relocationKey], &relocation) // It fails only for an absent document.
	return relocation
}

// loadRelocation runs in Open, once the topology is loaded.
func (g *Guard) loadRelocation(isCopy bool) error {
	cached, directory := g.GetTopology(), g.Config.Directory
	if cached == nil {
		return nil
	}
	previous := readLastRun(directory.ReadFile)
	g.formerSeeds = previous.listRegisteredSeeds()
	g.hasNewDirectory = previous != nil && (previous.IsUnregisteredCopy || isCopy && datadir.HaveDifferentBirthTimes(previous.InstanceID, directory.ReadInstanceID()))
	evidence, pending, err := collectStartEvidence(g.Config, directory.ReadFile, cached, cached.GetNode(g.GetID()), isCopy)
	if err != nil {
		return err
	}
	if evidence.mayBelongToCopy() {
		g.formerTopology, g.startEvidence = cached, evidence
		return errors.Join(g.saveRelocation(pending), g.clearLeaderReports())
	}
	if data, _ := directory.ReadFile(relocationName); len(data) > 0 {
		return directory.WriteFile(relocationName, nil)
	}
	return nil
}

// clearLeaderReports keeps the terms of the original, on a disk that was copied later, from displacing those of the copy.
func (g *Guard) clearLeaderReports() error {
	return g.ReplaceTopology(func(current *topology.Topology) (*topology.Topology, error) {
		return topology.Decode(current.EncodeDelta(0))
	})
}

func (g *Guard) saveRelocation(pending pendingRelocation) error {
	g.relocation.Store(&pending)
	data, _ := json.Marshal(pending) // It holds only a string and a flag.
	return g.Config.Directory.WriteFile(relocationName, data)
}

func (g *Guard) isRelocating() bool { return g.relocation.Load() != nil }

// endRelocation requires that the topology lists no server of another cluster.
func (g *Guard) endRelocation() error {
	g.relocationMutex.Lock()
	defer g.relocationMutex.Unlock()
	if !g.isRelocating() {
		return nil
	}
	if err := g.SaveTopology(); err != nil {
		return err
	}
	if err := g.Config.Directory.WriteFile(relocationName, nil); err != nil {
		return err
	}
	g.relocation.Store(nil)
	g.saveLastRun()
	return nil
}

// finishDiskCheck must follow the confirmation of the disk.
func (g *Guard) finishDiskCheck() {
	g.relocationMutex.Lock()
	defer g.relocationMutex.Unlock()
	g.IsChecking.Store(false)
	g.saveLastRun()
}

// FinishRegistration must follow the first registration of this process.
func (g *Guard) FinishRegistration() {
	g.relocationMutex.Lock()
	defer g.relocationMutex.Unlock()
	g.IsRegistered.Store(true)
	g.saveLastRun()
}

// adoptAddresses ends the relocation if the member at address is not relocating itself, and lists no
// running original of this node.
func (g *Guard) adoptAddresses(ctx context.Context, address string) error {
	adopted, err := membership.FetchTopology(ctx, g.Node, address)
	if err != nil {
		return err
	}
	if g.hasRunningOriginal(ctx, adopted, g.describeSelf()) {
		if !g.isRelocating() {
			return errTopologyOfCopy
		}
		return g.markAsCopy()
	}
	if err := g.MergeTopology(adopted.EncodeDelta(0), nil); err != nil {
		return err
	}
	return g.endRelocation()
}

// BeginTerm precedes all other work of a term. Each node that loses its addresses registers again.
func (g *Guard) BeginTerm(c *system.Coordinator) error {
	if err := g.detectCopy(c.Context()); err != nil {
		return err
	}
	pending := g.relocation.Load()
	if pending == nil {
		return g.forkAtFormerAddresses(c)
	}
	relocation := GetRelocation(c.GetTopology())
	switch {
	case pending.FormerAddress == g.Config.Endpoint.PeerAddress && !slices.ContainsFunc(g.listVerifiedAddresses(), g.isUnlisted) &&
		!slices.ContainsFunc(g.Config.JoinAddresses, g.isSeedUnlisted):
		// The seeds and a majority of the voters have the addresses of the original.
		if err := g.forkAtFormerAddresses(c); err != nil {
			return err
		}
		return g.endRelocation()
	case pending.IsCopy:
		relocation = Relocation{ID: rand.Text(), CopyTime: relocation.chooseNextForkTime()}
	case !g.startEvidence.isSameDirectory:
		// A cluster that may be the original keeps its records and its fence, which its absent nodes read.
		relocation.MoveTime = relocation.chooseNextForkTime()
	}
	update := relocation.buildUpdate()
	err := c.Commit(&system.Writes{Puts: update.Puts}, func(editor *topology.Editor) error {
		editor.SkipVersions(relocationGap)
		recordFork(editor, relocation)
		editor.UpdateNode(g.GetID(), func(node *topology.Node) { node.Endpoint = g.Config.Endpoint })
		for _, listed := range editor.Nodes {
			if address := g.ResolveAddress(listed.ID); address != listed.PeerAddress && listed.ID != g.GetID() {
				editor.UpdateNode(listed.ID, func(node *topology.Node) {
					node.PeerAddress, node.ClientAddress, node.AdminAddress, node.IsDown = address, "", "", true
				})
			}
		}
		return update.EditTopology(editor)
	})
	if err != nil {
		return err
	}
	g.Logger.Warn("the cluster has started at new addresses, and no longer calls the former ones", "is_copy", !relocation.CopyTime.IsZero())
	return g.endRelocation()
}

// BuildNewIDUpdate gives the cluster a new Relocation.ID, and so a fence of its own.
func BuildNewIDUpdate(current *topology.Topology) system.Update {
	relocation := GetRelocation(current)
	relocation.ID = rand.Text()
	return relocation.buildUpdate()
}
