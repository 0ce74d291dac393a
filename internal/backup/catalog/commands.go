package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
)

// Command records that an admin command has taken effect, so that resending it changes nothing.
type Command struct {
	RequestID string `json:"request_id"`
	// IDs and Count are the command's result.
	IDs   []string `json:"ids,omitempty"`
	Count int      `json:"count,omitempty"`
}

// FindCommand returns a recent command.
func (h *Header) FindCommand(requestID string) (Command, bool) {
	if index := slices.IndexFunc(h.Commands, func(command Command) bool { return command.RequestID == requestID }); index >= 0 {
		return h.Commands[index], true
	}
	return Command{}, false
}

// RunOnce calls change, unless a recent command had the same requestID. change calls other commands
// of the manager, which then return no actions, and may set the result. All of it is stored atomically.
func (m *Manager) RunOnce(requestID string, change func(result *Command) error) (Command, []Action, error) {
	if command, isKnown := m.catalog.FindCommand(requestID); isKnown {
		return command, nil, nil
	}
	command := Command{RequestID: requestID}
	m.isInCommand = true
	err := change(&command)
	m.isInCommand = false
	if err == nil && requestID != "" {
		m.catalog.Commands = appendBounded(m.catalog.Commands, maxCommandCount, command)
		m.markChanged()
	}
	return command, m.advance(), err
}

// UpdateSettings applies change, which must replace the settings' slices and not modify them.
func (m *Manager) UpdateSettings(now Clock, user string, change func(*Settings)) ([]Action, error) {
	previous, settings := m.catalog.Settings, m.catalog.Settings
	change(&settings)
	if err := settings.ValidateChange(&previous); err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	isRecorded := settings.stampChanges(&previous, now.Wall)
	m.now, m.catalog.Settings = now, settings
	m.markChanged()
	if settings.Interval != previous.Interval {
		m.catalog.Schedule.NextTime, m.catalog.Schedule.IsMissed = time.Time{}, false
	}
	if settings.RecoveryWindow != previous.RecoveryWindow {
		m.cleanup.expiryTime = 0
	}
	if isRecorded {
		m.recordPolicy(user)
	}
	if !slices.Equal(settings.Recipients, previous.Recipients) {
		m.attempts.resetAllChains("the encryption keys were changed during the attempt")
	}
	return m.advance(), nil
}

// AddEvent adds event to the history in the repository.
func (m *Manager) AddEvent(now Clock, event repository.Event) []Action {
	m.now = now
	m.addEvent(event)
	m.dropDamagedParents(func(parent repository.Manifest) bool { return repository.CheckPointIntact(parent, event.Gaps) != nil })
	return m.advance()
}

// Delete decides to delete those of ids that are snapshots, none of which may have a hold. It requests a
// collection even if there are none. The work is finished when the header lists none of them and needs no collection.
func (m *Manager) Delete(now Clock, ids []string, user, reason string) ([]Action, error) {
	if m.config.GetCluster().MayLackStatements {
		return nil, fmt.Errorf("the re-formed system group has not read the holds in the repository yet: %w", ErrConflict)
	}
	if count := len(m.catalog.Deletions) + len(ids); count > MaxDeletionCount {
		return nil, fmt.Errorf("%d snapshots would wait for deletion, the limit is %d: %w", count, MaxDeletionCount, ErrConflict)
	}
	if index := slices.IndexFunc(ids, m.catalog.IsHeld); index >= 0 {
		return nil, fmt.Errorf("snapshot %s has a hold: %w", ids[index], ErrConflict)
	}
	// A deletion may succeed where other statements fail, as in a full repository.
	m.now, m.statementError = now, nil
	if m.catalog.Decision == nil {
		m.sequence.statementTime = 0
	}
	m.deleteSnapshots(ids, user, reason)
	if len(ids) == 0 {
		m.cleanup.requestCollection()
	}
	return m.advance(), nil
}

// KeepPoint makes a recovery point a snapshot, unless it already is one, and adds hold to it.
func (m *Manager) KeepPoint(now Clock, point repository.Manifest, hold Hold, user string) ([]Action, error) {
	c := &m.catalog
	if c.findSnapshotIndex(point.ID) < 0 {
		if err := cmp.Or(c.checkPointRetained(point), c.checkNewHold(hold)); err != nil {
			return nil, err
		}
		m.now = now
		m.insertKeptPoint(point, user)
	}
	return m.AddUserHold(now, hold, user)
}

// checkPointRetained fails unless point is a recovery point that can become a snapshot.
func (h *Header) checkPointRetained(point repository.Manifest) error {
	switch series, _, _ := repository.ParseID(point.ID); {
	case series != h.Series || point.SequenceNumber < h.Window.OldestNumber:
		return fmt.Errorf("the recovery point of %s has expired: %w", point.CutTime.Format(time.RFC3339Nano), ErrConflict)
	case point.Kind != repository.KindPoint || h.IsBeingDeleted(point.ID):
		return fmt.Errorf("the cut of %s is snapshot %s, which is deleted or not yet COMPLETE; choose another time: %w", point.CutTime.Format(time.RFC3339Nano), point.ID, ErrConflict)
	}
	return nil
}

func (s *termState) insertKeptPoint(point repository.Manifest, user string) Snapshot {
	_, number, _ := repository.ParseID(point.ID)
	snapshot := Snapshot{Link: point.GetLink(), Number: number, CutTime: point.CutTime, Kind: point.GetSnapshotKind(), IsReplaced: point.IsReplaced, IsPartial: point.IsPartial(), IsKeptPoint: true}
	s.insertSnapshot(snapshot)
	s.addEvent(repository.Event{Kind: repository.EventSnapshot, Snapshot: snapshot.Link, CutTime: point.CutTime, Point: &point, User: user})
	return snapshot
}

