package snapshot

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"strings"
	"sync"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const maxRequestIDLength = 128

// RegisterRoutes adds this package's routes to server.
func (s *Service) RegisterRoutes(server *admin.Server) {
	handleRoute(s, server, CreateRoute, (*coordinator).handleCreate)
	handleRoute(s, server, WaitRoute, (*coordinator).handleWait)
	handleRoute(s, server, CancelRoute, (*coordinator).handleCancel)
	handleRoute(s, server, UpdateSettingsRoute, (*coordinator).updateSettings)
	handleRoute(s, server, AddHoldRoute, (*coordinator).handleAddHold)
	handleRoute(s, server, RemoveHoldRoute, (*coordinator).handleRemoveHold)
	handleRoute(s, server, DeleteRoute, (*coordinator).deleteSnapshots)
	handleRoute(s, server, PruneRoute, (*coordinator).prune)
	handleRoute(s, server, ScrubRoute, (*coordinator).handleScrub)
	handleRoute(s, server, CheckRepositoryRoute, (*coordinator).handleCheckRepository)
	handleCatalogQuery(s, server, ListRoute, func(c *coordinator) []ListedSnapshot { return c.listSnapshots(false) })
	handleCatalogQuery(s, server, ExcludedRoute, func(c *coordinator) []ListedSnapshot { return c.listSnapshots(true) })
	handleQuery(s, server, HistoryRoute, func(c *coordinator) []catalog.Attempt {
		return slices.DeleteFunc(append([]catalog.Attempt{}, c.listAttempts()...), func(attempt catalog.Attempt) bool { return attempt.IsRecoveryPoint })
	})
	handleQuery(s, server, StatusRoute, (*coordinator).getStatus)
	handleQuery(s, server, GetSettingsRoute, func(c *coordinator) catalog.Settings { return c.getHeader().Settings })
	handleCatalogQuery(s, server, ListHoldsRoute, func(c *coordinator) []catalog.Hold { return append([]catalog.Hold{}, c.getHeader().Holds...) })
}

func handleRoute[Request, Response any](s *Service, server *admin.Server, route admin.Route[Request, Response],
	handler func(*coordinator, context.Context, Request) (Response, error)) {
	route.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		if identified, hasID := any(request).(interface{ getRequestID() string }); hasID {
			if err := checkRequestID(identified.getRequestID()); err != nil {
				return response, err
			}
		}
		response, err = runOnCoordinator(ctx, s, func(c *coordinator) (Response, error) {
			if err := c.system.GetFenceError(); err != nil {
				return response, admin.Errorf(admin.ErrUnavailable, "%v", err)
			}
			return handler(c, ctx, request)
		})
		switch {
		case errors.Is(err, catalog.ErrInvalid):
			err = admin.Errorf(admin.ErrInvalid, "%v", err)
		case errors.Is(err, catalog.ErrConflict):
			err = admin.Errorf(admin.ErrConflict, "%v", err)
		}
		return response, err
	})
}

// handleQuery answers only after a quorum check, so a deposed coordinator returns no outdated catalog.
func handleQuery[Response any](s *Service, server *admin.Server, route admin.Route[admin.Empty, Response], query func(*coordinator) Response) {
	handleRoute(s, server, route, func(c *coordinator, _ context.Context, _ admin.Empty) (Response, error) {
		return runConfirmedQuery(c, query)
	})
}

// handleCatalogQuery is handleQuery for a list that the statements in the repository determine.
func handleCatalogQuery[Response any](s *Service, server *admin.Server, route admin.Route[admin.Empty, Response], query func(*coordinator) Response) {
	handleRoute(s, server, route, func(c *coordinator, ctx context.Context, _ admin.Empty) (response Response, err error) {
		if err := c.requireCurrentCatalog(ctx); err != nil {
			return response, err
		}
		return runConfirmedQuery(c, query)
	})
}

func runConfirmedQuery[Response any](c *coordinator, query func(*coordinator) Response) (Response, error) {
	response := query(c)
	if c.system.Confirm() != nil {
		return response, system.ErrNotCoordinator
	}
	return response, nil
}

// checkRequestID refuses the ids of the cluster's own requests.
func checkRequestID(id string) error {
	if strings.HasPrefix(id, catalog.InternalRequestPrefix) || len(id) > maxRequestIDLength {
		return admin.Errorf(admin.ErrInvalid, "request_id must have at most %d bytes, and must not start with %q", maxRequestIDLength, catalog.InternalRequestPrefix)
	}
	return nil
}

