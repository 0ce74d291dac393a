package recovery

import (
	"context"
	"encoding/json"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// noticeKey names the document with the last repository.Notice that recordNotice has handled.
	noticeKey = "recovery/notice"
	// noticeInterval is how soon a failed notice is repeated, and a change of series is noticed.
	noticeInterval = time.Second
)

func loadNotice(coordinator *cluster.Coordinator) (notice repository.Notice, err error) {
	document, isFound, err := coordinator.Get(noticeKey)
	if isFound && err == nil {
		err = json.Unmarshal(document.Value, &notice)
	}
	return notice, err
}

// recordNotices runs until ctx ends. No command waits for it, because a pause and a change of repository
// must work while the repository does not.
func (s *Service) recordNotices(ctx context.Context, coordinator *cluster.Coordinator) {
	for ctx.Err() == nil {
		changed := s.Member.Changes()
		if err := s.recordNotice(ctx, coordinator); err != nil {
			s.Logger.Debug("cannot record a notice in the repository yet", "error", err)
			changed = nil
		}
		select {
		case <-changed:
		case <-time.After(noticeInterval):
		case <-ctx.Done():
		}
	}
}

// recordNotice tells the repository of a change of the write pause, and a former repository of the move.
func (s *Service) recordNotice(ctx context.Context, coordinator *cluster.Coordinator) error {
	current := coordinator.GetTopology()
	header, err := s.Snapshots.GetCatalogHeader(ctx)
	if err != nil || header.Repository != current.RepositoryURL {
		return err
	}
	previous, err := loadNotice(coordinator)
	next := repository.Notice{ClusterID: header.Series, TopologyVersion: previous.TopologyVersion, Repository: header.Repository, WritePause: string(current.Documents[cluster.WritePauseKey])}
	if err != nil || next == previous {
		return err
	}
	next.TopologyVersion = current.Version
	hasMoved := previous.Repository != "" && previous.Repository != next.Repository
	if hasMoved {
		moved := next
		moved.ClusterID = previous.ClusterID
		if err := s.writeNotice(ctx, previous.Repository, moved); err != nil {
			s.Logger.Warn("cannot record the change of repository in the former one", "error", err)
		}
	}
	if hasMoved || next.WritePause+previous.WritePause != "" {
		if err := s.writeNotice(ctx, next.Repository, next); err != nil {
			return err
		}
	}
	value, _ := json.Marshal(next) // It has only strings and an integer.
	return coordinator.Update(cluster.Update{Puts: []cluster.Put{{Key: noticeKey, Value: value}}})
}

func (s *Service) writeNotice(ctx context.Context, location string, notice repository.Notice) error {
	ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	destination, err := repository.Open(ctx, location, s.Keys)
	if err != nil {
		return err
	}
	defer func() { _ = destination.Close() }()
	return destination.WriteNotice(ctx, notice)
}

// checkNotMoved fails if the cluster has left the repository without the knowledge of the survivors.
func (b *backupSeries) checkNotMoved(ctx context.Context, current *topology.Topology) error {
	if !b.mayBeAhead {
		return nil
	}
	notice, err := b.source.ReadNotice(ctx, b.id)
	if err == nil && notice.TopologyVersion > current.Version && notice.Repository != current.RepositoryURL {
		return admin.Errorf(admin.ErrConflict, "the cluster has moved to the repository %q without the knowledge of the surviving nodes; "+
			"give the address of a node that was running then, or else restore the newest cut of that repository into a new cluster", notice.Repository)
	}
	return err
}

// adoptWritePause pauses writes if the re-formed system group has missed that.
func (b *backupSeries) adoptWritePause(ctx context.Context, coordinator *cluster.Coordinator) error {
	known, err := loadNotice(coordinator)
	if err != nil {
		return err
	}
	notice, err := b.source.ReadNotice(ctx, b.id)
	if err != nil || notice.WritePause == "" || notice.TopologyVersion <= known.TopologyVersion {
		return err
	}
	return coordinator.Update(cluster.Update{Puts: []cluster.Put{{Key: cluster.WritePauseKey, Value: []byte(notice.WritePause)}}})
}
