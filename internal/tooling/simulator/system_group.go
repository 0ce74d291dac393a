package simulator

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// systemKey is a record key of the system group. Each record is a uvarint.
type systemKey string

const (
	// termKey holds the number of the coordinator that took over last.
	termKey systemKey = "term"
	// catalogKey holds an index into simulation.catalogs, and clusterKey one into simulation.clusterStates.
	catalogKey systemKey = "catalog"
	clusterKey systemKey = "cluster"
)

// clusterState is what package cluster keeps in the system group.
type clusterState struct {
	topology  *topology.Topology
	documents map[string][]byte
}

// systemMachine applies commands of a coordinator's number, a value and its key. It replies with
// nothing if a later coordinator has taken over.
type systemMachine struct{ process *process }

func (systemMachine) Apply(writer storage.Writer, command multiraft.Command) ([]byte, error) {
	stored, _, err := writer.Get([]byte(termKey))
	storedTerm, _ := binary.Uvarint(stored)
	proposed := base.NewDecoder(command.Data)
	term, value := proposed.ReadUvarint(), proposed.ReadUvarint()
	if term < storedTerm {
		return nil, err
	}
	writer.Set(proposed.ReadRest(), binary.AppendUvarint(nil, value))
	return []byte{1}, err
}

func (m systemMachine) Publish() {
	s, index := m.process.simulation, m.process.readSystemRecord(clusterKey)
	if index > s.committedIndex {
		s.committedIndex = index
		if s.restores != nil {
			s.restores.observeCommit(s.clusterStates[index])
		}
		s.observeTopology(s.getTopology())
	}
	m.process.learnTopology(s.clusterStates[index].topology)
}

func (p *process) readSystemRecord(key systemKey) uint64 {
	value, _ := binary.Uvarint(p.getRecords(base.SystemGroup)[string(key)])
	return value
}

// getTopology returns the committed topology, which no node may know yet.
func (s *simulation) getTopology() *topology.Topology {
	return s.clusterStates[s.committedIndex].topology
}

func (s *simulation) getGeneration() base.Generation { return s.getTopology().Generation }

func (p *process) learnTopology(next *topology.Topology) {
	if next.Version <= p.topology.Version {
		return
	}
	p.schedule(p.simulation.drawDuration(0, 20*time.Millisecond), p.reconcilePlacement)
	p.topology = next
	p.topologyChanges.Notify()
}

// spreadTopology stands in for the gossip of package cluster. It is subject to network faults.
func (s *simulation) spreadTopology() {
	s.schedule(s.drawDuration(0, 100*time.Millisecond), s.spreadTopology)
	if p := s.findLeader(base.SystemGroup); p != nil && !s.placement.managedTerms[p.coordinator] {
		s.runOnCoordinator(func(c *coordinator) { c.process.Go(c.manageMembership) })
	}
	for _, n := range s.nodes {
		if n.process == nil || n.process.topology == s.getTopology() {
			continue
		}
		if sender := s.nodes[s.random.IntN(len(s.nodes))].process; sender != nil && !sender.isFrozen && sender.topology.Version > n.process.topology.Version {
			sent := sender.topology
			sender.send(n.id, false, func(receiver *process) { receiver.learnTopology(sent) })
		}
	}
}

// store commits value under key. It repeats a proposal that was not applied, and any other failure ends the term.
func (c *coordinator) store(key systemKey, value uint64, onStored func()) {
	p := c.process
	proposal := &multiraft.Proposal{Command: append(base.AppendUvarints(nil, c.term, value), key...)}
	proposal.Done = multiraft.CompleterFunc(func() {
		p.schedule(0, func() {
			switch {
			case !c.isCurrent():
			case len(proposal.Reply) > 0:
				onStored()
			case errors.Is(proposal.Err, multiraft.ErrNotProposed), errors.Is(proposal.Err, multiraft.ErrNotLeader):
				p.schedule(10*time.Millisecond, func() {
					if c.isCurrent() {
						c.store(key, value, onStored)
					}
				})
			default:
				c.endTerm()
			}
		})
	})
	p.Propose(proposal)
}

// Context implements restore.Term.
func (c *coordinator) Context() context.Context { return c.ctx }

// GetTerm implements restore.Term.
func (c *coordinator) GetTerm() uint64 { return c.term }

// GetTopology implements restore.Term.
func (c *coordinator) GetTopology() *topology.Topology { return c.process.topology }

func (c *coordinator) checkTerm() error {
	if !c.isCurrent() {
		return system.ErrNotCoordinator
	}
	return nil
}

func (c *coordinator) getDocuments() map[string][]byte {
	return c.process.simulation.clusterStates[c.process.readSystemRecord(clusterKey)].documents
}

// Get implements restore.Term.
func (c *coordinator) Get(key string) (system.Document, bool, error) {
	value, isFound := c.getDocuments()[key]
	return system.Document{Key: key, Value: value}, isFound, c.checkTerm()
}

// Confirm implements restore.Term.
func (c *coordinator) Confirm() error {
	if err := c.process.ConfirmTerm(base.SystemGroup, c.raftTerm); err != nil {
		return errors.Join(system.ErrNotCoordinator, err)
	}
	return c.checkTerm()
}

// Update implements restore.Term.
func (c *coordinator) Update(update system.Update) error {
	if update.Layout != nil {
		c.process.schedulePoint(pointRestoreSwitch)
	}
	return c.commit(update, update.EditTopology)
}

func (c *coordinator) commit(update system.Update, edit func(*topology.Editor) error) error {
	p, s := c.process, c.process.simulation
	if p.waitUntil(c.ctx, func() bool { return !c.isCommitting }) != nil || !c.isCurrent() {
		return system.ErrNotCoordinator
	}
	editor := p.topology.Edit()
	if err := edit(editor); err != nil || !editor.IsChanged && len(update.Puts) == 0 {
		return err
	}
	next := clusterState{topology: p.topology, documents: maps.Clone(c.getDocuments())}
	if editor.IsChanged {
		next.topology = editor.Topology
	}
	for _, key := range update.Deletes {
		delete(next.documents, key)
	}
	for _, put := range update.Puts {
		next.documents[put.Key] = put.Value
	}
	s.clusterStates = append(s.clusterStates, next)
	isStored := false
	c.isCommitting = true
	c.store(clusterKey, uint64(len(s.clusterStates)-1), func() { isStored, c.isCommitting = true, false })
	if p.waitUntil(c.ctx, func() bool { return isStored }) != nil {
		return system.ErrNotCoordinator
	}
	return nil
}

// FenceAbsentNodes has no lease to wait for, because simulated nodes serve without one.
func (c *coordinator) FenceAbsentNodes(context.Context, []base.NodeID, bool) error {
	return c.checkTerm()
}
