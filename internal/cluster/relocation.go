package cluster

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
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
	relocationKey  = SharedPrefix + "relocation"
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

func (r Relocation) buildUpdate() Update {
	document, _ := json.Marshal(r) // It holds only a string and a valid time.
	return Update{Puts: []Put{{Key: relocationKey, Value: document}}}
}

// GetRelocation returns the zero value for a cluster that knows of no copy.
func GetRelocation(current *topology.Topology) (relocation Relocation) {
	_ = json.Unmarshal(current.Documents[relocationKey], &relocation) // It fails only for an absent document.
	return relocation
}

// loadRelocation runs in Open, once the topology is loaded.
func (b *addressBook) loadRelocation(isCopy bool) error {
	cached, directory := b.GetTopology(), b.config.Directory
	if cached == nil {
		return nil
	}
	previous := readLastRun(directory.ReadFile)
	b.formerSeeds = previous.listRegisteredSeeds()
	b.hasNewDirectory = previous != nil && (previous.IsUnregisteredCopy || isCopy && datadir.HaveDifferentBirthTimes(previous.InstanceID, directory.ReadInstanceID()))
	evidence, pending, err := b.config.collectStartEvidence(directory.ReadFile, cached, cached.GetNode(b.GetID()), isCopy)
	if err != nil {
		return err
	}
	b.isCopyOfRelease02 = evidence.isCopy && previous == nil && cached.ClusterVersion < base.ClusterVersion3
	if evidence.mayBelongToCopy() {
		b.formerTopology, b.startEvidence = cached, evidence
		return errors.Join(b.saveRelocation(pending), b.clearLeaderReports())
	}
	if data, _ := directory.ReadFile(relocationName); len(data) > 0 {
		return directory.WriteFile(relocationName, nil)
	}
	return nil
}

// clearLeaderReports keeps the terms of the original, on a disk that was copied later, from displacing those of the copy.
func (b *addressBook) clearLeaderReports() error {
	b.topologyMutex.Lock()
	defer b.topologyMutex.Unlock()
	cleared, err := topology.Decode(b.GetTopology().EncodeDelta(0))
	if err == nil {
		b.storeTopology(cleared)
	}
	return err
}

func (b *addressBook) saveRelocation(pending pendingRelocation) error {
	b.relocation.Store(&pending)
	data, _ := json.Marshal(pending) // It holds only a string and a flag.
	return b.config.Directory.WriteFile(relocationName, data)
}

func (b *addressBook) isRelocating() bool { return b.relocation.Load() != nil }

// endRelocation requires that the topology lists no server of another cluster.
func (b *addressBook) endRelocation() error {
	b.relocationMutex.Lock()
	defer b.relocationMutex.Unlock()
	if !b.isRelocating() {
		return nil
	}
	if err := b.SaveTopology(); err != nil {
		return err
	}
	if err := b.config.Directory.WriteFile(relocationName, nil); err != nil {
		return err
	}
	b.relocation.Store(nil)
	b.saveLastRun()
	return nil
}

// finishDiskCheck must follow the confirmation of the disk.
func (b *addressBook) finishDiskCheck() {
	b.relocationMutex.Lock()
	defer b.relocationMutex.Unlock()
	b.isChecking.Store(false)
	b.saveLastRun()
}

// finishRegistration must follow the first registration of this process.
func (b *addressBook) finishRegistration() {
	b.relocationMutex.Lock()
	defer b.relocationMutex.Unlock()
	b.isRegistered.Store(true)
	b.saveLastRun()
}

// adoptAddresses ends the relocation if the member at address is not relocating itself, and lists no
// running original of this node.
func (b *addressBook) adoptAddresses(ctx context.Context, address string) error {
	data, err := joinMethod.CallAddress(ctx, b.transport, address, b.newRegistration())
	if err != nil {
		return err
	}
	adopted, err := decompressTopology(data)
	if err != nil {
		return err
	}
	if b.hasRunningOriginal(ctx, adopted, b.describeSelf()) {
		if !b.isRelocating() {
			return errTopologyOfCopy
		}
		return b.markAsCopy()
	}
	if err := b.mergeTopology(adopted.EncodeDelta(0), nil); err != nil {
		return err
	}
	return b.endRelocation()
}

func (m *Member) handleJoin(ctx context.Context, from base.NodeID, request registration) ([]byte, error) {
	if m.addresses.isRelocating() {
		return nil, errRelocating
	}
	return m.joiner.handleJoin(ctx, from, request)
}

// commitRelocation precedes all other work of a term. Each node that loses its addresses registers again.
func (c *Coordinator) commitRelocation() error {
	m := c.member
	if err := m.addresses.detectCopy(c.ctx); err != nil {
		return err
	}
	pending := m.addresses.relocation.Load()
	if pending == nil {
		return c.forkAtFormerAddresses()
	}
	relocation := GetRelocation(c.GetTopology())
	switch {
	case pending.FormerAddress == m.config.Endpoint.PeerAddress && !slices.ContainsFunc(m.addresses.listVerifiedAddresses(), m.addresses.isUnlisted) &&
		!slices.ContainsFunc(m.config.JoinAddresses, m.addresses.isSeedUnlisted):
		// The seeds and a majority of the voters have the addresses of the original.
		if err := c.forkAtFormerAddresses(); err != nil {
			return err
		}
		return m.addresses.endRelocation()
	case pending.IsCopy:
		relocation = Relocation{ID: rand.Text(), CopyTime: relocation.chooseNextForkTime()}
	case !m.addresses.startEvidence.isSameDirectory:
		// A cluster that may be the original keeps its records and its fence, which its absent nodes read.
		relocation.MoveTime = relocation.chooseNextForkTime()
	}
	update := relocation.buildUpdate()
	err := c.commit(&systemCommand{Puts: update.Puts}, func(editor *topology.Editor) error {
		editor.SkipVersions(relocationGap)
		recordFork(editor, relocation)
		editor.UpdateNode(m.GetID(), func(node *topology.Node) { node.Endpoint = m.config.Endpoint })
		for _, listed := range editor.Nodes {
			if address := m.ResolveAddress(listed.ID); address != listed.PeerAddress && listed.ID != m.GetID() {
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
	m.logger.Warn("the cluster has started at new addresses, and no longer calls the former ones", "is_copy", !relocation.CopyTime.IsZero())
	return m.addresses.endRelocation()
}
