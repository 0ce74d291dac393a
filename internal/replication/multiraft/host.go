package multiraft

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/transfer"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

// minEntryBytes keeps the log's index, of about 30 bytes an entry, under a thirty-second of the memory budget.
const minEntryBytes = 512

const hungLogTimeout = 10 * time.Second

// ErrStopped means that the host was closed or has failed.
var ErrStopped = errors.New("replication has stopped")

// Config configures a Host.
type Config struct {
	Node         base.NodeID
	LogDirectory string
	Engine       *storage.Engine
	Transport    *transport.Transport
	Pacer        *pace.Pacer
	// MemoryBytes is the node's memory budget, from which the queue and log sizes follow.
	MemoryBytes int64
	// ReplicationMemory is charged for the queues, ApplyMemory for uncommitted batches, and
	// TransferMemory for the buffers of state transfers. Each may be nil.
	ReplicationMemory, ApplyMemory, TransferMemory *memory.Account
	OpenStateMachine                               OpenStateMachineFunc
	Logger                                         *slog.Logger
	// Seed, unless 0, fixes the random election timeouts.
	Seed uint64
	// LogFileSystem holds LogDirectory. The default is that of the operating system.
	LogFileSystem vfs.FS
}

// Host runs a Core on the real log, network and engine. Its methods are safe for concurrent use.
//
// There is no goroutine for the Core: whichever goroutine has an input runs it under coreMutex.
type Host struct {
	config    Config
	log       *raftlog.Log
	startTime time.Time
	gate      *gate
	// The system group has its own apply worker, outside the gate.
	shardPool, systemPool *applyPool
	replicas              replicaTable
	transfers             *transfer.Service
	tags                  tagReceiver

	coreMutex sync.Mutex
	core      *Core
	isRunning bool
	timer     *time.Timer
	// timerDeadline is when timer fires, in the Core's time.
	timerDeadline time.Duration
	roundTimers
	outboxes map[base.NodeID]*outbox
	// unsent lists the outboxes that the holder of coreMutex must send.
	unsent []*outbox
	// announced lists the entries that it must pass to prefetchEntries.
	announced []announcedEntries

	frameSpace    frameSpace
	proposals     inbox[*Proposal]
	confirmations inbox[*Confirmation]
	// drainMutex is held from taking proposals until the Core has them, which keeps their order.
	drainMutex    sync.Mutex
	backlogSignal chan struct{}
	// extensionCount counts the extended proposals that the policy of rounds has not seen yet.
	extensionCount atomic.Int64

	// lifetime ends when the host stops. background counts the goroutines that Close waits for.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup
	failed     chan error
}

// Open replays the log and opens the state machines. The host neither sends nor applies anything
// until Start. Damage is reported as an error that wraps base.ErrCorrupt.
func Open(config Config) (*Host, error) {
	h := &Host{config: config, startTime: time.Now(), gate: newGate(), failed: make(chan error, 1), timer: time.NewTimer(0)}
	h.outboxes, h.backlogSignal = map[base.NodeID]*outbox{}, make(chan struct{}, 1)
	h.roundTimers = roundTimers{roundTime: h.startTime, roundTimer: time.NewTimer(0), syncTime: h.startTime, syncTimer: time.NewTimer(0)}
	h.gate.pacer = config.Pacer
	h.lifetime, h.cancel = context.WithCancel(context.Background())
	h.proposals.signal, h.confirmations.signal = make(chan struct{}, 1), make(chan struct{}, 1)
	h.shardPool, h.systemPool = newApplyPool(h, h.gate, getApplyWorkerCount()), newApplyPool(h, newGate(), 1)
	// Damage that is found meanwhile is reported once the Core exists.
	opened := make(chan struct{})
	defer close(opened)
	config.Engine.HandleDamage(func(group base.GroupID, cause error) {
		<-opened
		if h.core != nil {
			h.ReportDamage(group, cause)
		}
	})
	retainedLogBytes := computeRetainedLogBytes(config.MemoryBytes, config.Engine.GetDiskSpace().TotalBytes)
	recovery, err := h.replayLog(min(retainedLogBytes/8, 64<<20))
	if err != nil {
		return nil, err
	}
	for _, group := range recovery.ListGroups() {
		if err := h.openStoredReplica(group, recovery.groups[group]); err != nil {
			return nil, errors.Join(err, h.log.Close())
		}
	}
	var detector *transport.FailureDetector
	if config.Transport != nil { // An offline host has none.
		detector = config.Transport.FailureDetector
	}
	h.core, err = NewCore(CoreConfig{
		Node: config.Node, Environment: hostEnvironment{h}, Logger: config.Logger, FailureDetector: detector,
		Random:           rand.New(rand.NewPCG(cmp.Or(config.Seed, rand.Uint64()), uint64(config.Node))),
		IsPacketBound:    config.Transport.IsPacketBound,
		Admission:        config.Pacer.GetAdmission(),
		RetainedLogBytes: retainedLogBytes, MinEntryBytes: minEntryBytes, QueueBytes: computeQueueBytes(config.MemoryBytes, config.Engine.GetDiskSpace().ReserveBytes),
	}, recovery)
	if err != nil {
		return nil, errors.Join(err, h.log.Close())
	}
	h.core.limitAdmission(config.Pacer.GetAdmission())
	return h, nil
}

