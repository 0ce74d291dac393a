package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// ErrNotCoordinator means that the node is not the coordinator, or that the term has ended.
var ErrNotCoordinator = base.NewError("not_coordinator", "no coordinator is available; if this persists, the system group has lost its majority, so start its nodes again, or run `stillpoint shard recover`")

// MaxLeaderlessDuration is how long a term outlasts the Raft leadership of its node while no other
// node leads. It is below the 10 s after which a successor last deletes a failed attempt's objects.
const MaxLeaderlessDuration = 5 * time.Second

// Coordinator is one term of this node as leader of the system group. The term continues if the
// node loses its quorum and is elected again before another, because its end aborts the running
// snapshot. Its methods are safe for concurrent use.
type Coordinator struct {
	member *Member
	ctx    context.Context
	cancel context.CancelFunc
	term   uint64
	// raftTerm is the latest Raft term in which this node has led as this coordinator.
	raftTerm     atomic.Uint64
	observations *observations
	// commitMutex serializes commands, so that each edit starts from the committed topology.
	commitMutex sync.Mutex
}

// observations is the coordinator's volatile knowledge. A new Raft term starts it afresh, unless
// the coordinator term continues.
type observations struct {
	startTime        time.Time
	mutex            sync.Mutex
	reports          map[base.NodeID]nodeReport
	released         map[base.GroupID]releasedLeadership
	unsavedSequences map[base.NodeID]uint64
	// probing holds the nodes with a probe in flight.
	probing map[base.NodeID]bool
	changes syncutil.Notifier
}

// RunAsCoordinator runs task in a goroutine of its own at the start of each of this node's terms
// as coordinator. ctx ends with the term. Call it before Start.
func (m *Member) RunAsCoordinator(task func(ctx context.Context, coordinator *Coordinator)) {
	m.coordinatorTasks = append(m.coordinatorTasks, task)
}

// GetCoordinator returns the current term if this node is the coordinator, else nil.
func (m *Member) GetCoordinator() *Coordinator {
	if coordinator := m.coordinator.Load(); coordinator != nil && coordinator.isServing() {
		return coordinator
	}
	return nil
}

// runCoordinatorTerms starts a term whenever this node leads the system group and has none.
func (m *Member) runCoordinatorTerms() {
	var known *observations
	var knownRaftTerm uint64
	for m.ctx.Err() == nil {
		changed := m.host.Changes()
		status, _ := m.host.GetStatus(base.SystemGroup)
		if !status.IsServing {
			select {
			case <-changed:
			case <-m.ctx.Done():
			}
			continue
		}
		// Nodes repeat their reports only in a new Raft term.
		if status.Term != knownRaftTerm {
			known = &observations{
				startTime:        time.Now(),
				reports:          make(map[base.NodeID]nodeReport),
				released:         make(map[base.GroupID]releasedLeadership),
				unsavedSequences: make(map[base.NodeID]uint64),
				probing:          make(map[base.NodeID]bool),
			}
		}
		coordinator := &Coordinator{member: m, observations: known}
		coordinator.raftTerm.Store(status.Term)
		coordinator.ctx, coordinator.cancel = context.WithCancel(m.ctx)
		if err := coordinator.runTerm(); err != nil && m.ctx.Err() == nil {
			m.logger.Warn("cannot start a term as coordinator", "error", err)
			_ = syncutil.Sleep(m.ctx, multiraft.ProposeTimeout)
		}
		knownRaftTerm = coordinator.raftTerm.Load()
	}
}

// runTerm claims a new term, which fences off all earlier ones, and returns when it ends.
func (c *Coordinator) runTerm() error {
	defer c.cancel()
	m := c.member
	current, stored := m.GetTopology(), new(topology.Topology)
	err := m.viewSystemGroup(func(reader storage.Reader) error {
		data, isStored, err := reader.Get(topologyKey)
		if isStored {
			stored, err = topology.Decode(data)
		}
		return err
	})
	if err != nil {
		return err
	}
	claim := systemCommand{MinTerm: current.GetShard(topology.SystemShard).RecoveryTerm}
	// Only init and the recovery of the system group write a topology outside it.
	if stored.Version < current.Version {
		claim.Delta = current.EncodeDelta(0)
	}
	reply, err := c.execute(&claim)
	if err != nil {
		return err
	}
	c.term = reply.Term
	if err := c.commitRelocation(); err != nil {
		return err
	}
	m.coordinator.Store(c)
	m.logger.Info("became the coordinator", "term", c.term)
	m.routines.Go(c.managePlacement)
	for _, task := range m.coordinatorTasks {
		go task(c.ctx, c)
	}
	c.followLeadership()
	m.logger.Info("stopped being the coordinator", "term", c.term)
	return nil
}

