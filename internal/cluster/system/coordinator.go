package system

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
	Node *Node
	// ElectionTime is when this node began to lead the system group. Terms within one Raft term share it.
	ElectionTime time.Time

	ctx    context.Context
	cancel context.CancelFunc
	term   uint64
	// raftTerm is the latest Raft term in which this node has led as this coordinator.
	raftTerm atomic.Uint64
	// commitMutex serializes commands, so that each edit starts from the committed topology.
	commitMutex sync.Mutex
}

// RunCoordinatorTerms starts a term whenever this node leads the system group and has none. beginTerm
// starts the work of a claimed term, and its error ends that term.
func (n *Node) RunCoordinatorTerms(beginTerm func(*Coordinator) error) {
	var electionTime time.Time
	var knownRaftTerm uint64
	for n.Context.Err() == nil {
		changed := n.Host.Changes()
		status, _ := n.Host.GetStatus(base.SystemGroup)
		if !status.IsServing {
			select {
			case <-changed:
			case <-n.Context.Done():
			}
			continue
		}
		if status.Term != knownRaftTerm {
			electionTime = time.Now()
		}
		coordinator := &Coordinator{Node: n, ElectionTime: electionTime}
		coordinator.raftTerm.Store(status.Term)
		coordinator.ctx, coordinator.cancel = context.WithCancel(n.Context)
		if err := coordinator.runTerm(beginTerm); err != nil && n.Context.Err() == nil {
			n.Logger.Warn("cannot start a term as coordinator", "error", err)
			_ = syncutil.Sleep(n.Context, multiraft.ProposeTimeout)
		}
		knownRaftTerm = coordinator.raftTerm.Load()
	}
}

// runTerm claims a new term, which fences off all earlier ones, and returns when it ends.
func (c *Coordinator) runTerm(beginTerm func(*Coordinator) error) error {
	defer c.cancel()
	n := c.Node
	current, stored := n.GetTopology(), new(topology.Topology)
	err := n.viewSystemGroup(func(reader storage.Reader) error {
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
	if stored.Version > 0 && stored.ClusterID != current.ClusterID {
		claim.ForkClusterID, claim.Deletes = current.ClusterID, []string{formerRepositoriesKey}
	}
	isFirstAfterCopy := n.HasCopiedDisk.Load() && !n.IsRegistered.Load()
	if claim.ForkClusterID != "" || isFirstAfterCopy {
		current = n.supersedeLaterCopies(current, claim.ForkClusterID != "")
	}
	// Only that, init and the recovery of the system group write a topology outside it.
	if stored.Version < current.Version {
		claim.Delta = current.EncodeDelta(0)
	}
	reply, err := c.execute(&claim)
	if err != nil {
		return err
	}
	c.term = reply.Term
	n.HasCopiedDisk.Store(false)
	if err := beginTerm(c); err != nil {
		return err
	}
	c.followLeadership()
	n.Logger.Info("stopped being the coordinator", "term", c.term)
	return nil
}

// followLeadership returns when the term has ended.
func (c *Coordinator) followLeadership() {
	var leaderlessTimeout <-chan time.Time
	for changed := c.Node.Host.Changes(); c.checkTerm() == nil; changed = c.Node.Host.Changes() {
		status, _ := c.Node.Host.GetStatus(base.SystemGroup)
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
	err := c.Node.viewSystemGroup(func(reader storage.Reader) (err error) {
		storedTerm, err = readCounter(reader, termKey)
		return err
	})
	return err == nil && storedTerm == c.term
}

// IsServing reports whether the term lasts, and this node leads the system group.
func (c *Coordinator) IsServing() bool {
	status, _ := c.Node.Host.GetStatus(base.SystemGroup)
	return c.checkTerm() == nil && status.IsServing && status.Term == c.raftTerm.Load()
}

// Context returns a context that ends with the term.
func (c *Coordinator) Context() context.Context { return c.ctx }

// End ends the term. The next one starts at once if this node still leads the system group.
func (c *Coordinator) End() { c.cancel() }

// GetTerm returns a number that is higher than that of every earlier coordinator term.
func (c *Coordinator) GetTerm() uint64 { return c.term }

// GetTopology returns the topology, including every change that this term has committed.
func (c *Coordinator) GetTopology() *topology.Topology { return c.Node.GetTopology() }

// checkTerm returns ErrNotCoordinator if this node knows that the term has ended.
func (c *Coordinator) checkTerm() error {
	status, hasReplica := c.Node.Host.GetStatus(base.SystemGroup)
	hasOtherLeader := status.Leader != 0 && status.Leader != c.Node.GetID()
	if !hasReplica || hasOtherLeader {
		c.cancel()
	}
	if c.ctx.Err() != nil {
		return ErrNotCoordinator
	}
	return nil
}

// Confirm checks with a quorum that no later term existed when it was called.
func (c *Coordinator) Confirm() error {
	if err := c.Node.Host.ConfirmTerm(base.SystemGroup, c.raftTerm.Load()); err != nil {
		return fmt.Errorf("%w: %w", ErrNotCoordinator, err)
	}
	return c.checkTerm()
}

// EditTopology commits the changes that edit makes, if any.
func (c *Coordinator) EditTopology(edit func(*topology.Editor) error) error {
	return c.Commit(&Writes{}, edit)
}

// Commit commits writes together with the topology changes that edit makes. edit may extend writes.
func (c *Coordinator) Commit(writes *Writes, edit func(*topology.Editor) error) error {
	c.commitMutex.Lock()
	defer c.commitMutex.Unlock()
	current := c.GetTopology()
	editor := current.Edit()
	if err := edit(editor); err != nil {
		return err
	}
	command := &systemCommand{Conditions: writes.Conditions, Puts: writes.Puts, Deletes: writes.Deletes}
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
		c.Node.Host.Propose(proposal)
		select {
		case <-done:
		case <-c.ctx.Done():
			return reply, ErrNotCoordinator
		}
		err = proposal.Err
		if errors.Is(err, multiraft.ErrNotProposed) || errors.Is(err, multiraft.ErrNotLeader) {
			_ = syncutil.Sleep(c.ctx, MinRetryDelay)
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

// LogFailure logs err as that of operation, unless it is nil or the end of the term.
func (c *Coordinator) LogFailure(operation string, err error) {
	if err != nil && !errors.Is(err, ErrNotCoordinator) {
		c.Node.Logger.Error("coordinator cannot "+operation, "error", err)
	}
}
