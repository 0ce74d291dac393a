package snapshot

import (
	"context"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

const (
	adoptionTimeout      = 5 * time.Second
	adoptionPollInterval = 100 * time.Millisecond
)

// requireCurrentCatalog returns nil once the catalog has the statements that a re-formed system group may have missed, and
// fails after adoptionTimeout. It precedes each scrub, and each command that lists or changes snapshots, holds or the policy.
func (c *coordinator) requireCurrentCatalog(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, adoptionTimeout)
	defer cancel()
	for c.system.MayLackSettings() {
		err := syncutil.Sleep(ctx, adoptionPollInterval)
		if c.ctx.Err() != nil {
			return system.ErrNotCoordinator
		}
		if err != nil {
			return admin.Errorf(admin.ErrConflict, "the re-formed system group has not read the schedule, the retention, the snapshots and the holds "+
				"in the repository yet; see `stillpoint shard recover --last-report` and the coordinator's log, and repeat this command afterwards")
		}
	}
	return nil
}
