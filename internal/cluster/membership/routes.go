package membership

import (
	"net/http"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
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

	MoveShardRoute   = newOperationRoute[MoveRequest]("/v1/shards/move")
	DrainNodeRoute   = newOperationRoute[NodeRequest]("/v1/nodes/drain")
	UndrainNodeRoute = newOperationRoute[NodeRequest]("/v1/nodes/undrain")
	RemoveNodeRoute  = newOperationRoute[NodeRequest]("/v1/nodes/remove")
)

func newOperationRoute[Request any](path string) admin.Route[Request, Progress] {
	return admin.Route[Request, Progress]{Method: http.MethodPost, Path: path, Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true}
}
