package snapshot

import (
	"context"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// scrubParents reads each restored cut on which later cuts build, because a restore from checkpoints has read only
// its last increments. That check belongs to the restore, so Settings.ScrubInterval does not turn it off. It returns when the term ends.
func (c *coordinator) scrubParents() {
	var generation base.Generation
	isDue := func() bool {
		header := c.manager.GetHeader()
		generation = header.Generation
		return c.system.GetTopology().ClusterVersion.Supports(base.FeatureCheckpointChecks) && header.IsParentNamed && header.ScrubbedGeneration != generation
	}
	for c.ctx.Err() == nil && c.waitUntil(c.ctx, isDue) == nil {
		if err := c.scrubParent(); err != nil {
			c.logFailure("the scrub of the restored cut was interrupted", err)
			_ = syncutil.Sleep(c.ctx, scrubCheckInterval)
			continue
		}
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.RecordParentScrub(now, generation) })
	}
}

// scrubParent reads the newest cut with its ancestors. After damage, it starts new chains, and a full pass marks the affected cuts.
func (c *coordinator) scrubParent() error {
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	pass := c.newScrubber(scrubScope{})
	var err error
	if pass.store, err = c.openRepository(ctx, pass.target.Repository); err != nil {
		return err
	}
	damage, err := pass.checkCut(driver.WithBackgroundPriority(ctx), pass.readNewestCut)
	if damage == "" || err != nil {
		return err
	}
	if err := pass.resetDamagedChains(ctx); err != nil {
		return err
	}
	_, err = c.scrub(ctx, scrubScope{isFull: true})
	return err
}