// handleCreate answers only once the request is stored.
func (c *coordinator) handleCreate(ctx context.Context, request CreateRequest) (CreateResponse, error) {
	requestTime := c.readClock().Wall
	_, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		if err := admin.CheckNotExecuted(ctx); err != nil && !c.manager.HasRequest(request.RequestID) {
			return nil, err
		}
		return c.manager.SubmitForUser(now, request.RequestID, request.MaxAttempts, getUserName(ctx))
	})
	if err != nil {
		return CreateResponse{}, err
	}
	response, err := c.handleWait(ctx, request)
	response.RequestTime = requestTime
	return response, err
}

func (c *coordinator) handleWait(ctx context.Context, request CreateRequest) (CreateResponse, error) {
	c.mutex.Lock()
	requestTime, isKnown := c.readClock().Wall, c.manager.HasRequest(request.RequestID)
	c.mutex.Unlock()
	if !isKnown {
		return CreateResponse{}, cmp.Or(c.system.Confirm(), admin.Errorf(admin.ErrNotFound, "no snapshot request has the id %q; submit it to %s", request.RequestID, CreateRoute.Path))
	}
	ctx, cancel := context.WithTimeout(ctx, createWaitDuration)
	defer cancel()
	outcome, err := c.waitForOutcome(ctx, request.RequestID)
	if errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	return CreateResponse{Outcome: outcome, RequestTime: requestTime, ResponseTime: c.readClock().Wall}, err
}

func (c *coordinator) listSnapshots(selectsExcluded bool) []ListedSnapshot {
	stored, listed := c.getCatalog(), []ListedSnapshot{}
	for _, snapshot := range stored.Snapshots {
		var state string
		if snapshot.IsDamaged {
			state = "DAMAGED"
		} else if snapshot.IsPartial {
			state = "PARTIAL"
		}
		if isExcluded := state != ""; isExcluded == selectsExcluded {
			listed = append(listed, ListedSnapshot{snapshot.ID, snapshot.CutTime, snapshot.Kind, snapshot.UploadedBytes, stored.IsHeld(snapshot.ID), state})
		}
	}
	return listed
}

func (c *coordinator) handleCancel(ctx context.Context, request CancelRequest) (CancelResponse, error) {
	command, err := c.runOnce(ctx, request.RequestID, func(now catalog.Clock, result *catalog.Command) error {
		_, result.Count = c.manager.Cancel(now, "canceled by "+admin.GetUserName(ctx))
		return nil
	}, nil)
	return CancelResponse{RequestCount: command.Count}, err
}

func (c *coordinator) updateSettings(ctx context.Context, change SettingsChange) (catalog.Settings, error) {
	if change.Recipients != nil && len(*change.Recipients) > 0 {
		if err := repository.ValidateRecipients(*change.Recipients); err != nil {
			return catalog.Settings{}, admin.Errorf(admin.ErrInvalid, "%v", err)
		}
	}
	if change.SigningKeys != nil && slices.ContainsFunc(*change.SigningKeys, func(text string) bool {
		key, err := base64.StdEncoding.DecodeString(text)
		return err != nil || len(key) != ed25519.PublicKeySize
	}) {
		return catalog.Settings{}, admin.Errorf(admin.ErrInvalid, "signing_keys must be Ed25519 public keys of %d bytes in base64", ed25519.PublicKeySize)
	}
	if change.CheckpointWindow != nil && !c.system.GetTopology().ClusterVersion.Supports(base.FeatureCheckpoints) {
		return catalog.Settings{}, admin.Errorf(admin.ErrConflict, "checkpoint_window needs `stillpoint upgrade finalize`, before which the nodes keep no checkpoints")
	}
	// The policy has one change time, so a change of any field would override all that the system group has missed.
	if change.hasPolicyField() {
		if err := c.requireCurrentCatalog(ctx); err != nil {
			return catalog.Settings{}, err
		}
	}
	var former *topology.Topology
	if change.Repository != nil {
		previous := c.getHeader().Settings
		settings := previous
		change.apply(&settings)
		if err := settings.ValidateChange(&previous); err != nil {
			return catalog.Settings{}, admin.Errorf(admin.ErrInvalid, "%v", err)
		}
		// Only a cluster that holds the incarnation records its move in the former repository.
		if err := c.system.WaitForObservation(ctx); err != nil {
			return catalog.Settings{}, err
		}
		if !c.system.Node.Witness.IsOwner(c.system.GetTopology()) {
			claimContext, cancel := context.WithTimeout(ctx, witness.Timeout)
			_ = c.system.RequireIncarnation(claimContext) // The former repository may be lost.
			cancel()
		}
		// The notice of a move goes to the series and the repository of the previous notice.
		c.system.WaitForNotice(ctx, func() bool {
			notice, err := c.system.LoadNotice()
			header := c.getHeader()
			return err == nil && notice.ClusterID == header.Series && notice.Repository == header.Repository
		})
		var err error
		if former, err = c.changeRepository(ctx, *change.Repository); err != nil {
			return catalog.Settings{}, err
		}
	}
	if _, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return c.manager.UpdateSettings(now, getUserName(ctx), func(settings *catalog.Settings) {
			if change.apply(settings); change.Recipients != nil && c.system.MayLackSettings() {
				settings.ChangeTimes.Recipients = now.Wall.UTC() // Even the same list overrides that in the repository.
			}
		})
	}); err != nil {
		return catalog.Settings{}, err
	}
	// These waits follow the update, so that no cut in the new repository uses the former keys.
	var records sync.WaitGroup
	if former != nil {
		location := c.getHeader().Repository
		records.Go(func() { c.recordSuccessor(ctx, former, location) })
		records.Go(func() { c.system.WaitForNotice(ctx, c.system.IsMoveRecorded) }) // A later selection by time in the former repository must see the move.
	}
	settings := c.waitForPublication(ctx).Settings
	records.Wait()
	return settings, c.system.WaitUntilRecoverable(ctx, func() bool { return c.isChangeRecorded(change) })
}

