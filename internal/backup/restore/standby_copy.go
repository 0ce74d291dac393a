package restore

import (
	"context"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// GetCoordinator returns the Coordinator of term.
func (s *Service) GetCoordinator(term *cluster.Coordinator) *Coordinator {
	return s.core.GetCoordinator(term)
}

// StartStandbyCopy is HandleStart for an operation with IsStandbyCopy.
func (c *Coordinator) StartStandbyCopy(ctx context.Context, request Request, user string) (Operation, error) {
	return c.startOperation(ctx, request, user, true)
}

// CheckRole fails unless the role of the cluster permits an operator's restore.
func CheckRole(current *topology.Topology) error {
	state := site.ReadState(current)
	switch err := state.CheckRole(); {
	case err == nil, state.StoppedGeneration != 0:
		return nil
	case state.Phase == site.PhaseDetached:
		return admin.Errorf(admin.ErrUnavailable, "the detached standby has not stopped following yet")
	default:
		return admin.Errorf(admin.ErrConflict, "only a primary or a detached standby restores: %w", err)
	}
}
