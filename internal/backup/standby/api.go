// Package standby pairs a primary cluster with a standby at another site, and changes their roles.
//
// Each coordinator commits a site.State, and the two exchange their states twice a second. An operator's command only
// commits its intent and waits, while a task of the coordinator runs whatever step the state calls for, so a
// successor continues it. Package follow moves the data. journal/standby-control-plane.md has the reasons.
package standby

import (
	"crypto/ed25519"
	"net/http"

	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Endpoint says how to reach and recognize a site. It holds no secret.
type Endpoint struct {
	ClusterID      string   `json:"cluster_id"`
	AdminAddresses []string `json:"admin_addresses"`
	// Authorities holds the PEM certificates of the site's CAs. It is empty without TLS.
	Authorities string `json:"authorities,omitempty"`
	// PublicKey verifies the site's messages.
	PublicKey ed25519.PublicKey `json:"public_key"`
}

// InviteRequest lets Primary register the receiver as its standby.
type InviteRequest struct {
	Primary Endpoint `json:"primary"`
	Replace bool     `json:"replace,omitempty"`
}

// Registration identifies one registration of a standby.
type Registration struct {
	Number uint64 `json:"registration"`
}

// PromoteRequest is the request of PromoteRoute.
type PromoteRequest struct {
	// IsSourceStopped asserts that all nodes of the primary are stopped, or that its repository is lost for good.
	IsSourceStopped bool `json:"source_stopped,omitempty"`
}

// Status is the response of StatusRoute, and the section "standby" of the cluster's status.
type Status struct {
	Role site.Role `json:"role"`
	// Reason explains site.RoleFenced.
	Reason string `json:"reason,omitempty"`
	// Status belongs to a standby.
	follow.Status
	// Standby is what the standby of a primary last reported, with the lag increased by the age of that report.
	Standby *follow.Status `json:"standby,omitempty"`
	// Operation is the running one of "start", "promote", "switchover" and "detach", and OperationError its last failure.
	Operation      string `json:"operation,omitempty"`
	OperationError string `json:"operation_error,omitempty"`

	// The remaining fields exist while a standby is registered.

	PeerClusterID string `json:"peer_cluster_id,omitempty"`
	Registration  uint64 `json:"registration,omitempty"`
	// PeerSilenceSeconds is the time since the other site last answered this coordinator, or since its election.
	PeerSilenceSeconds float64 `json:"peer_silence_seconds,omitempty"`
	PeerError          string  `json:"peer_error,omitempty"`
}

// The admin routes. `standby start` calls the first four in this order.
var (
	// DescribeRoute returns the Endpoint of a primary.
	DescribeRoute = newCommandRoute[admin.Empty, Endpoint]("describe")
	// InviteRoute returns the Endpoint of the future standby.
	InviteRoute = newCommandRoute[InviteRequest, Endpoint]("invite")
	// RegisterRoute makes a primary register a standby that has invited it.
	RegisterRoute = newCommandRoute[Endpoint, Registration]("register")
	// StartRoute returns once a standby has accepted the registration and saved its own contents.
	StartRoute = newCommandRoute[Registration, follow.StartResult]("start")

	PromoteRoute    = newCommandRoute[PromoteRequest, site.Cut]("promote")
	SwitchoverRoute = newCommandRoute[admin.Empty, site.Cut]("switchover")
	DetachRoute     = newCommandRoute[admin.Empty, Status]("detach")
	StatusRoute     = admin.Route[admin.Empty, Status]{Method: http.MethodGet, Path: "/v1/standby/status", Role: auth.RoleAny, RunsOnCoordinator: true}

	// exchangeRoute is called by the other site, whose signature replaces a user.
	exchangeRoute = admin.Route[signedMessage, signedMessage]{Method: http.MethodPost, Path: "/v1/standby/exchange", RunsOnCoordinator: true, IsIdempotent: true, IsPolled: true}
)

func newCommandRoute[Request, Response any](name string) admin.Route[Request, Response] {
	return admin.Route[Request, Response]{Method: http.MethodPost, Path: "/v1/standby/" + name, Role: auth.RoleAdmin, RunsOnCoordinator: true, IsIdempotent: true}
}
