package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	// noticeInterval is how soon a failed notice is repeated, and a change of series is noticed.
	noticeInterval = time.Second
	// lateNoticePrefix replaces reform.UnwrittenNoticePrefix for a notice that only a selection by time in a former repository needs.
	lateNoticePrefix = "recovery/late-notices/"
)

// queuedNotice is a document of queueNotices, or a late notice.
type queuedNotice struct {
	witness.Notice
	// Scope is the document witness.ScopeKey from when the notice became late. In a later scope, the former repository
	// shows no claims, even if it belongs to the running original of this cluster.
	Scope string `json:"scope,omitempty"`
}

// recordNotices runs until ctx ends. It writes the notices concurrently, so that a hung repository delays no other.
func (s *Service) recordNotices(ctx context.Context, coordinator *cluster.Coordinator) {
	var activeVersions sync.Map
	for ctx.Err() == nil {
		changed := s.Member.Changes()
		queueErr := s.queueNotices(ctx, coordinator)
		unwritten, err := coordinator.List(reform.UnwrittenNoticePrefix)
		late, lateErr := coordinator.List(lateNoticePrefix)
		if err := cmp.Or(queueErr, err, lateErr); err != nil {
			s.Logger.Debug("cannot queue a notice for the repository yet", "error", err)
			changed = nil
		}
		for _, document := range append(unwritten, late...) {
			id := system.Condition{Key: document.Key, Version: document.Version}
			if _, isActive := activeVersions.LoadOrStore(id, true); !isActive {
				go func() {
					defer activeVersions.Delete(id)
					if err := s.flushNotice(ctx, coordinator, document); err != nil {
						s.Logger.Debug("cannot record a notice in the repository yet", "error", err)
						_ = syncutil.Sleep(ctx, noticeInterval/2)
					}
				}()
			}
		}
		select {
		case <-changed:
		case <-time.After(noticeInterval):
		case <-ctx.Done():
		}
	}
}

// queueNotices stores the notices that tell the repository of a change of the write pause, and a former repository of the move.
func (s *Service) queueNotices(ctx context.Context, coordinator *cluster.Coordinator) error {
	current := coordinator.GetTopology()
	header, err := s.Snapshots.GetCatalogHeader(ctx)
	if err != nil || header.Repository != current.RepositoryURL {
		return err
	}
	previous, err := coordinator.LoadNotice()
	next := witness.Notice{ClusterID: header.Series, TopologyVersion: previous.TopologyVersion, Repository: header.Repository, WritePause: string(current.Documents[system.WritePauseKey])}
	if err != nil || next == previous {
		return err
	}
	next.TopologyVersion = current.Version
	value, _ := json.Marshal(next) // It has only strings and an integer.
	puts := []system.Put{{Key: reform.NoticeKey, Value: value}}
	hasMoved := previous.Repository != "" && previous.Repository != next.Repository
	if hasMoved {
		puts = append(puts, system.Put{Key: reform.FormatUnwrittenNoticeKey(previous.ClusterID, previous.Repository), Value: value})
	}
	if hasMoved || next.WritePause+previous.WritePause != "" {
		puts = append(puts, system.Put{Key: reform.FormatUnwrittenNoticeKey(next.ClusterID, next.Repository), Value: value})
	}
	return coordinator.Update(system.Update{Puts: puts})
}

