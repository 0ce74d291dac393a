package cluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// These names have moved to the subpackages, which new code imports.
type (
	Config     = system.Config
	InitResult = membership.InitResult
	NodeStatus = health.NodeStatus
	Status     = health.Status
)

// These names have moved to the subpackages, which new code imports.
const (
	StateDown = health.StateDown
)

// These names have moved to the subpackages, which new code imports.
var (
	EraseHandedOverData = identity.EraseHandedOverData
	ErrNotCoordinator   = system.ErrNotCoordinator
	ErrNotInitialized   = system.ErrNotInitialized
	ErrNotMember        = system.ErrNotMember
	ErrRemoved          = system.ErrRemoved
	IsHandedOver        = identity.IsHandedOver
)

// HandleFromMember calls [system.HandleFromMember].
func HandleFromMember[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	system.HandleFromMember(peers, method, handle)
}
