package multiraft

import (
	"cmp"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

const (
	// tickInterval is the period of each leader's upkeep. heartbeatInterval is that of node
	// heartbeats, and of the ticks of an idle node, whose CPU use is mostly wake-ups.
	tickInterval      = 100 * time.Millisecond
	heartbeatInterval = transport.HeartbeatInterval
	// waitInterval is the timer resolution while a replica has no leader or has blocked proposals.
	waitInterval = 10 * time.Millisecond
)

// Environment performs the I/O of a Core. No method may block or call back into the Core.
type Environment interface {
	// GetElapsed returns monotonic time, and GetWallTime the wall clock.
	GetElapsed() time.Duration
	GetWallTime() time.Time
	// Send takes payload, and returns an empty buffer for the next one, or nil. It may lose payload,
	// but must not reorder or duplicate it.
	Send(to base.NodeID, payload []byte) (spare []byte)
	// FetchEntries runs fetch.Read in the background and then calls Core.FinishFetch.
	FetchEntries(fetch *Fetch)
	RemoveLogBefore(segment uint32)
	// PrefetchEntries announces entries that are being logged. The slice is immutable.
	PrefetchEntries(group base.GroupID, entries []raftpb.Entry)
	// Apply queues task. The tasks of one group run in order.
	Apply(task *ApplyTask)
	// GetDurableIndex returns the applied index of group that survives a power loss.
	GetDurableIndex(group base.GroupID) uint64
	RequestFlush()
	// ReceiveState fetches a state in the background, passes it to Core.OfferState if it arrives, and
	// then calls Core.FinishTransfer.
	ReceiveState(transfer Transfer)
	// UpdateStatus reports a change of leader, term or membership. IsServing is never set.
	UpdateStatus(status ReplicaStatus)
	// BreakHold opens the apply gate, because this node won the election of a shard.
	BreakHold()
}

// CoreConfig configures a Core.
type CoreConfig struct {
	Node        base.NodeID
	Environment Environment
	Random      *rand.Rand
	Logger      *slog.Logger
	// FailureDetector decides when a peer is down. The default judges by its batches alone.
	FailureDetector *transport.FailureDetector
	// IsPacketBound, unless nil, is transport.Transport.IsPacketBound.
	IsPacketBound func() bool
	// Admission slows live writes down for a starved catch-up. It may be nil.
	Admission *pace.AdmissionController
	// RetainedLogBytes is the size above which old log segments are removed.
	RetainedLogBytes int64
	// MinEntryBytes is the least that an entry counts towards that size, which bounds the log's index.
	MinEntryBytes int64
	// QueueBytes bounds the uncommitted proposals, and separately the entries that await apply.
	// Twice as much may wait for the log.
	QueueBytes int64
}

// Core is the replication logic of one node. It is not safe for concurrent use. After any inputs,
// the caller runs Flush, then TakeCompleted, and passes TakeLogWrite to the log.
type Core struct {
	CoreConfig
	now time.Duration

	replicas map[base.GroupID]*replica
	// ordered holds the replicas by ascending group, so that iteration is deterministic.
	ordered []*replica
	// removed holds the highest removed replica id of each group.
	removed map[base.GroupID]base.ReplicaID
	// dirty replicas may have Raft output. proposing replicas have queued proposals.
	dirty, proposing []*replica
	// These replicas wait to acknowledge entries, and to receive a state.
	withholding, transferQueue []*replica
	catchUpQueue               []*catchUpStream
	completed                  []Completer

	peerTable
	logWriter
	diskState
	relief reliefPolicy

	nextTickTime time.Duration
	// nextWaitTime is when election timers and queued proposals are next examined, or 0.
	nextWaitTime time.Duration

	encoder          proposalEncoder
	rounds           roundPolicy
	uncommittedBytes int64
	// applyBytes is the size of the queued apply tasks. ApplyTask.Complete lowers it.
	applyBytes        atomic.Int64
	isWaitingForApply atomic.Bool
	// replayingCount is the number of queued tasks that read the log, also those of removed replicas.
	replayingCount atomic.Int64
	// fetchedBytes is the size of the old entries that are loaded for lagging followers.
	fetchedBytes int64

	// hedgeTime is when the unanswered quorum checks are next examined, or 0.
	hedgeTime time.Duration

	confirmationRound uint64
	suspendedUntil    time.Duration
	isHandingOver     bool
	rebuildingUntil   time.Duration
	transferCount     int
	// divergence wraps ErrDiverged once a leader has contradicted an applied entry.
	divergence error
}

// NewCore builds a Core from a replayed log. It returns an error that wraps base.ErrCorrupt if the
// log and the applied state do not fit together.
func NewCore(config CoreConfig, recovery *Recovery) (*Core, error) {
	c := &Core{
		CoreConfig: config,
		now:        config.Environment.GetElapsed(),
		replicas:   map[base.GroupID]*replica{},
		rounds:     roundPolicy{isPacketBound: config.IsPacketBound},
		removed:    recovery.removed,
		diskState:  diskState{availableBytes: math.MaxInt64},
	}
	c.relief.core = c
	c.startPeers(recovery.seenSequences)
	c.startLog(recovery)
	c.updateClockEstimates()
	for _, group := range recovery.ListGroups() {
		stored := recovery.groups[group]
		wasInstalled, err := stored.reconcile(group)
		if err != nil {
			return nil, err
		}
		members, err := loadMembership(group, stored.applied, stored.initialVoters)
		if err != nil {
			return nil, err
		}
		r := c.addReplica(group, stored, members)
		if wasInstalled {
			c.writeReset(r)
		}
	}
	c.writeCheckpoint()
	return c, nil
}

// Flush runs the timers that are due and turns all inputs since the last call into output.
func (c *Core) Flush() {
	c.now = c.Environment.GetElapsed()
	if c.now >= c.nextTickTime {
		c.notePause()
		c.runTick()
	}
	if c.nextWaitTime != 0 && c.now >= c.nextWaitTime {
		c.nextWaitTime = 0
		c.updateAvailability()
		for _, r := range c.ordered {
			r.election.runElectionTimer()
			r.proposals.expireProposals()
		}
	}
	if c.relief.waitDeadline != 0 && c.now >= c.relief.waitDeadline {
		c.relief.startMoves()
	}
	if c.hedgeTime != 0 && c.now >= c.hedgeTime {
		c.hedgeQueries()
	}
	c.processDirty()
	c.proposeQueued()
	c.processDirty()
	c.withholding = slices.DeleteFunc(c.withholding, func(r *replica) bool { return r.backlog.sendWithheld() })
	c.startChunks()
	c.startTransfers()
	c.sendBatches()
}

// GetDeadline returns the monotonic time at which Flush must next be called.
func (c *Core) GetDeadline() time.Duration {
	deadline := c.nextTickTime
	for _, timer := range [...]time.Duration{c.nextWaitTime, c.hedgeTime, c.nextSendTime, c.relief.waitDeadline} {
		deadline = min(deadline, cmp.Or(timer, deadline))
	}
	return deadline
}

// TakeCompleted returns the requests that have an outcome. The caller completes each of them.
func (c *Core) TakeCompleted() []Completer {
	completed := c.completed
	c.completed = nil
	return completed
}

// getHeldBytes returns the memory of the queues and of the log's index.
func (c *Core) getHeldBytes() int64 {
	byteCount := c.uncommittedBytes + c.applyBytes.Load() + c.fetchedBytes + int64(cap(c.next.payload)+cap(c.current.payload))
	for _, segment := range c.segments {
		byteCount += segment.entryCount * int64(unsafe.Sizeof(entryLocation{}))
	}
	return byteCount
}

// Stop fails all outstanding requests. The Core must not be flushed afterwards.
func (c *Core) Stop() {
	for _, r := range c.ordered {
		r.proposals.abandonRequests(ErrNotProposed)
	}
}

func (c *Core) runTick() {
	c.tickPeers()
	c.tickRounds()
	c.relief.tick()
	handOverBudget, isIdle := maxLeaderTransfersPerTick, c.isExpired(c.progressTime, heartbeatInterval)
	haveClocksChanged := c.updateClockEstimates()
	for _, r := range c.ordered {
		if haveClocksChanged {
			r.updateClock()
		}
		if r.lag.isReturning() {
			c.rebuildingUntil = c.now + maxRebuildPause
		}
		r.proposals.expireProposals()
		if r.install != nil {
			continue
		}
		r.quorumChecks.tickConfirmations()
		switch {
		case r.target.IsSuspended:
			r.election.tickSuspended()
		case r.isLeader():
			r.quorumChecks.passResumeCheck() // It starts the check after a pause, which could outlast the wait of the next proposal.
			r.leadership.tickLeader(&handOverBudget)
			isIdle = isIdle && r.leadership.isQuiescent
		default:
			r.election.tickFollower()
		}
	}
	c.tickLog(c.listContacts())
	c.truncateLog()
	c.nextTickTime = c.now + tickInterval
	if isIdle {
		c.nextTickTime = c.now + heartbeatInterval
	}
}

// scheduleWait makes the short timers run within delay.
func (c *Core) scheduleWait(delay time.Duration) {
	if deadline := c.now + max(delay, 1); c.nextWaitTime == 0 || deadline < c.nextWaitTime {
		c.nextWaitTime = deadline
	}
}

func (r *replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.core.dirty = append(r.core.dirty, r)
	}
}

func (c *Core) processDirty() {
	for index := 0; index < len(c.dirty); index++ {
		r := c.dirty[index]
		r.processOutput()
		r.isDirty = false
	}
	clear(c.dirty)
	c.dirty = c.dirty[:0]
}

func (c *Core) findOrderedIndex(group base.GroupID) int {
	index, _ := slices.BinarySearchFunc(c.ordered, group, func(r *replica, group base.GroupID) int {
		return cmp.Compare(r.group, group)
	})
	return index
}

// ReadLogFunc fills buffer from the log at position.
type ReadLogFunc func(buffer []byte, position raftlog.Position) error