// flushNotice writes a document of queueNotices to the repository that its key names, and deletes it. A former
// repository may be lost for good, so its notice becomes a late one once no node needs it.
func (s *Service) flushNotice(ctx context.Context, coordinator *cluster.Coordinator, document system.Document) error {
	var queued queuedNotice
	if err := json.Unmarshal(document.Value, &queued); err != nil {
		return err
	}
	current, notice := s.Member.GetTopology(), queued.Notice
	scope := string(current.Documents[witness.ScopeKey])
	name, isLate := strings.CutPrefix(strings.TrimPrefix(document.Key, reform.UnwrittenNoticePrefix), lateNoticePrefix)
	series, location, _ := strings.Cut(name, "/")
	notice.ClusterID, notice.StoredIn = series, location
	update := system.Update{Conditions: []system.Condition{{Key: document.Key, Version: document.Version}}, Deletes: []string{document.Key}}
	var queuedScope witness.Scope
	_ = json.Unmarshal([]byte(queued.Scope), &queuedScope) // It fails only for the first scope.
	if isLate && queuedScope.GetNumber() != witness.GetScope(current).GetNumber() {
		return coordinator.Update(update)
	}
	writeErr := s.writeNotice(ctx, current, location, notice)
	if errors.Is(writeErr, witness.ErrClaimedByOther) {
		writeErr = s.writeNotice(ctx, current, location, notice) // The first observation may have seen this cluster's own last claim.
	}
	switch {
	case writeErr == nil:
	case !isLate:
		newest, err := coordinator.LoadNotice()
		if err != nil || series == newest.ClusterID && location == newest.Repository || len(coordinator.ListOutdatedVoters(ctx)) > 0 {
			return writeErr
		}
		value, _ := json.Marshal(queuedNotice{queued.Notice, scope}) // It has only strings and an integer.
		update.Puts = []system.Put{{Key: lateNoticePrefix + name, Value: value}}
	case !errors.Is(writeErr, witness.ErrClaimedByOther): // A clone gives up the repository of its running original.
		return writeErr
	}
	return coordinator.Update(update)
}

// writeNotice omits a notice for a series that the cluster has left to another one.
func (s *Service) writeNotice(ctx context.Context, current *topology.Topology, location string, notice witness.Notice) error {
	header, err := s.Snapshots.GetCatalogHeader(ctx)
	isLeft := notice.ClusterID != header.Series && repository.IsSameLocation(location, header.Repository)
	isLeftoverOfFork := location == "" || !strings.HasPrefix(notice.ClusterID, current.ClusterID)
	switch {
	case err != nil || isLeft || isLeftoverOfFork:
		return err
	case !s.Member.Witness.IsOwner(current) || header.LossCount < witness.GetScope(current).LossCount:
		return errors.New("the cluster has not claimed the incarnation of its series")
	}
	store := s.Member.Witness.GetStore(current).WithLocation(location).WithTimeout(repositoryTimeout)
	if !repository.IsSameLocation(location, current.RepositoryURL) {
		if err := store.RequireFormerOwnership(ctx); err != nil {
			return err
		}
	}
	return store.WriteNotice(ctx, notice)
}

func (b *backupSeries) readNewestNotice(ctx context.Context) (newest witness.Notice, err error) {
	for _, id := range b.ownIDs {
		notice, err := b.notices.ReadNotice(ctx, id)
		if err != nil {
			return newest, err
		}
		if notice.TopologyVersion > newest.TopologyVersion {
			newest = notice
		}
	}
	return newest, nil
}

// checkNotMoved fails if the cluster has left the repository without the knowledge of the survivors.
func (b *backupSeries) checkNotMoved(ctx context.Context, current *topology.Topology) error {
	if !b.mayBeAhead {
		return nil
	}
	notice, err := b.readNewestNotice(ctx)
	if err == nil && notice.TopologyVersion > current.Version && !repository.IsSameLocation(notice.Repository, current.RepositoryURL) {
		return admin.Errorf(admin.ErrConflict, "the cluster has moved to the repository %q without the knowledge of the surviving nodes; "+
			"give the address of a node that was running then, or else restore the newest cut of that repository into a new cluster", notice.Repository)
	}
	return err
}

// adoptWritePause pauses writes if the re-formed system group has missed that. isNamed is set if the operator has chosen the series.
func (b *backupSeries) adoptWritePause(ctx context.Context, coordinator *cluster.Coordinator, isNamed bool) error {
	known, err := coordinator.LoadNotice()
	if err != nil {
		return err
	}
	if isNamed && known.WritePause == "" && known.TopologyVersion >= coordinator.GetTopology().GetShard(topology.SystemShard).RecoveryTerm {
		known.TopologyVersion = 0 // The re-formed group has stored it without having read that series.
	}
	notice, err := b.readNewestNotice(ctx)
	if err != nil || notice.WritePause == "" || notice.TopologyVersion <= known.TopologyVersion {
		return err
	}
	return coordinator.Update(system.Update{Puts: []system.Put{{Key: system.WritePauseKey, Value: []byte(notice.WritePause)}}})
}