// InternalHoldSuffix ends the reasons of the holds that the cluster adds by itself, so that it releases no user's.
const InternalHoldSuffix = " (internal)"

// AddHold exempts a snapshot from deletion until RemoveHold. A hold on any other id keeps all recovery points.
func (m *Manager) AddHold(now Clock, hold Hold) ([]Action, error) {
	return m.AddUserHold(now, hold, "")
}

// AddUserHold is AddHold. Unless user is empty, the limits apply, and the repository records the hold too.
func (m *Manager) AddUserHold(now Clock, hold Hold, user string) ([]Action, error) {
	switch {
	case m.catalog.IsBeingDeleted(hold.ID) || user != "" && m.catalog.findSnapshotIndex(hold.ID) < 0:
		return nil, fmt.Errorf("snapshot %s is being deleted: %w", hold.ID, ErrConflict)
	case slices.Contains(m.catalog.Holds, hold):
		return nil, nil
	}
	if err := m.catalog.checkNewHold(hold); err != nil && user != "" {
		return nil, err
	}
	m.now, m.catalog.Holds = now, append(m.catalog.Holds, hold)
	m.recordHold(repository.Event{Kind: repository.EventHold, User: user}, hold)
	return m.advance(), nil
}

func (h *Header) checkNewHold(hold Hold) error {
	switch {
	case len(hold.Reason) > 200:
		return fmt.Errorf("the reason has %d bytes, the limit is 200: %w", len(hold.Reason), ErrInvalid)
	case strings.HasSuffix(hold.Reason, InternalHoldSuffix):
		return fmt.Errorf("reasons that end in %q are reserved: %w", InternalHoldSuffix, ErrInvalid)
	case len(h.Holds) >= maxHoldCount:
		return fmt.Errorf("there are already %d holds: %w", maxHoldCount, ErrConflict)
	}
	return nil
}

// RemoveHold removes the hold if it exists.
func (m *Manager) RemoveHold(now Clock, hold Hold) []Action { return m.RemoveUserHold(now, hold, "") }

// RemoveUserHold undoes AddUserHold.
func (m *Manager) RemoveUserHold(now Clock, hold Hold, user string) []Action {
	if !slices.Contains(m.catalog.Holds, hold) {
		return nil
	}
	m.now, m.catalog.Holds = now, slices.DeleteFunc(m.catalog.Holds, func(other Hold) bool { return other == hold })
	m.recordHold(repository.Event{Kind: repository.EventRelease, User: user}, hold)
	return m.advance()
}

func (s *termState) recordHold(event repository.Event, hold Hold) {
	if snapshot, isKnown := s.catalog.FindSnapshot(hold.ID); isKnown && event.User != "" {
		event.Snapshot, event.CutTime, event.Reason = snapshot.Link, snapshot.CutTime, hold.Reason
		s.addEvent(event)
	}
	s.markChanged()
}

// SetDamage records why a snapshot cannot be read, or with an empty reason, that it can be again.
func (m *Manager) SetDamage(now Clock, id, reason string) []Action {
	c, index, isDamaged := &m.catalog, m.catalog.findSnapshotIndex(id), reason != ""
	if index < 0 || c.Snapshots[index].IsDamaged == isDamaged && !c.Snapshots[index].IsUntrusted {
		return nil
	}
	m.now, c.Snapshots = now, slices.Clone(c.Snapshots)
	c.Snapshots[index].IsDamaged, c.Snapshots[index].IsUntrusted = isDamaged, false
	event := repository.Event{Kind: repository.EventRepair, Snapshot: c.Snapshots[index].Link, CutTime: c.Snapshots[index].CutTime, Reason: reason}
	var outcome Attempt
	outcome.State, outcome.Reason = describePublishedCut(c.Snapshots[index].IsPartial)
	if isDamaged {
		event.Kind, outcome = repository.EventDamage, Attempt{State: StateFailed, Cause: CauseDamaged, Reason: truncateText(reason)}
	}
	m.addEvent(event)
	m.dropDamagedParents(func(parent repository.Manifest) bool { return isDamaged && parent.ID == id })
	for index := range c.Attempts {
		if attempt := &c.Attempts[index]; attempt.ID == id {
			attempt.State, attempt.Cause, attempt.Reason = outcome.State, outcome.Cause, outcome.Reason
		}
	}
	if isDamaged {
		m.attempts.requests.replaceDamagedSnapshot(id)
	}
	return m.advance()
}

// RepairSnapshot lists a damaged snapshot again. manifest must be authentic: it gives the hash and the cut time
// of a snapshot that was already damaged at the upgrade from version 0.1.
func (m *Manager) RepairSnapshot(now Clock, manifest repository.Manifest) []Action {
	if c, index := &m.catalog, m.catalog.findSnapshotIndex(manifest.ID); index >= 0 && c.Snapshots[index].IsDamaged {
		c.Snapshots = slices.Clone(c.Snapshots)
		snapshot := &c.Snapshots[index]
		snapshot.Link, snapshot.CutTime, snapshot.Kind = manifest.GetLink(), manifest.CutTime, cmp.Or(snapshot.Kind, manifest.GetSnapshotKind())
		snapshot.IsKeptPoint = manifest.Kind == repository.KindPoint
	}
	return m.SetDamage(now, manifest.ID, "")
}

// RecordScrub stores the progress of the scrub.
func (m *Manager) RecordScrub(now Clock, state ScrubState) []Action {
	m.now, m.catalog.Scrub = now, state
	m.markChanged()
	return m.advance()
}
