package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The methods in this file are those that a restore uses. They work only on the coordinator, and a
// successor can repeat any that returned cluster.ErrNotCoordinator.

// safetyProgressTimeout exceeds barrier.StallTimeout and catalog.CommitTimeout, whose errors name the cause.
const safetyProgressTimeout = 30 * time.Second

// CreatePoint takes a cut that is no snapshot, and waits for the outcome. No client can submit or wait for its request.
func (s *Service) CreatePoint(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return s.createInternalSnapshot(ctx, catalog.PointRequestPrefix+requestID, maxAttempts)
}

// ReserveBarrier returns once a snapshot could start at once, and keeps it so for a few seconds. It does not wait for a long export.
// It first does the part of a safety snapshot's check that needs no fence.
func (s *Service) ReserveBarrier(ctx context.Context) error {
	delay, err := runOnCoordinator(ctx, s, func(c *coordinator) (delay time.Duration, err error) {
		if err := c.system.WaitForObservation(ctx); err != nil { // Requests wait for it.
			return 0, err
		}
		if err := c.waitForEndOfRecovery(ctx); err != nil {
			return 0, err
		}
		c.checkTablesBeforeFence(ctx)
		c.handle(func(now catalog.Clock) []catalog.Action { c.manager.ReserveBarrier(now); return nil })
		waitContext, cancel := context.WithTimeout(ctx, catalog.ReservationDuration/2)
		defer cancel()
		_ = c.waitUntil(waitContext, func() (isKnown bool) { // The next request reports the end of the term.
			delay, isKnown = c.manager.GetRequestDelay(c.readClock())
			return isKnown
		})
		return delay, nil
	})
	if err != nil {
		return err
	}
	return syncutil.Sleep(ctx, delay)
}

// waitForEndOfRecovery returns nil once no recovery prevents cuts, and fails after safetyProgressTimeout.
func (c *coordinator) waitForEndOfRecovery(ctx context.Context) error {
	for deadline := c.getMonotonicTime() + safetyProgressTimeout; c.describeCluster().IsRecovering; {
		if c.ctx.Err() != nil {
			return system.ErrNotCoordinator
		}
		if c.getMonotonicTime() >= deadline {
			return fmt.Errorf("the cluster takes no safety snapshot until its recovery has ended, which it has not within %v; "+
				"see `stillpoint status` and `stillpoint shard recover --last-report`, and run the restore again afterwards", safetyProgressTimeout)
		}
		if err := syncutil.Sleep(ctx, adoptionPollInterval); err != nil {
			return err
		}
	}
	return nil
}

// CheckUploads fails unless this node can store an object in the cluster's repository.
func (s *Service) CheckUploads(ctx context.Context) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (struct{}, error) {
		header := c.getHeader()
		ctx, cancel := context.WithTimeout(ctx, probeTimeout)
		defer cancel()
		if header.Head.Number > 0 {
			ctx = repository.RequireCluster(ctx, header.Series)
		}
		return struct{}{}, c.runWithProbe(ctx, header.Repository, func(*repository.Repository, string) error { return nil })
	})
	return err
}

// CreateSafetySnapshot takes a snapshot of the data that a restore replaces. Retention never deletes it. Clients are
// refused meanwhile, so it fails after safetyProgressTimeout without progress.
func (s *Service) CreateSafetySnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	requestID = catalog.SafetyRequestPrefix + requestID
	outcomes := make(chan catalog.Outcome, 1)
	err := runWithProgressTimeout(ctx, safetyProgressTimeout, func(ctx context.Context) error {
		go s.followRequestProgress(ctx, requestID)
		outcome, err := s.createInternalSnapshot(ctx, requestID, maxAttempts)
		outcomes <- outcome
		return err
	})
	if err != nil {
		return catalog.Outcome{}, err
	}
	return <-outcomes, nil
}

// followRequestProgress calls recordProgress until ctx ends. An upload that only repeats a failed one is no progress.
func (s *Service) followRequestProgress(ctx context.Context, requestID string) {
	var furthest requestProgress
	for syncutil.Sleep(ctx, time.Second) == nil {
		c := s.coordinator.Load()
		if c == nil {
			continue
		}
		c.mutex.Lock()
		outcome, isUploading := c.manager.GetOutcome(c.readClock(), requestID), c.manager.IsUploadingFor(requestID)
		c.mutex.Unlock()
		if isUploading { // Only its node sees the bytes that move, and would have failed it without any.
			recordProgress(ctx, -barrier.StallTimeout)
		}
		if furthest.advance(outcome) {
			recordProgress(ctx, 0)
		}
	}
}

func (s *Service) createInternalSnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Outcome, error) {
		if _, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			return c.manager.Submit(now, requestID, maxAttempts)
		}); err != nil {
			return catalog.Outcome{}, err
		}
		recordProgress(ctx, 0) // The request is durable.
		return c.waitForOutcome(ctx, requestID)
	})
}

// updateCatalog runs command on the manager, and waits until its effect is durable.
func (s *Service) updateCatalog(ctx context.Context, command func(*catalog.Manager, catalog.Clock) ([]catalog.Action, error)) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		return c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return command(c.manager, now) })
	})
	return err
}

// AdoptRecipients turns encryption on, unless the cluster already has recipients.
func (s *Service) AdoptRecipients(ctx context.Context, recipients []string) error {
	return s.updateCatalog(ctx, func(manager *catalog.Manager, now catalog.Clock) ([]catalog.Action, error) {
		return manager.UpdateSettings(now, "", func(settings *catalog.Settings) {
			if len(settings.Recipients) == 0 {
				settings.Recipients = recipients
			}
		})
	})
}

