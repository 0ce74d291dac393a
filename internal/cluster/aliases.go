package cluster

import (
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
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
	ErrNotInitialized   = system.ErrNotInitialized
	ErrNotMember        = system.ErrNotMember
	ErrRemoved          = system.ErrRemoved
	IsHandedOver        = identity.IsHandedOver
)
