package snapshot

import (
	"context"
	"fmt"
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

	// pin passes to the export goroutine when that starts.
	pin          *storage.Pin
	cancelExport context.CancelFunc
	// clocks and dueKeys belong to the last hold.
	clocks  kv.CutClocks
	dueKeys *kv.DueKeyListing
	// statePin and closeStatePin are nil without a state pin.
	statePin      *checksum.Pin
	closeStatePin func()
}

// newMembers returns one member for cuts and one for checksum rounds, so that neither ends an attempt of the other.
func newMembers(service *Service) (cutMember, roundMember *member) {
	node, mutex := barrier.NewNode(service.config.Member.GetID(), rand.Uint64()), new(sync.Mutex)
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

func (m *member) GetServingTerm(group base.GroupID) (uint64, bool) {
	return m.config.Host.GetServingTerm(group)
}

func (m *member) ListGroups() (groups []base.GroupID, err error) {
	if err := m.injectFault(PointMemberPrepare); err != nil {
		return nil, err
	}
	if m.node.GetAttempt().Checksum == barrier.ChecksumOnly {
		return m.config.Host.ListStableGroups(), nil
	}
	if !m.node.GetAttempt().IsRecoveryPoint { // Recovery points yield to writers.
		m.config.Pacer.GetAdmission().DrainNetwork()
	}
	// An attempt can have started before the recovery.
	return slices.DeleteFunc(m.config.Host.ListStableGroups(), m.config.IsRedoPending), nil
}

// timedHold reports the duration of a hold when it is released.
type timedHold struct {
	hold      *multiraft.Hold
	startTime time.Time
	timeout   time.Duration
}

func (h timedHold) IsUnbroken() bool { return h.hold.IsUnbroken() || !isBarrierEnabled }

func (h timedHold) Release() {
	h.hold.Release()
	holdSeconds.Observe(min(time.Since(h.startTime), h.timeout).Seconds())
}

func (m *member) CloseGate(timeout time.Duration) (barrier.Hold, error) {
	m.clocks = m.config.Store.StartCutClocks()
	startTime := time.Now()
	hold, err := m.config.Host.Hold(timeout)
	if err != nil {
		return nil, err
	}
	window.MarkBarrier()
	m.dueKeys = m.config.Store.StartDueKeyListing()
	if !isBarrierEnabled {
		hold.Release()
	}
	if err := m.injectFault(PointMemberAcquire); err != nil {
		hold.Release()
		return nil, err
	}
	return timedHold{hold, startTime, timeout}, nil
}

// injectFault needs the mutex.
func (m *member) injectFault(point string) error {
	return injectFault(m.node.GetAttempt().IsRecoveryPoint, point)
}

// PinShards pins only the changes for the export, which keeps no old version on disk, unless a shard needs a base.
func (m *member) PinShards(action barrier.Pin) (err error) {
	if err := m.injectFault(PointMemberCut); err != nil {
		return err
	}
	if action.Attempt.Checksum != barrier.ChecksumNone {
		err = m.pinState(action)
	}
	if err != nil || action.Attempt.Checksum == barrier.ChecksumOnly {
		return err
	}
	groups := barrier.ListGroups(action.Generation, action.Leaderships)
	m.pin, err = m.config.Engine.PinChanges(groups)
	if err == nil && slices.ContainsFunc(action.Leaderships, func(leadership barrier.Leadership) bool {
		// The first export after a restore reads the header.
		return leadership.AfterIndex == repository.StagedIndex || needsState(m.pin, action.Generation, leadership)
	}) {
		m.pin.Close()
		m.pin, err = m.config.Engine.Pin(groups)
	}
	return err
}

func (m *member) GetPinnedIndex(group base.GroupID) uint64 {
	applied, _ := m.pin.GetApplied(group) // PinShards has pinned it.
	return applied.Index
}

func (m *member) GetLastIndex(group base.GroupID) uint64 { return m.config.Host.GetLastIndex(group) }

func (m *member) ReleasePin() {
	if m.pin != nil {
		m.pin.Close()
	}
	if m.cancelExport != nil {
		m.cancelExport()
	}
	m.pin, m.cancelExport = nil, nil
}

func (m *member) StartValidation(attempt barrier.AttemptID, leaderships []barrier.GroupTerm) {
	go func() {
		err := m.confirmLeaderships(attempt, leaderships)
		m.handle(func(now time.Duration) []barrier.Action { return m.node.OnValidated(now, attempt, err) })
	}()
}

func (m *member) confirmLeaderships(attempt barrier.AttemptID, leaderships []barrier.GroupTerm) error {
	if err := injectFault(attempt.IsRecoveryPoint, PointMemberValidate); err != nil {
		return err
	}
	var pending sync.WaitGroup
	pending.Add(len(leaderships))
	done := multiraft.CompleterFunc(pending.Done)
	confirmations := make([]*multiraft.Confirmation, len(leaderships))
	for index, leadership := range leaderships {
		confirmations[index] = &multiraft.Confirmation{Group: leadership.Group, Term: leadership.Term, Done: done}
	}
	m.config.Host.Confirm(confirmations...)
	pending.Wait()
	for _, confirmation := range confirmations {
		if confirmation.Err != nil {
			return fmt.Errorf("shard %d in term %d: %w", confirmation.Group.Shard(), confirmation.Term, confirmation.Err)
		}
	}
	return nil
}