// computeRetainedLogBytes returns CoreConfig.RetainedLogBytes. Deleting keys does not shrink the log, so it must not fill
// a small disk. diskBytes is 0 if it is unknown.
func computeRetainedLogBytes(memoryBytes, diskBytes int64) int64 {
	const minBytes, maxBytes = 16 << 20, 2 << 30
	return max(min(memoryBytes/2, cmp.Or(diskBytes/8, maxBytes), maxBytes), minBytes)
}

// computeQueueBytes returns CoreConfig.QueueBytes. Under overload the queues hold about ten times that:
// each of the two log frames has twice as much, and keeps its entries beside their encoded copies.
// Below 16 MiB, large values lose throughput (journal/memory-budget.md).
// The queued entries are stored even if the disk becomes nearly full, so they must also fit in its reserveBytes,
// which is 0 if it is unknown.
func computeQueueBytes(memoryBytes, reserveBytes int64) int64 {
	byteCount := max(min(memoryBytes/64, 64<<20), min(memoryBytes/16, 16<<20))
	return max(min(byteCount, cmp.Or(reserveBytes/8, byteCount)), 4<<20)
}

func (h *Host) replayLog(segmentBytes int64) (*Recovery, error) {
	engine := h.config.Engine
	storedGroups, err := engine.ListGroups()
	if err != nil {
		return nil, err
	}
	appliedByGroup := map[base.GroupID]storage.Applied{}
	for _, id := range storedGroups {
		group, err := engine.OpenGroup(id)
		if err != nil {
			return nil, err
		}
		appliedByGroup[id] = group.GetApplied()
	}
	recovery := NewRecovery(func(group base.GroupID) storage.Applied { return appliedByGroup[group] })
	h.log, err = raftlog.Open(h.config.LogDirectory, raftlog.Options{SegmentBytes: segmentBytes, FileSystem: h.config.LogFileSystem, Stopping: h.lifetime.Done()}, recovery.Replay)
	if err != nil {
		return nil, fmt.Errorf("open the Raft log: %w", err)
	}
	recovery.Finish()
	if err := h.reconcileEngine(recovery, appliedByGroup); err != nil {
		return nil, errors.Join(err, h.log.Close())
	}
	return recovery, nil
}

// reconcileEngine checks that the log and the engine hold the same groups, and finishes the
// removals that a crash interrupted.
func (h *Host) reconcileEngine(recovery *Recovery, appliedByGroup map[base.GroupID]storage.Applied) error {
	for id, logged := range recovery.groups {
		// Staged data is in no log entry, so a replay would not bring it back.
		if _, isStored := appliedByGroup[id]; !isStored && !logged.isDamaged && id.Generation().IsRestored() && len(logged.initialVoters) > 0 {
			return fmt.Errorf("%s started from restored data but is missing from the engine: %w", id, base.ErrCorrupt)
		}
	}
	for id, applied := range appliedByGroup {
		if recovery.IsRemoved(id) {
			if err := h.config.Engine.DropGroup(id); err != nil {
				return err
			}
		} else if recovery.groups[id] == nil && applied.Index > bootstrapIndex {
			return fmt.Errorf("%s has applied index %d but is missing from the log: %w", id, applied.Index, base.ErrCorrupt)
		}
	}
	return nil
}

