package cluster

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

// MoveRequest is the request of MoveShardRoute.
type MoveRequest struct {
	// RequestID makes a resent request only report its progress.
	RequestID string       `json:"request_id,omitempty"`
	Shard     base.ShardID `json:"shard"`
	From      base.NodeID  `json:"from"`
	To        base.NodeID  `json:"to"`
}

// NodeRequest is the request of the routes that change a node's mode.
type NodeRequest struct {
	// RequestID makes a resent request only report its progress.
	RequestID string      `json:"request_id,omitempty"`
	Node      base.NodeID `json:"node,omitempty"`
	// Zone selects all nodes of a zone instead of Node.
	Zone string `json:"zone,omitempty"`
	// IsForced accepts the loss of a majority when the node stops, and majorities within one zone.
	IsForced bool `json:"force,omitempty"`
	// KeepsReplicas makes a drain move only leadership.
	KeepsReplicas bool `json:"keeps_replicas,omitempty"`
}

// The admin routes of membership and placement.
var (
	InitRoute = admin.Route[InitRequest, InitResult]{Method: http.MethodPost, Path: "/v1/init", Role: auth.RoleAdmin, IsIdempotent: true}

	StatusRoute     = admin.Route[admin.Empty, Status]{Method: http.MethodGet, Path: "/v1/status", Role: auth.RoleAny, RunsOnCoordinator: true}
	ListShardsRoute = admin.Route[admin.Empty, []ShardStatus]{Method: http.MethodGet, Path: "/v1/shards", Role: auth.RoleAny, RunsOnCoordinator: true}

	MoveShardRoute   = newOperationRoute[MoveRequest]("/v1/shards/move")
	DrainNodeRoute   = newOperationRoute[NodeRequest]("/v1/nodes/drain")
	UndrainNodeRoute = newOperationRoute[NodeRequest]("/v1/nodes/undrain")
	RemoveNodeRoute  = newOperationRoute[NodeRequest]("/v1/nodes/remove")
)

func newOperationRoute[Request any](path string) admin.Route[Request, Progress] {
	return admin.Route[Request, Progress]{Method: http.MethodPost, Path: path, Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true}
}

// StatusSection computes one entry of Status.Sections, or nil to omit it.
type StatusSection func(ctx context.Context, coordinator *Coordinator) (json.RawMessage, error)

// AddStatusSection adds the result of section to the status under name. Call it before Start.
func (m *Member) AddStatusSection(name string, section StatusSection) {
	m.statusSections[name] = section
}

// HandleRoutes serves this package's routes on server.
func (m *Member) HandleRoutes(server *admin.Server) {
	InitRoute.Handle(server, func(ctx context.Context, request InitRequest) (result InitResult, err error) {
		request.RepositoryURL, err = repository.NormalizeRequestLocation(request.RepositoryURL)
		if err != nil {
			return result, admin.Errorf(admin.ErrInvalid, "%w", err)
		}
		result, err = m.joiner.Initialize(ctx, request)
		return result, convertError(err)
	})
	handleRoute(m, server, StatusRoute, func(ctx context.Context, c *Coordinator, _ admin.Empty) (status Status, err error) {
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
	})
	handleRoute(m, server, ListShardsRoute, func(_ context.Context, c *Coordinator, _ admin.Empty) ([]ShardStatus, error) {
		return c.ListShards(), c.Confirm()
	})
	handleRoute(m, server, FinalizeRoute, func(ctx context.Context, c *Coordinator, request FinalizeRequest) (admin.Empty, error) {
		return admin.Empty{}, c.finalizeUpgrade(ctx, request.ClusterVersion)
	})
	handleRoute(m, server, MoveShardRoute, func(ctx context.Context, c *Coordinator, request MoveRequest) (Progress, error) {
		return c.MoveShard(ctx, request)
	})
	handleRoute(m, server, DrainNodeRoute, func(ctx context.Context, c *Coordinator, request NodeRequest) (Progress, error) {
		if request.KeepsReplicas {
			return c.SetNodeMode(ctx, request, topology.ModeLeadersDrained)
		}
		return c.SetNodeMode(ctx, request, topology.ModeDrained)
	})
	handleRoute(m, server, UndrainNodeRoute, func(ctx context.Context, c *Coordinator, request NodeRequest) (Progress, error) {
		return c.SetNodeMode(ctx, request, topology.ModeActive)
	})
	handleRoute(m, server, RemoveNodeRoute, func(ctx context.Context, c *Coordinator, request NodeRequest) (Progress, error) {
		return c.SetNodeMode(ctx, request, topology.ModeRemoving)
	})
}

// handleRoute serves route on the coordinator, once that has had time to collect its reports.
func handleRoute[Request, Response any](m *Member, server *admin.Server, route admin.Route[Request, Response], handle func(context.Context, *Coordinator, Request) (Response, error)) {
	route.Handle(server, func(ctx context.Context, request Request) (response Response, err error) {
		coordinator := m.GetCoordinator()
		if coordinator == nil {
			return response, ErrNotCoordinator
		}
		coordinator.waitForReports(ctx)
		response, err = handle(ctx, coordinator, request)
		return response, convertError(err)
	})
}

func convertError(err error) error {
	if errors.Is(err, ErrInvalidRequest) {
		return admin.Errorf(admin.ErrInvalid, "%w", err)
	}
	return err
}
