package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// maxHandoverDuration is how long a cluster may take cuts after the restore into its replacement. After a restore that it has
// outlived for longer, such as a drill, its stop causes only a warning, unless its writes are paused.
const maxHandoverDuration = time.Hour

// checkRestoresElsewhere fails if the writer of the current series has stopped, and a cluster whose cuts the feed cannot read may have replaced it.
func (c *cutFinder) checkRestoresElsewhere(ctx context.Context, scope *int64) error {
	registers := c.current.getRegisters(&c.writers.client)
	restores, err := registers.ReadRestores(ctx)
	if errors.Is(err, context.DeadlineExceeded) { // Other errors pass, because a reader of cuts needs no access to the registers.
		return wrapObservationError(ctx, err)
	}
	restores = slices.DeleteFunc(restores, func(restore witness.Restore) bool {
		return slices.ContainsFunc(c.graph, func(s *series) bool { return s.getClusterID() == restore.ClusterID })
	})
	if len(restores) == 0 {
		return nil
	}
	isOutlived := func(restore witness.Restore) bool {
		return c.current.getLastTime().Sub(restore.Time) > maxHandoverDuration
	}
	if recent := slices.DeleteFunc(slices.Clone(restores), isOutlived); len(recent) > 0 {
		restores = recent
	} else if notice, _ := registers.ReadNotice(ctx, c.current.Series); notice.WritePause == "" {
		if c.Follows && c.writers.isLongStopped(ctx, c.current, scope) {
			c.warnOnce("%s", describeRestores(restores))
		}
		return nil
	}
	if isRunning, err := c.writers.isRunning(ctx, c.current, scope); err != nil {
		return err
	} else if !isRunning {
		return fmt.Errorf("the cluster of series %s has stopped, and %s; otherwise resume once the cluster runs, or give --to", c.current.Series, describeRestores(restores))
	}
	c.warnOnce("%s", describeRestores(restores))
	return nil
}

func describeRestores(restores []witness.Restore) string {
	var descriptions []string
	for _, restore := range restores {
		descriptions = append(descriptions, fmt.Sprintf("cluster %.100s with the repository %.200q restored %.100s at %s", restore.ClusterID, restore.Repository, restore.CutID, restore.Time.Format(time.RFC3339)))
	}
	return strings.Join(descriptions, ", and ") + "; to follow such a replacement, give its repository as --repository, this one as --from-repository, and its id as --source-cluster"
}
