package snapshot

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// getBranchTimeline returns repository.Manifest.Timeline.
func getBranchTimeline(current *topology.Topology) string {
	return string(current.Documents[topology.TimelineKey])
}

// recordSeriesStart stores the repository.SeriesStart of the series whose first statement is being staged.
func (c *coordinator) recordSeriesStart(ctx context.Context, store *repository.Repository, action catalog.Stage) error {
	header := c.getHeader()
	if header.GetTarget() != action.Target {
		return fmt.Errorf("%w %s", errLeftSeries, action.Series)
	}
	restores, err := c.config.ListForeignRestores(c.system)
	if err != nil {
		return err
	}
	start := repository.SeriesStart{Series: action.Series, Time: action.Change.Time, Scope: header.Lineage.Scope, Predecessors: slices.Clone(header.Lineage.Predecessors),
		LastSnapshot: header.Lineage.LastSnapshot, Generation: header.Lineage.Generation, ForeignRestores: restores}
	current := c.system.GetTopology()
	start.Timeline, start.Register = getBranchTimeline(current), witness.GetChain(current).GetHead().Register
	registers := c.system.Node.Witness.GetStore(current).WithLocation(action.Repository).WithTimeout(catalog.CommitTimeout)
	for index := range start.Predecessors {
		predecessor := &start.Predecessors[index]
		if predecessor.Scope == nil || repository.IsSameScope(predecessor.Scope, start.Scope) || !repository.IsSameLocation(predecessor.Repository, action.Repository) {
			continue
		}
		incarnation, err := registers.WithScopeNumber(*predecessor.Scope).ReadIncarnation(ctx)
		if err != nil && !errors.Is(err, witness.ErrNotMounted) {
			return err
		}
		predecessor.Incarnation = incarnation.Number
		if predecessor.HeadNumber, err = store.FindHeadNumber(ctx, predecessor.Series); err != nil {
			return err
		}
	}
	return store.WriteSeriesStart(ctx, start)
}
