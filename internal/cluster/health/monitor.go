package health

import (
	"context"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

// Monitor is the coordinator's view of the health of all nodes during one term.
type Monitor struct {
	*system.Coordinator
	prober   *Prober
	received *receivedReports
	blames   blameHistory
}

// BeginTerm returns the Monitor of term. Calls must not overlap.
func (r *Reporter) BeginTerm(term *system.Coordinator) *Monitor {
	// Nodes repeat their reports only in a new Raft term.
	if r.received == nil || !r.received.startTime.Equal(term.ElectionTime) {
		r.received = &receivedReports{
			startTime:        term.ElectionTime,
			reports:          make(map[base.NodeID]nodeReport),
			released:         make(map[base.GroupID]releasedLeadership),
			unsavedSequences: make(map[base.NodeID]uint64),
			probing:          make(map[base.NodeID]bool),
		}
	}
	return &Monitor{Coordinator: term, prober: r.prober, received: r.received}
}

// Listen serves this package's calls. getMonitor returns nil unless node is the coordinator.
func Listen(node *system.Node, getMonitor func() *Monitor) {
	peers := node.Transport
	pingMethod.Handle(peers, func(context.Context, base.NodeID, struct{}) (struct{}, error) {
		if node.StaysOut.Load() {
			return struct{}{}, system.ErrStaysOut
		}
		return struct{}{}, nil
	})
	system.ServeRelay(peers, pingMethod)
	system.HandleAsCoordinator(peers, getMonitor, reportMethod, (*Monitor).handleReport)
	system.HandleAsCoordinator(peers, getMonitor, suspectMethod, (*Monitor).handleSuspect)
}

// ReportChanges returns a channel that is closed when a node next reports other leaderships or problems.
func (m *Monitor) ReportChanges() <-chan struct{} { return m.received.changes.Changes() }

// IsSlow reports whether node passes its leaderships on, according to its last report.
func (m *Monitor) IsSlow(node base.NodeID) bool {
	m.received.mutex.Lock()
	defer m.received.mutex.Unlock()
	return m.received.reports[node].IsSlow
}

// DiscardFormerReport drops the report of node, unless the process incarnation has sent it.
func (m *Monitor) DiscardFormerReport(node base.NodeID, incarnation uint64) {
	m.received.mutex.Lock()
	defer m.received.mutex.Unlock()
	if m.received.reports[node].Incarnation != incarnation {
		delete(m.received.reports, node)
	}
}

// receivedReports is the coordinator's volatile knowledge. A new Raft term starts it afresh, unless
// the coordinator term continues.
type receivedReports struct {
	startTime        time.Time
	mutex            sync.Mutex
	reports          map[base.NodeID]nodeReport
	released         map[base.GroupID]releasedLeadership
	unsavedSequences map[base.NodeID]uint64
	// probing holds the nodes with a probe in flight.
	probing map[base.NodeID]bool
	changes syncutil.Notifier
}
