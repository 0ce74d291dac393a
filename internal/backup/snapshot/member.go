package snapshot

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/checksum"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// readCheckTimeout bounds how long a late leader waits for the reads that began before its pin.
const readCheckTimeout = time.Second

// member implements barrier.Server. ACQUIRE and CUT run to completion on the goroutine that read
// them from the network, so a hold waits for no scheduler hand-off.
type member struct {
	*Service
	id base.NodeID

	// mutex is shared by the two members of a node.
	mutex    *sync.Mutex
	node     *barrier.Node
	executor *barrier.Executor
	timer    *time.Timer
	isClosed bool

	// tag is nil while the member has none.
	tag *barrier.Tag
	// holdNumber identifies the last hold.
	holdNumber uint64
	// pin passes to the export goroutine when that starts. changesPin has the same changes without the state.
	pin, changesPin *storage.Pin
	cancelExport    context.CancelFunc
	// clocks and dueKeys belong to the last hold.
	clocks  kv.CutClocks
	dueKeys *kv.DueKeyListing
	// statePin and closeStatePin are nil without a state pin.
	statePin      *checksum.Pin
	closeStatePin func()
}

// newMembers returns one member for cuts and one for checksum rounds, so that neither ends an attempt of the other.
func newMembers(service *Service) (cutMember, roundMember *member) {
	node, mutex := barrier.NewNode(service.config.Member.GetID(), rand.Uint64()|1), new(sync.Mutex)
	return newMember(service, node, mutex), newMember(service, node.NewSibling(), mutex)
}

func newMember(service *Service, node *barrier.Node, mutex *sync.Mutex) *member {
	m := &member{Service: service, id: service.config.Member.GetID(), node: node, mutex: mutex}
	m.executor = barrier.NewExecutor(m.node, m)
	m.timer = time.AfterFunc(barrier.Never, func() { m.handle(m.node.Tick) })
	return m
}

func (m *member) close() {
	m.mutex.Lock()
	m.isClosed = true
	m.timer.Stop()
	m.executor.Close()
	m.mutex.Unlock()
}

// handle passes one event to the state machine and carries out the resulting actions.
func (m *member) handle(event func(now time.Duration) []barrier.Action) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if !m.isClosed {
		m.executor.Handle(event)
		m.resetTimer(m.timer, m.node.GetDeadline())
	}
}

func (m *member) GetMonotonicTime() time.Duration      { return m.getMonotonicTime() }
func (m *member) SendMessage(send barrier.Send)        { m.send(send) }
func (m *member) SuspendChanges(timeout time.Duration) { m.config.Host.SuspendChanges(timeout) }
func (m *member) ResumeChanges()                       { m.config.Host.ResumeChanges() }

func (m *member) ListServedShards(generation base.Generation) []barrier.Leadership {
	isCut := m.node.GetAttempt().Checksum != barrier.ChecksumOnly
	return barrier.ListServedShards(generation, slices.DeleteFunc(m.config.Host.ListReplicas(), func(status multiraft.ReplicaStatus) bool {
		return !status.IsServing || isCut && m.config.IsRedoPending(status.Group) // An attempt can have started before the recovery.
	}))
}

func (m *member) ListGroups() (groups []base.GroupID, err error) {
	if err := m.injectFault(PointMemberPrepare); err != nil {
		return nil, err
	}
	if !m.node.GetAttempt().IsRecoveryPoint { // Recovery points yield to writers.
		m.config.Pacer.GetAdmission().DrainNetwork()
	}
	return m.config.Host.ListStableGroups(), nil
}

// timedHold reports the duration of a hold when it is released.
type timedHold struct {
	member    *member
	hold      *multiraft.Hold
	startTime time.Time
	timeout   time.Duration
}

func (h timedHold) IsUnbroken() bool {
	return h.member.injectFault(PointMemberCut) == nil && (h.hold.IsUnbroken() || !isBarrierEnabled)
}

func (h timedHold) Release() {
	h.hold.Release()
	h.member.config.Transport.PrioritizeBarrierLane(0)
	holdSeconds.Observe(min(time.Since(h.startTime), h.timeout).Seconds())
}

