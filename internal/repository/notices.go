package repository

import (
	"context"
	"fmt"
	"math"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	noticeKind   = "notice"
	noticePrefix = "notices/"
)

// Notice holds what `shard recover` must know of a cluster's topology. It is no part of the sequence, because
// it must also reach a repository that the cluster has left.
type Notice struct {
	ClusterID       string `json:"cluster_id"`
	TopologyVersion uint64 `json:"topology_version"`
	// Repository is the location of the cluster's repository.
	Repository string `json:"repository"`
	// WritePause is the document that pauses writes, if they are paused.
	WritePause string `json:"write_pause,omitempty"`
}

// getObjectName returns a name that sorts before those of all lower versions.
func (n Notice) getObjectName() string {
	return fmt.Sprintf("%s%s/%020d", noticePrefix, n.ClusterID, math.MaxUint64-n.TopologyVersion)
}

// WriteNotice stores notice. It is idempotent.
func (r *Repository) WriteNotice(ctx context.Context, notice Notice) error {
	if err := r.CheckCluster(ctx, notice.ClusterID); err != nil {
		return err
	}
	return ignoreError(r.writeDocument(ctx, noticeKind, notice.ClusterID, notice), driver.ErrExists)
}

// ReadNotice returns the newest notice of a cluster, or the zero value. It checks no signature, so a caller may
// only refuse something because of it.
func (r *Repository) ReadNotice(ctx context.Context, clusterID string) (notice Notice, err error) {
	name, err := r.driver.FindFirst(ctx, noticePrefix+clusterID+"/", func(name string) bool {
		return len(name) == len(Notice{ClusterID: clusterID}.getObjectName())
	})
	if name == "" || err != nil {
		return notice, ignoreError(err, driver.ErrNoDirectory)
	}
	_, err = r.withoutSignatureChecks().readEnvelope(ctx, noticeKind, clusterID, name, &notice)
	return notice, err
}