// Hold durably exempts the snapshot or recovery point id from deletion until ReleaseHold is called with
// the same reason. Check that it exists afterwards.
func (s *Service) Hold(ctx context.Context, id, reason string) error {
	_, err := runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Header, error) {
		header, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			return c.manager.AddInternalHold(now, catalog.Hold{ID: id, Reason: reason})
		})
		if err == nil && header.Window.OldestNumber > header.Head.OldestNumber {
			header = c.waitForPublication(ctx) // The caller's check must see an expiry that is already decided.
		}
		return header, err
	})
	return err
}

// ReleaseHold undoes Hold. It is idempotent.
func (s *Service) ReleaseHold(ctx context.Context, id, reason string) error {
	return s.updateCatalog(ctx, func(manager *catalog.Manager, now catalog.Clock) ([]catalog.Action, error) {
		return manager.RemoveInternalHold(now, catalog.Hold{ID: id, Reason: reason}), nil
	})
}

// GetSettings returns the snapshot settings.
func (s *Service) GetSettings(ctx context.Context) (catalog.Settings, error) {
	return runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Settings, error) { return c.getHeader().Settings, nil })
}

// RestoreRecord says that Source, from Repository, has become the data of Generation.
type RestoreRecord struct {
	Source     repository.Link
	CutTime    time.Time
	Repository string
	Generation base.Generation
	User       string
	// SwitchTime is zero if release 0.2.0 has switched.
	SwitchTime time.Time
	// HasReplacedKeys is false if a safety snapshot can have saved only transaction ids.
	HasReplacedKeys bool
	// PublicKeys are those that the operator gave for Source. They count beside the cluster's own.
	PublicKeys []ed25519.PublicKey
	// AllowsUnsigned is set if the operator has waived the signature, and RequiresSignature if a client may have
	// checked it with keys that are not in PublicKeys.
	AllowsUnsigned, RequiresSignature bool
}

// RecordRestore adds a restore to the history in the repository, once for each generation. If the
// source is of another cluster and this one still has the default policy and no snapshot of data of its own,
// it takes over the source's. If that fails, warning says why.
func (s *Service) RecordRestore(ctx context.Context, restore RestoreRecord) (warning string, err error) {
	_, err = runOnCoordinator(ctx, s, func(c *coordinator) (catalog.Command, error) {
		policy, err := c.readSourcePolicy(ctx, &restore)
		c.logFailure("cannot take over the schedule and the retention of the restored cluster", err)
		if err != nil {
			warning = fmt.Sprintf("the cluster keeps the default schedule and retention, because it cannot verify those of the restored one; see `stillpoint snapshot settings`: %v", err)
		}
		defer c.waitForPublication(ctx) // A later selection by time must see the restore.
		return c.runOnce(ctx, fmt.Sprint(catalog.InternalRequestPrefix, "restore-", restore.Generation), func(now catalog.Clock, _ *catalog.Command) error {
			c.manager.AddEvent(now, repository.Event{Kind: repository.EventRestore, User: restore.User, Time: restore.SwitchTime,
				Snapshot: restore.Source, CutTime: restore.CutTime, Repository: restore.Repository, Generation: restore.Generation})
			c.manager.OnRestored(now)
			_, err := c.manager.UpdateSettings(now, restore.User, func(settings *catalog.Settings) { assignIfSet(&settings.Policy, policy) })
			c.logFailure("cannot take over the schedule and the retention of the restored cluster", err)
			return nil
		}, nil)
	})
	return warning, err
}

// readSourcePolicy returns the policy that this cluster should take over, or nil.
func (c *coordinator) readSourcePolicy(ctx context.Context, restore *RestoreRecord) (*catalog.Policy, error) {
	header, policy := c.getHeader(), catalog.NewDefaultSettings().Policy
	series, _, _ := repository.ParseID(restore.Source.ID)
	hasOwnBackups := slices.ContainsFunc(c.getCatalog().Snapshots, func(snapshot catalog.Snapshot) bool {
		// Retention deletes no safety snapshot, so the source's policy cannot endanger the saved ids.
		return snapshot.UploadedBytes > 0 && (snapshot.Kind != repository.KindSafety || restore.HasReplacedKeys) || snapshot.IsLegacy
	})
	if strings.HasPrefix(series, c.system.GetTopology().ClusterID) || header.Settings.Policy != policy || hasOwnBackups {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, reclaimTimeout)
	defer cancel()
	keys := c.config.Keys
	if !restore.AllowsUnsigned {
		keys = AddTrustedKeys(keys, &header.Settings)
		keys.PublicKeys = slices.Concat(keys.PublicKeys, restore.PublicKeys)
	}
	if restore.RequiresSignature && len(keys.PublicKeys) == 0 {
		return nil, errors.New("the servers have no public key of that cluster")
	}
	source, err := repository.Open(ctx, restore.Repository, keys)
	if err != nil {
		return nil, err
	}
	defer func() { _ = source.Close() }()
	state, err := source.ReadClusterState(ctx, series)
	if err != nil || state.Policy == nil {
		return nil, err
	}
	if err := json.Unmarshal(state.Policy, &policy); err != nil {
		return nil, err
	}
	return &policy, nil
}