func (m *member) CloseGate(action barrier.CloseAndPin) (barrier.Hold, error) {
	m.config.Transport.PrioritizeBarrierLane(priorityDuration)
	m.clocks = m.config.Store.StartCutClocks(m.startTime.Add(action.EarliestTime))
	startTime := time.Now()
	hold, err := m.config.Host.Hold(action.Timeout, action.GracePeriod)
	if errors.Is(err, multiraft.ErrAlreadyHeld) {
		return nil, barrier.ErrGateInUse
	} else if err != nil {
		return nil, err
	}
	window.MarkBarrier()
	m.holdNumber, m.dueKeys = hold.GetNumber(), m.config.Store.StartDueKeyListing()
	m.config.Store.RecordMarks(m.holdNumber)
	if !isBarrierEnabled {
		hold.Release()
	}
	if err := m.injectFault(PointMemberAcquire); err != nil {
		hold.Release()
		return nil, err
	}
	return timedHold{m, hold, startTime, action.Timeout + action.GracePeriod}, nil
}

// injectFault needs the mutex.
func (m *member) injectFault(point string) error {
	return injectFault(m.node.GetAttempt().IsRecoveryPoint, point)
}

// PinShards takes both pins for the export, because only EXPORT says whether a shard needs a base.
func (m *member) PinShards(action barrier.Pin) (err error) {
	groups := barrier.ListGroups(action.Generation, action.Leaderships)
	if action.Attempt.Checksum != barrier.ChecksumNone {
		err = m.pinState(action)
	}
	if err == nil && action.Attempt.Checksum != barrier.ChecksumOnly {
		m.pin, err = m.config.Engine.Pin(groups)
	}
	if m.pin != nil {
		m.changesPin, err = m.config.Engine.PinChanges(groups)
	}
	if err == nil && len(groups) > 0 && m.overdueTagCount.Load() > 0 {
		return barrier.ErrLatePin
	}
	return err
}

// takeExportPin returns the pin of the changes, which keeps no old version on disk, unless a shard needs a base.
func (m *member) takeExportPin(action barrier.Export) *storage.Pin {
	taken, other := m.changesPin, m.pin
	if slices.ContainsFunc(action.Leaderships, func(leadership barrier.Leadership) bool {
		// The first export after a restore reads the header.
		return leadership.AfterIndex == repository.StagedIndex || needsState(taken, action.Generation, leadership)
	}) {
		taken, other = other, taken
	}
	other.Close()
	m.pin, m.changesPin = nil, nil
	return taken
}

func (m *member) GetPinnedIndex(group base.GroupID) uint64 {
	applied, _ := m.pin.GetApplied(group) // PinShards has pinned it.
	return applied.Index
}

func (m *member) GetLastIndex(group base.GroupID) uint64 { return m.config.Host.GetLastIndex(group) }

func (m *member) ReleasePin() {
	for _, pin := range []*storage.Pin{m.pin, m.changesPin} {
		if pin != nil {
			pin.Close()
		}
	}
	if m.cancelExport != nil {
		m.cancelExport()
	}
	m.pin, m.changesPin, m.cancelExport = nil, nil, nil
}

func (m *member) StartValidation(action barrier.Validate) {
	holdNumber := m.holdNumber
	go func() {
		result := barrier.Validation{Errors: m.confirmLeaderships(action)}
		if action.ChecksReads {
			result.DoReadsAgree = m.checkReads(holdNumber)
		}
		m.handle(func(now time.Duration) []barrier.Action { return m.node.OnValidated(now, action.Attempt, result) })
		if !action.ChecksReads {
			m.checkReads(holdNumber)
		}
	}()
}

// checkReads reports whether the reads that began before a hold agree with its pins, and tells the node if they do not.
func (m *member) checkReads(holdNumber uint64) bool {
	ctx, cancel := context.WithTimeout(m.ctx, readCheckTimeout)
	defer cancel()
	doReadsAgree := m.config.Store.WaitForReads(ctx, holdNumber)
	if !doReadsAgree {
		m.handle(m.node.OnStaleReads)
	}
	return doReadsAgree
}

func (m *member) confirmLeaderships(action barrier.Validate) map[base.ShardID]error {
	injected := injectFault(action.Attempt.IsRecoveryPoint, PointMemberValidate)
	var pending sync.WaitGroup
	pending.Add(len(action.Leaderships))
	done := multiraft.CompleterFunc(pending.Done)
	confirmations := make([]*multiraft.Confirmation, len(action.Leaderships))
	for index, leadership := range action.Leaderships {
		confirmations[index] = &multiraft.Confirmation{Group: base.NewGroupID(action.Generation, leadership.Shard), Term: leadership.Term, Done: done}
	}
	m.config.Host.Confirm(confirmations...)
	pending.Wait()
	errs := map[base.ShardID]error{}
	for _, confirmation := range confirmations {
		errs[confirmation.Group.Shard()] = cmp.Or(injected, confirmation.Err)
	}
	return errs
}