// Start begins replication.
func (h *Host) Start() {
	h.startTransfers()
	h.coreMutex.Lock()
	h.isRunning = h.lifetime.Err() == nil
	h.coreMutex.Unlock()
	h.config.Transport.Receive(transport.LaneRaft, h.receiveBatch)
	h.config.Transport.OnPeerDown(func(node base.NodeID) { h.run(func(core *Core) { core.ReportPeerDown(node) }) })
	h.background.Go(h.runLogWriter)
	h.background.Go(h.runTimers)
	h.background.Go(h.watchReadErrors)
	h.background.Go(h.checkLeadersOfDamagedReplicas)
	h.background.Go(h.releaseLogSpace)
	h.background.Go(h.runProposer)
	h.shardPool.start()
	h.systemPool.start()
}

// Close stops replication and fails the outstanding requests. It leaves the engine open.
func (h *Host) Close() error {
	h.stop()
	h.background.Wait()
	return h.log.Close()
}

// Failed delivers the error that stopped the host: ErrOutdatedDisk, ErrDiverged, base.ErrCorrupt or an I/O error.
func (h *Host) Failed() <-chan error { return h.failed }

func (h *Host) fail(err error) {
	if h.lifetime.Err() == nil {
		select {
		case h.failed <- err:
		default:
		}
	}
	h.stop()
}

func (h *Host) stop() {
	h.coreMutex.Lock()
	h.cancel()
	h.isRunning = false
	h.core.Propose(h.proposals.close()...)
	h.core.Confirm(h.confirmations.close()...)
	h.core.Stop()
	completed := h.core.TakeCompleted()
	h.coreMutex.Unlock()
	h.gate.breakHold()
	h.replicas.changes.Notify()
	completeAll(completed)
}

// run passes input to the Core and flushes it. It reports false if the host has stopped.
func (h *Host) run(input func(*Core)) bool {
	h.coreMutex.Lock()
	if h.lifetime.Err() != nil {
		h.coreMutex.Unlock()
		return false
	}
	input(h.core)
	completed := h.flushLocked()
	if h.core.HasLogWrite() && (!h.isSyncDelayed || h.getSyncDelayLocked() == 0) {
		syncutil.Wake(h.proposals.signal)
	}
	h.unlockAndSend()
	completeAll(completed)
	return true
}

func (h *Host) flushLocked() []Completer {
	if !h.isRunning {
		return nil
	}
	h.core.Flush()
	h.frameSpace.setFull(h.core.IsFrameFull())
	if deadline := h.core.GetDeadline(); deadline != h.timerDeadline {
		h.timerDeadline = deadline
		h.timer.Reset(deadline - time.Since(h.startTime))
	}
	h.systemPool.dispatch(h.core.now)
	return h.core.TakeCompleted()
}

func completeAll(completed []Completer) {
	for _, completer := range completed {
		completer.Complete()
	}
}

func (h *Host) receiveBatch(from base.NodeID, payload []byte) {
	h.tags.receiveTag(from, payload)
	h.frameSpace.wait()
	var err error
	isFatal := false
	h.run(func(core *Core) {
		err = core.Receive(from, payload)
		isFatal = errors.Is(err, ErrOutdatedDisk) || errors.Is(err, ErrDiverged)
		if isFatal {
			h.isRunning = false // Nothing more may be sent, not even by this Flush.
		}
	})
	if isFatal {
		h.fail(err)
	} else if err != nil {
		h.config.Logger.Warn("dropped an unreadable batch", "peer", from, "error", err)
	}
}

// runLogWriter also takes the proposals. Those that arrive during a sync could not be applied
// before the next one anyway, so waiting for it batches them at little cost in latency, and a lone
// write waits for nothing.
func (h *Host) runLogWriter() {
	var position raftlog.Position
	var frame []byte
	for {
		h.coreMutex.Lock()
		if h.lifetime.Err() != nil {
			h.coreMutex.Unlock()
			return
		}
		if frame != nil {
			h.core.FinishLogWrite(position)
		}
		h.updateDiskStateLocked()
		h.takeRequestsLocked(frame != nil)
		completed := h.flushLocked()
		frame = h.takeLogWriteLocked()
		h.frameSpace.setFull(h.core.IsFrameFull())
		h.unlockAndSend()
		completeAll(completed)
		if frame == nil {
			select {
			case <-h.proposals.signal:
			case <-h.syncTimer.C:
			case <-h.lifetime.Done():
			}
			continue
		}
		start := time.Now()
		_ = fault.Inject("multiraft.log.append") // Only a delay is meaningful here.
		var err error
		position, err = h.log.Append(frame)
		if err != nil {
			h.fail(fmt.Errorf("write the Raft log: %w", err))
			return
		}
		duration := time.Since(start)
		h.config.Pacer.ObserveSync(duration)
		logSyncSeconds.Observe(duration.Seconds())
		logWrittenBytes.Add(float64(len(frame)))
	}
}