// isChangeRecorded reports whether a recovery would find the applied change in the repository, as far as it needs it.
func (c *coordinator) isChangeRecorded(change SettingsChange) bool {
	if change.Repository != nil && !c.system.IsMoveRecorded() {
		return false
	}
	change.Repository, change.HoldTimeout, change.ExportTimeout, change.MaxFlatFanOut, change.ScrubInterval, change.ScrubBytesPerSecond = nil, nil, nil, nil, nil, nil
	change.CheckpointWindow = nil
	isPolicy := func(event repository.Event) bool { return event.Kind == repository.EventPolicy }
	return change == SettingsChange{} || !slices.ContainsFunc(listUnpublishedEvents(new(c.getHeader())), isPolicy)
}

// hasPolicyField reports whether c sets a field of catalog.Policy.
func (c *SettingsChange) hasPolicyField() bool {
	return cmp.Or(c.Interval, c.RecoveryInterval, c.RecoveryWindow) != nil || cmp.Or(c.KeepLast, c.KeepHourly, c.KeepDaily, c.KeepMonthly) != nil
}

func (c *SettingsChange) apply(settings *catalog.Settings) {
	assignIfSet(&settings.Interval, c.Interval)
	assignIfSet(&settings.Retention.KeepLast, c.KeepLast)
	assignIfSet(&settings.Retention.KeepHourly, c.KeepHourly)
	assignIfSet(&settings.Retention.KeepDaily, c.KeepDaily)
	assignIfSet(&settings.Retention.KeepMonthly, c.KeepMonthly)
	assignIfSet(&settings.RecoveryInterval, c.RecoveryInterval)
	assignIfSet(&settings.RecoveryWindow, c.RecoveryWindow)
	assignIfSet(&settings.HoldTimeout, c.HoldTimeout)
	assignIfSet(&settings.ExportTimeout, c.ExportTimeout)
	assignIfSet(&settings.MaxFlatFanOut, c.MaxFlatFanOut)
	assignIfSet(&settings.CheckpointWindow, c.CheckpointWindow)
	assignIfSet(&settings.ScrubInterval, c.ScrubInterval)
	assignIfSet(&settings.ScrubBytesPerSecond, c.ScrubBytesPerSecond)
	assignIfSet(&settings.Recipients, c.Recipients)
	assignIfSet(&settings.SigningKeys, c.SigningKeys)
}

func assignIfSet[Value any](target, value *Value) {
	if value != nil {
		*target = *value
	}
}

func (c *coordinator) handleCheckRepository(ctx context.Context, _ admin.Empty) (admin.Empty, error) {
	return admin.Empty{}, c.checkRepository(ctx, c.getHeader().Repository)
}
