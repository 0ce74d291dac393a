package health

import (
	"net/http"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// The admin routes that describe the cluster.
var (
	StatusRoute = admin.Route[admin.Empty, Status]{Method: http.MethodGet, Path: "/v1/status", Role: auth.RoleAny, RunsOnCoordinator: true}
	LoadRoute   = admin.Route[admin.Empty, LoadSummary]{Method: http.MethodGet, Path: "/v1/load", Role: auth.RoleAny, RunsOnCoordinator: true}
	// CheckRoute is StatusRoute with a probe of each node, which is too costly for frequent polls.
	CheckRoute      = admin.Route[admin.Empty, Status]{Method: http.MethodGet, Path: "/v1/status/check", Role: auth.RoleAny, RunsOnCoordinator: true}
	ListShardsRoute = admin.Route[admin.Empty, []ShardStatus]{Method: http.MethodGet, Path: "/v1/shards", Role: auth.RoleAny, RunsOnCoordinator: true}
)
