package cluster

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// StatusSection computes one entry of Status.Sections, or nil to omit it.
type StatusSection func(ctx context.Context, coordinator *Coordinator) (json.RawMessage, error)

// AddStatusSection adds the result of section to the status under name. Call it before Start.
func (m *Member) AddStatusSection(name string, section StatusSection) {
	m.statusSections[name] = section
}

// HandleRoutes serves this package's routes on server.
func (m *Member) HandleRoutes(server *admin.Server) {
	membership.InitRoute.Handle(server, func(ctx context.Context, request membership.InitRequest) (result membership.InitResult, err error) {
		request.RepositoryURL, err = repository.NormalizeRequestLocation(request.RepositoryURL)
		if err != nil {
			return result, admin.Errorf(admin.ErrInvalid, "%w", err)
		}
		result, err = m.joiner.Initialize(ctx, request)
		return result, convertError(err)
	})
	getStatus := func(ctx context.Context, c *Coordinator, _ admin.Empty) (status health.Status, err error) {
		status = c.GetStatus()
		status.Sections = make(map[string]json.RawMessage)
		for name, section := range m.statusSections {
			object, err := section(ctx, c)
			if err != nil {
				return status, err
			}
			if object != nil {
				status.Sections[name] = object
			}
		}
		return status, c.Confirm()
	}
	handleRoute(m, server, health.StatusRoute, getStatus)
	handleRoute(m, server, health.CheckRoute, func(ctx context.Context, c *Coordinator, request admin.Empty) (health.Status, error) {
		status, err := getStatus(ctx, c, request)
		c.ProbeNodes(ctx, &status)
		return status, err
	})
	handleRoute(m, server, health.ListShardsRoute, func(_ context.Context, c *Coordinator, _ admin.Empty) ([]health.ShardStatus, error) {
		return c.ListShards(), c.Confirm()
	})
	handleRoute(m, server, health.LoadRoute, func(_ context.Context, c *Coordinator, _ admin.Empty) (health.LoadSummary, error) {
		return c.SummarizeLoad(), c.Confirm()
	})
	handleRoute(m, server, membership.FinalizeRoute, func(ctx context.Context, c *Coordinator, request membership.FinalizeRequest) (admin.Empty, error) {
		return admin.Empty{}, m.finalizeUpgrade(ctx, c, request.ClusterVersion)
	})
	handleRoute(m, server, membership.MoveShardRoute, func(ctx context.Context, c *Coordinator, request membership.MoveRequest) (membership.Progress, error) {
		return c.controller.MoveShard(ctx, request)
	})
	handleRoute(m, server, membership.DrainNodeRoute, func(ctx context.Context, c *Coordinator, request membership.NodeRequest) (membership.Progress, error) {
		if request.KeepsReplicas {
			return c.controller.SetNodeMode(ctx, request, topology.ModeLeadersDrained)
		}
		return c.controller.SetNodeMode(ctx, request, topology.ModeDrained)
	})
	handleRoute(m, server, membership.UndrainNodeRoute, func(ctx context.Context, c *Coordinator, request membership.NodeRequest) (membership.Progress, error) {
		return c.controller.SetNodeMode(ctx, request, topology.ModeActive)
	})
	handleRoute(m, server, membership.RemoveNodeRoute, func(ctx context.Context, c *Coordinator, request membership.NodeRequest) (membership.Progress, error) {
		return c.controller.SetNodeMode(ctx, request, topology.ModeRemoving)
	})
}

// handleRoute serves route on the coordinator, once that has had time to collect its reports.
func handleRoute[Request, Response any](m *Member, server *admin.Server, route admin.Route[Request, Response], handle func(context.Context, *Coordinator, Request) (Response, error)) {
	route.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		coordinator := m.GetCoordinator()
		if coordinator == nil {
			return response, system.ErrNotCoordinator
		}
		coordinator.WaitForReports(ctx)
		response, err = handle(ctx, coordinator, request)
		return response, convertError(err)
	})
}

func convertError(err error) error {
	if errors.Is(err, system.ErrInvalidRequest) {
		return admin.Errorf(admin.ErrInvalid, "%w", err)
	}
	return err
}
