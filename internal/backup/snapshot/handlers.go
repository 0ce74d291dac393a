package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

// RegisterRoutes adds this package's routes to server.
func (s *Service) RegisterRoutes(server *admin.Server) {
	handleRoute(s, server, CreateRoute, (*coordinator).handleCreate)
	handleRoute(s, server, WaitRoute, (*coordinator).handleCreate)
	handleRoute(s, server, CancelRoute, (*coordinator).handleCancel)
	handleRoute(s, server, UpdateSettingsRoute, (*coordinator).updateSettings)
	handleRoute(s, server, AddHoldRoute, (*coordinator).handleAddHold)
	handleRoute(s, server, RemoveHoldRoute, (*coordinator).handleRemoveHold)
	handleRoute(s, server, DeleteRoute, (*coordinator).deleteSnapshots)
	handleRoute(s, server, PruneRoute, (*coordinator).prune)
	handleRoute(s, server, ScrubRoute, (*coordinator).handleScrub)
	handleQuery(s, server, HistoryRoute, func(c *coordinator) []catalog.Attempt { return append([]catalog.Attempt{}, c.listAttempts()...) })
	handleQuery(s, server, StatusRoute, (*coordinator).getStatus)
	handleQuery(s, server, GetSettingsRoute, func(c *coordinator) catalog.Settings { return c.getHeader().Settings })
	handleQuery(s, server, ListHoldsRoute, func(c *coordinator) []catalog.Hold { return append([]catalog.Hold{}, c.getHeader().Holds...) })
}

func handleRoute[Request, Response any](s *Service, server *admin.Server, route admin.Route[Request, Response],
	handler func(*coordinator, context.Context, Request) (Response, error)) {
	route.Handle(server, func(ctx context.Context, request Request) (Response, error) {
		response, err := runOnCoordinator(ctx, s, func(c *coordinator) (Response, error) { return handler(c, ctx, request) })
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
		response := query(c)
		if c.system.Confirm() != nil {
			return response, cluster.ErrNotCoordinator
		}
		return response, nil
	})
}

func (c *coordinator) handleCreate(ctx context.Context, request CreateRequest) (CreateResponse, error) {
	if strings.HasPrefix(request.RequestID, catalog.InternalRequestPrefix) {
		return CreateResponse{}, admin.Errorf(admin.ErrInvalid, "request_id must not start with %q", catalog.InternalRequestPrefix)
	}
	requestTime := c.readClock().Wall
	ctx, cancel := context.WithTimeout(ctx, createWaitDuration)
	defer cancel()
	outcome, err := c.createSnapshot(ctx, request)
	if errors.Is(err, context.DeadlineExceeded) {
		err = nil
	}
	return CreateResponse{Outcome: outcome, RequestTime: requestTime, ResponseTime: c.readClock().Wall}, err
}

func (c *coordinator) handleCancel(ctx context.Context, _ admin.Empty) (response CancelResponse, err error) {
	_, err = c.update(ctx, func(now catalog.Clock) (actions []catalog.Action, _ error) {
		actions, response.RequestCount = c.manager.Cancel(now, "canceled by "+admin.GetUserName(ctx))
		return actions, nil
	})
	return response, err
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
	header, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.UpdateSettings(now, change.apply) })
	return header.Settings, err
}

func (c *SettingsChange) apply(settings *catalog.Settings) {
	assignIfSet(&settings.Interval, c.Interval)
	assignIfSet(&settings.Retention.KeepLast, c.KeepLast)
	assignIfSet(&settings.Retention.KeepHourly, c.KeepHourly)
	assignIfSet(&settings.Retention.KeepDaily, c.KeepDaily)
	assignIfSet(&settings.Retention.KeepMonthly, c.KeepMonthly)
	assignIfSet(&settings.HoldTimeout, c.HoldTimeout)
	assignIfSet(&settings.ExportTimeout, c.ExportTimeout)
	assignIfSet(&settings.MaxFlatFanOut, c.MaxFlatFanOut)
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

// handleAddHold checks again after recording the hold, because a deletion may finish in between.
func (c *coordinator) handleAddHold(ctx context.Context, hold catalog.Hold) ([]catalog.Hold, error) {
	store, own, err := c.openListing(ctx, "")
	if err != nil {
		return nil, err
	}
	if hold.ID, err = c.resolveID(&own, hold.ID); err != nil {
		return nil, err
	}
	header, err := c.addHold(ctx, hold)
	if err != nil {
		return nil, err
	}
	if _, err := store.ReadFailedManifest(ctx, hold.ID); errors.Is(err, repository.ErrNotFound) {
		_, err = c.removeHold(ctx, hold)
		return nil, errors.Join(admin.Errorf(admin.ErrNotFound, "snapshot %s has just been deleted", hold.ID), err)
	}
	return header.Holds, nil
}

func (c *coordinator) handleRemoveHold(ctx context.Context, hold catalog.Hold) ([]catalog.Hold, error) {
	header, err := c.removeHold(ctx, hold)
	return append([]catalog.Hold{}, header.Holds...), err
}

func (c *coordinator) handleScrub(ctx context.Context, _ admin.Empty) (ScrubReport, error) {
	store, err := c.openRepository(ctx)
	if err != nil || c.getHeader().Latest.ID == "" {
		return ScrubReport{FailedIDs: []string{}}, err
	}
	return c.scrubAll(ctx, store, "")
}