// runTimers also takes the quorum checks, which must not wait for the disk.
func (h *Host) runTimers() {
	var chargedBytes int64
	for {
		select {
		case <-h.confirmations.signal:
			h.run(func(core *Core) { h.confirmations.drain(core.Confirm) })
		case <-h.roundTimer.C:
			h.run(func(*Core) { h.takeRequestsLocked(false) })
		case <-h.timer.C:
			h.run(func(core *Core) {
				h.timerDeadline = 0
				h.updateDiskStateLocked()
				h.takeRequestsLocked(false)
				logRetainedBytes.Set(float64(core.GetLogBytes()))
				applyQueueBytes.Set(float64(core.applyBytes.Load()))
				previousBytes := chargedBytes
				chargedBytes = core.getHeldBytes()
				h.config.ReplicationMemory.ChargeBytes(chargedBytes)
				h.config.ReplicationMemory.ReleaseBytes(previousBytes)
			})
		case <-h.config.Engine.Failed():
			h.fail(h.config.Engine.Err())
			return
		case <-h.lifetime.Done():
			return
		}
	}
}

// Confirm submits quorum checks.
func (h *Host) Confirm(confirmations ...*Confirmation) {
	if h.confirmations.add(confirmations, 0) == 0 {
		for _, confirmation := range confirmations {
			confirmation.Err = ErrNotProposed
			confirmation.Done.Complete()
		}
	}
}

// ConfirmTerm is the blocking form of Confirm, for one group.
func (h *Host) ConfirmTerm(group base.GroupID, term uint64) error {
	done := make(chan struct{})
	confirmation := &Confirmation{Group: group, Term: term, Done: CompleterFunc(func() { close(done) })}
	h.Confirm(confirmation)
	<-done
	return confirmation.Err
}

// Hold closes the apply gate for all shards until Release, an election that this node wins, or until a timer of
// timeout and then one of gracePeriod have fired. It returns once no apply batch is being committed.
func (h *Host) Hold(timeout, gracePeriod time.Duration) (*Hold, error) {
	return h.gate.close(timeout, gracePeriod)
}

// GetLastHoldTime returns the last time at which the apply gate was closed, or the zero time.
func (h *Host) GetLastHoldTime() time.Time { return h.gate.getLastHoldTime() }

// SuspendChanges stops voluntary leadership and membership changes of shards for timeout.
func (h *Host) SuspendChanges(timeout time.Duration) {
	h.run(func(core *Core) { core.SuspendChanges(timeout) })
}

// ResumeChanges ends SuspendChanges.
func (h *Host) ResumeChanges() { h.SuspendChanges(0) }

// HandOverLeadership passes every leadership on that another voter can take, and declines new ones
// from then on. It returns when that is done and no proposal is undecided.
func (h *Host) HandOverLeadership(ctx context.Context) error {
	for {
		isDone := false
		if !h.run(func(core *Core) { core.BeginHandOver(); isDone = core.IsHandOverDone() }) {
			return ErrStopped
		}
		if isDone {
			return nil
		}
		select {
		case <-time.After(waitInterval):
		case <-ctx.Done():
			return fmt.Errorf("hand leadership over: %w", ctx.Err())
		}
	}
}

// CheckLogHealth returns an error while a write of the log has been hanging for long.
func (h *Host) CheckLogHealth() error {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	if duration := h.core.now - h.core.progressTime; h.core.isWriting && duration > hungLogTimeout {
		return fmt.Errorf("a write of the Raft log has not finished in %v", hungLogTimeout)
	}
	return nil
}

// IsPeerUp reports whether node is this node, or shares a group with it and is reachable.
func (h *Host) IsPeerUp(node base.NodeID) bool {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	return h.core.IsPeerUp(node)
}
