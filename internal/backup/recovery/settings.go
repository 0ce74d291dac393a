package recovery

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/repository"
)

// preserveSettings repeats adoptSettings until it has succeeded, during which the cluster takes no cut, and
// then records what a later recovery needs.
func (s *Service) preserveSettings(ctx context.Context, coordinator *cluster.Coordinator) {
	defer s.recordNotices(ctx, coordinator)
	s.unsignedRecipients.Store(nil)
	if coordinator.MayLackSettings() {
		s.requestCheck() // It may also lack the result of a checksum round.
	}
	for delay := pollInterval; ; delay = min(2*delay, 5*time.Second) {
		err := s.adoptSettings(ctx, coordinator, "", false)
		if errors.Is(err, errLeaderlessShards) {
			if waitForShardLeaders(ctx, coordinator) != nil {
				return
			}
			continue
		}
		if err == nil || syncutil.Sleep(ctx, delay) != nil {
			return
		}
		if errors.Is(err, errUnsignedRecipients) {
			s.Logger.Error("taking no cut", "error", err)
			continue
		}
		s.Logger.Warn("taking no cut until the re-formed system group has read the keys and the retention in the repository; "+
			"if the signing key was changed, give it to `stillpoint snapshot settings --allowed-signer`", "error", err)
	}
}

// adoptSettings gives a re-formed system group the changes of keys, schedule and retention, the pause of writes, the mark
// of cuts, and the snapshots and holds that it has missed. sourceCluster is that of Options. hasCheckedPlan is set if
// the caller re-forms the lost shards by a plan that was compared with the newest cut.
func (s *Service) adoptSettings(ctx context.Context, coordinator *cluster.Coordinator, sourceCluster string, hasCheckedPlan bool) error {
	if !coordinator.MayLackSettings() && sourceCluster == "" {
		return nil
	}
	if coordinator.GetTopology().RepositoryURL == "" {
		return coordinator.MarkSettingsAsAdopted() // A fork has no repository.
	}
	ctx, cancel := context.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	var recorded []catalog.RecordedSettings
	series, err := s.openSeries(ctx, coordinator.GetTopology(), true, sourceCluster)
	if err == nil {
		defer series.close()
	}
	if err == nil && series.mayBeAhead {
		recorded, err = s.readSettings(ctx, series)
		err = cmp.Or(err, series.adoptWritePause(ctx, coordinator, sourceCluster != ""))
		if newest := series.head.Manifest; newest != nil {
			err = cmp.Or(adoptMark(coordinator, *newest), err)
		}
	}
	isWhole := err == nil && series.mayBeAhead
	if errors.Is(err, base.ErrCorrupt) {
		s.Logger.Error("the settings in the repository are damaged, so check `stillpoint snapshot settings`", "error", err)
		err = nil
	}
	if err == nil && len(recorded) > 0 && !s.isAuthenticated(series) {
		err = s.checkUnsignedRecipients(ctx, recorded)
	}
	if err == nil {
		err = s.Snapshots.AdoptSettings(ctx, recorded)
	}
	if err == nil && isWhole && coordinator.MayLackSettings() {
		err = s.adoptStatements(ctx, coordinator, series, hasCheckedPlan)
	}
	if err != nil {
		return err
	}
	if err = coordinator.MarkSettingsAsAdopted(); err == nil {
		s.unsignedRecipients.Store(nil)
	}
	return err
}

func (s *Service) readSettings(ctx context.Context, series *backupSeries) (recorded []catalog.RecordedSettings, err error) {
	header, headerErr := s.Snapshots.GetCatalogHeader(ctx)
	head, err := repository.DecodeStatement(header.Head.Encoded)
	if err := cmp.Or(headerErr, err); err != nil {
		return nil, err
	}
	for _, id := range series.ownIDs {
		var known repository.Statement
		if id == header.Series {
			known = head
		}
		history, readErr := series.source.ReadHistory(ctx, id)
		missed, err := listMissedSettings(history, known)
		if err := cmp.Or(readErr, err); err != nil {
			return recorded, err
		}
		recorded = append(recorded, missed...)
	}
	return recorded, nil
}

// listMissedSettings returns the settings that history shows after known, which may be the zero statement.
func listMissedSettings(history repository.History, known repository.Statement) (missed []catalog.RecordedSettings, err error) {
	var ofEvent, ofCut catalog.RecordedSettings
	for _, event := range history.Events {
		if err == nil && event.Kind == repository.EventPolicy && event.Time.After(known.Time) {
			ofEvent = catalog.RecordedSettings{}
			err = json.Unmarshal(event.Policy, &ofEvent)
		}
	}
	// Release 0.2.0 records a change of recipients only in the cuts that follow it.
	if cut := history.Head.Manifest; cut != nil && cut.CutStartTime.After(ofEvent.ChangeTimes.Recipients) {
		ofEvent.Recipients = nil
		if cut.SequenceNumber > known.Number {
			ofCut.Recipients, ofCut.ChangeTimes.Recipients = cut.Recipients, cut.CutStartTime
		}
	}
	return []catalog.RecordedSettings{ofEvent, ofCut}, err
}
