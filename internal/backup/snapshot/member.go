package snapshot

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/window"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// member carries out the actions of a barrier.Node. ACQUIRE and CUT run to completion on the
// goroutine that read them from the network, so a hold waits for no scheduler hand-off.
type member struct {
	*Service
	id base.NodeID

	mutex    sync.Mutex
	node     *barrier.Node
	timer    *time.Timer
	isClosed bool

	hold          *multiraft.Hold
	holdStartTime time.Time
	holdTimeout   time.Duration
	// pin passes to the export goroutine when that starts.
	pin          *storage.Pin
	cancelExport context.CancelFunc
	exports      sync.WaitGroup
}

func newMember(service *Service) *member {
	id := service.config.Member.GetID()
	m := &member{Service: service, id: id, node: barrier.NewNode(id, rand.Uint64())}
	m.timer = time.AfterFunc(barrier.Never, func() { m.handle(m.node.Tick) })
	return m
}

func (m *member) close() {
	m.mutex.Lock()
	m.isClosed = true
	m.timer.Stop()
	m.openGate()
	m.unpin()
	m.mutex.Unlock()
	m.exports.Wait()
}

// handle passes one event to the state machine and carries out the resulting actions.
func (m *member) handle(event func(now time.Duration) []barrier.Action) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isClosed {
		return
	}
	for actions := event(m.getMonotonicTime()); len(actions) > 0; {
		actions = append(actions[1:], m.execute(actions[0])...)
	}
	m.resetTimer(m.timer, m.node.GetDeadline())
}

// execute starts one action. If that has an immediate answer, it returns the actions that follow from it.
func (m *member) execute(action barrier.Action) []barrier.Action {
	switch action := action.(type) {
	case barrier.Send:
		m.send(action)
	case barrier.SuspendChanges:
		m.config.Host.SuspendChanges(action.Timeout)
	case barrier.ResumeChanges:
		m.config.Host.ResumeChanges()
	case barrier.ListLeaderships:
		if fault.Inject(PointMemberPrepare) == nil {
			return m.node.OnLeadershipsListed(m.getMonotonicTime(), action.Attempt, m.listLeaderships(action.Generation))
		}
	case barrier.CloseGate:
		appliedTerms, err := m.closeGate(action)
		return m.node.OnGateClosed(m.getMonotonicTime(), action.Attempt, appliedTerms, err)
	case barrier.OpenGate:
		m.openGate()
	case barrier.Pin:
		return m.cut(action)
	case barrier.Validate:
		go func() {
			err := m.confirmLeaderships(action)
			m.handle(func(now time.Duration) []barrier.Action { return m.node.OnValidated(now, action.Attempt, err) })
		}()
	case barrier.Export:
		m.startExport(action)
	case barrier.Unpin:
		m.unpin()
	}
	return nil
}

// listLeaderships omits a shard whose new leader has yet to apply an entry of its term: ACQUIRE
// would be refused for it, whereas PREPARE can ask again at no cost to writers.
func (m *member) listLeaderships(generation base.Generation) (leaderships []barrier.Leadership) {
	for _, replica := range m.config.Host.ListReplicas() {
		if replica.IsServing && replica.Group.Generation() == generation {
			leaderships = append(leaderships, barrier.Leadership{Shard: replica.Group.Shard(), Term: replica.Term})
		}
	}
	return leaderships
}

func (m *member) closeGate(action barrier.CloseGate) (appliedTerms []uint64, err error) {
	m.holdStartTime, m.holdTimeout = time.Now(), action.Timeout
	if m.hold, err = m.config.Host.Hold(action.Timeout); err != nil {
		return nil, err
	}
	if action.ShouldPauseLog {
		m.hold.PauseLog()
	}
	window.MarkBarrier()
	if !isBarrierEnabled {
		m.hold.Release()
	}
	appliedTerms = make([]uint64, len(action.Leaderships))
	for index, leadership := range action.Leaderships {
		if term, isServing := m.config.Host.GetServingTerm(base.NewGroupID(action.Generation, leadership.Shard)); isServing {
			appliedTerms[index] = term
		}
	}
	return appliedTerms, fault.Inject(PointMemberAcquire)
}

func (m *member) openGate() {
	if m.hold != nil {
		m.hold.Release()
		m.hold = nil
		holdSeconds.Observe(min(time.Since(m.holdStartTime), m.holdTimeout).Seconds())
	}
}

func (m *member) cut(action barrier.Pin) []barrier.Action {
	err := fault.Inject(PointMemberCut)
	if err == nil {
		m.pin, err = m.pinShards(action.Generation, action.Leaderships)
	}
	isHoldUnbroken := m.hold.IsUnbroken() || !isBarrierEnabled
	return m.node.OnPinned(m.getMonotonicTime(), action.Attempt, isHoldUnbroken, err)
}

func (m *member) pinShards(generation base.Generation, leaderships []barrier.Leadership) (*storage.Pin, error) {
	groups := make([]base.GroupID, len(leaderships))
	for index, leadership := range leaderships {
		groups[index] = base.NewGroupID(generation, leadership.Shard)
	}
	return m.config.Engine.Pin(groups)
}

func (m *member) unpin() {
	if m.pin != nil {
		m.pin.Close()
	}
	if m.cancelExport != nil {
		m.cancelExport()
	}
	m.pin, m.cancelExport = nil, nil
}

func (m *member) confirmLeaderships(action barrier.Validate) error {
	if err := fault.Inject(PointMemberValidate); err != nil {
		return err
	}
	var pending sync.WaitGroup
	pending.Add(len(action.Leaderships))
	done := multiraft.CompleterFunc(pending.Done)
	confirmations := make([]*multiraft.Confirmation, len(action.Leaderships))
	for index, leadership := range action.Leaderships {
		confirmations[index] = &multiraft.Confirmation{Group: base.NewGroupID(action.Generation, leadership.Shard), Term: leadership.Term, Done: done}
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
