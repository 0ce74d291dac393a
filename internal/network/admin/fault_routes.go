package admin

import (
	"net/http"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Routes that only a server built with the tag "faults" serves. They act on the node that receives them.
var (
	SetFaults = Route[fault.Plan, Empty]{Method: http.MethodPost, Path: "/debug/faults", Role: auth.RoleAdmin, IsIdempotent: true}
	GetFaults = Route[Empty, fault.Report]{Method: http.MethodGet, Path: "/debug/faults", Role: auth.RoleAdmin}
)
