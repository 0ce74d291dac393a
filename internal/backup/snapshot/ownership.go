package snapshot

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// errLeftSeries fails an action of the manager while the cluster changes its series. The manager then plans another.
var errLeftSeries = errors.New("the cluster has left series")

func (c *coordinator) getOwnership() catalog.Ownership {
	isObserving := c.system.IsObserving() // A loss is in the topology before the observation ends.
	current := c.system.GetTopology()
	scope := witness.GetScope(current)
	ownership := catalog.Ownership{LossCount: scope.LossCount, IsObserving: isObserving}
	if current.ClusterVersion.Supports(base.FeatureIncarnations) {
		ownership.Scope = new(scope.GetNumber())
	}
	return ownership
}

// followOwnership passes the state of the incarnation on to the manager until the term ends.
func (c *coordinator) followOwnership() {
	for c.ctx.Err() == nil {
		changed := c.system.GetIncarnationChanges()
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.SetOwnership(now, c.getOwnership()) })
		select {
		case <-changed:
		case <-c.ctx.Done():
		}
	}
}

// requireSeries returns nil once the cluster may extend series and delete its objects.
func (c *coordinator) requireSeries(ctx context.Context, series string) error {
	if err := c.system.RequireIncarnation(ctx); err != nil {
		return err
	}
	if header := c.getHeader(); header.Series != series || header.LossCount < c.getOwnership().LossCount {
		return fmt.Errorf("%w %s", errLeftSeries, series)
	}
	return nil
}

// requireStatement is requireSeries for the statement with the given number. The first one changes nothing that
// exists, and is what identifies the repository to the claim of the incarnation.
func (c *coordinator) requireStatement(ctx context.Context, series string, number uint64) error {
	if number == 1 {
		return nil
	}
	return c.requireSeries(ctx, series)
}
