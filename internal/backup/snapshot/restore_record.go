package snapshot

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// recordRestoreInSource tells the feeds of another cluster, which read only its repository, that this one has restored its data.
// In a shared repository they find the restore in this cluster's history.
func (c *coordinator) recordRestoreInSource(ctx context.Context, restore RestoreRecord) error {
	current, source := c.system.GetTopology(), repository.Manifest{ID: restore.Source.ID}
	if source.IsSalvageCopy() || source.IsOfCluster(current.ClusterID) || repository.IsSameLocation(restore.Repository, current.RepositoryURL) {
		return nil
	}
	record := witness.Restore{ClusterID: current.ClusterID, Repository: current.RepositoryURL, CutID: source.ID, Time: time.Now().UTC()}
	if record.Time.Before(restore.CutTime) {
		record.Time = restore.CutTime
	}
	err := c.system.Node.Witness.GetReaderStore(restore.Repository, source.GetClusterID()).RecordRestore(ctx, record)
	if err == nil || errors.Is(err, witness.ErrNotMounted) { // Release 0.1 has no feed, and marked no repository.
		return nil
	}
	return fmt.Errorf("the restore is not recorded in %s, so a feed of that repository ends without an error at its last cut; if this cluster replaces cluster %s, "+
		"give each feed this cluster's repository as --repository, that one as --from-repository, and --source-cluster %s: %w", restore.Repository, source.GetClusterID(), current.ClusterID, err)
}