// followLeadership returns when the term has ended.
func (c *Coordinator) followLeadership() {
	var leaderlessTimeout <-chan time.Time
	for changed := c.member.host.Changes(); c.checkTerm() == nil; changed = c.member.host.Changes() {
		status, _ := c.member.host.GetStatus(base.SystemGroup)
		switch {
		case status.IsServing && status.Term != c.raftTerm.Load() && !c.isLatestTerm():
			return
		case status.IsServing:
			c.raftTerm.Store(status.Term)
			leaderlessTimeout = nil
		case leaderlessTimeout == nil:
			leaderlessTimeout = time.After(MaxLeaderlessDuration)
		}
		select {
		case <-changed:
		case <-c.ctx.Done():
		case <-leaderlessTimeout:
			return
		}
	}
}

// isLatestTerm reports whether the applied state knows of no later coordinator.
func (c *Coordinator) isLatestTerm() bool {
	var storedTerm uint64
	err := c.member.viewSystemGroup(func(reader storage.Reader) (err error) {
		storedTerm, err = readCounter(reader, termKey)
		return err
	})
	return err == nil && storedTerm == c.term
}

// isServing reports whether the term lasts, and this node leads the system group.
func (c *Coordinator) isServing() bool {
	status, _ := c.member.host.GetStatus(base.SystemGroup)
	return c.checkTerm() == nil && status.IsServing && status.Term == c.raftTerm.Load()
}

// Context returns a context that ends with the term.
func (c *Coordinator) Context() context.Context { return c.ctx }

// GetTerm returns a number that is higher than that of every earlier coordinator term.
func (c *Coordinator) GetTerm() uint64 { return c.term }

// GetTopology returns the topology, including every change that this term has committed.
func (c *Coordinator) GetTopology() *topology.Topology { return c.member.GetTopology() }

// checkTerm returns ErrNotCoordinator if this node knows that the term has ended.
func (c *Coordinator) checkTerm() error {
	if status, hasReplica := c.member.host.GetStatus(base.SystemGroup); !hasReplica || status.Leader != 0 && status.Leader != c.member.GetID() {
		c.cancel()
	}
	if c.ctx.Err() != nil {
		return ErrNotCoordinator
	}
	return nil
}

// Confirm checks with a quorum that no later term existed when it was called.
func (c *Coordinator) Confirm() error {
	if err := c.member.host.ConfirmTerm(base.SystemGroup, c.raftTerm.Load()); err != nil {
		return fmt.Errorf("%w: %w", ErrNotCoordinator, err)
	}
	return c.checkTerm()
}

// editTopology commits the changes that edit makes, if any.
func (c *Coordinator) editTopology(edit func(*topology.Editor) error) error {
	return c.commit(&systemCommand{}, edit)
}

// commit executes command together with the topology changes that edit makes. edit may extend command.
func (c *Coordinator) commit(command *systemCommand, edit func(*topology.Editor) error) error {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	current := c.GetTopology()
	editor := current.Edit()
	if err := edit(editor); err != nil {
		return err
	}
	if editor.IsChanged {
		command.Delta = editor.EncodeDelta(current.Version)
	} else if len(command.Conditions)+len(command.Puts)+len(command.Deletes) == 0 {
		return c.checkTerm()
	}
	reply, err := c.execute(command)
	if err == nil && reply.ConflictKey != nil {
		return fmt.Errorf("update document %q: %w", *reply.ConflictKey, ErrConflict)
	}
	return err
}

// execute proposes command and waits for its outcome for as long as the term lasts. Any failure ends
// the term: an undecided command could otherwise take effect after the caller has acted on its absence.
func (c *Coordinator) execute(command *systemCommand) (reply systemReply, err error) {
	command.FormatVersion, command.Term = int(c.GetTopology().ClusterVersion), c.term
	data, err := json.Marshal(command)
	if err != nil {
		return reply, err
	}
	done := make(chan struct{}, 1)
	for c.checkTerm() == nil {
		proposal := &multiraft.Proposal{Group: base.SystemGroup, Command: data, IsEssential: true, Done: multiraft.CompleterFunc(func() { done <- struct{}{} })}
		c.member.host.Propose(proposal)
		select {
		case <-done:
		case <-c.ctx.Done():
			return reply, ErrNotCoordinator
		}
		err = proposal.Err
		if errors.Is(err, multiraft.ErrNotProposed) || errors.Is(err, multiraft.ErrNotLeader) {
			_ = syncutil.Sleep(c.ctx, 10*time.Millisecond)
			continue
		}
		if err == nil {
			err = json.Unmarshal(proposal.Reply, &reply)
		}
		if err == nil && reply.Term != 0 {
			return reply, nil
		}
		c.cancel()
	}
	return reply, errors.Join(ErrNotCoordinator, err)
}
