package cluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/incarnation"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
)

// Coordinator is one term of this node as leader of the system group, with each subpackage's part in it.
type Coordinator struct {
	*system.Coordinator
	*health.Monitor
	*incarnation.Claimant
	*lease.Grantor
	reform.Records
	controller   *membership.Controller
	timelineTerm *timeline.Term
}

// RunAsCoordinator runs task in a goroutine of its own at the start of each of this node's terms
// as coordinator. ctx ends with the term. Call it before Start.
func (m *Member) RunAsCoordinator(task func(ctx context.Context, coordinator *Coordinator)) {
	m.coordinatorTasks = append(m.coordinatorTasks, task)
}

// GetCoordinator returns the current term if this node is the coordinator, else nil.
func (m *Member) GetCoordinator() *Coordinator {
	if coordinator := m.coordinator.Load(); coordinator != nil && coordinator.IsServing() {
		return coordinator
	}
	return nil
}

// beginTerm publishes a claimed term, and starts its tasks.
func (m *Member) beginTerm(term *system.Coordinator) error {
	claimant, err := incarnation.NewClaimant(term, m.lease)
	if err != nil {
		return err
	}
	monitor, timelineTerm := m.reporter.BeginTerm(term), m.timelines.BeginTerm(term)
	c := &Coordinator{term, monitor, claimant, m.lease.BeginTerm(term, claimant, timelineTerm), reform.Records{Coordinator: term}, membership.NewController(monitor), timelineTerm}
	m.coordinator.Store(c)
	m.Logger.Info("became the coordinator", "term", term.GetTerm())
	m.Routines.Go(c.controller.ManagePlacement)
	m.Routines.Go(c.ExpireBlameMarks)
	go func() {
		if timelineTerm.ConfirmTimeline() {
			go c.ClaimIncarnations()
			go c.EndTimelineWait()
			go c.MaintainRegister()
			c.MaintainFence()
		}
	}()
	for _, task := range m.coordinatorTasks {
		go task(term.Context(), c)
	}
	return nil
}

// selectTermPart returns a function that applies selectPart to the result of GetCoordinator, unless that is nil.
func selectTermPart[Part any](m *Member, selectPart func(*Coordinator) *Part) func() *Part {
	return func() *Part {
		if coordinator := m.GetCoordinator(); coordinator != nil {
			return selectPart(coordinator)
		}
		return nil
	}
}
