package cluster

import (
	"context"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/reconcile"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// These names have moved to the subpackages, which new code imports.
type (
	Backup          = reform.Backup
	Condition       = system.Condition
	Config          = system.Config
	Document        = system.Document
	FinalizeRequest = membership.FinalizeRequest
	GroupReport     = health.GroupReport
	InitRequest     = membership.InitRequest
	InitResult      = membership.InitResult
	LogPosition     = reform.LogPosition
	Manager         = membership.Manager
	MissedPause     = lease.MissedPause
	MoveRequest     = membership.MoveRequest
	NodeRequest     = membership.NodeRequest
	NodeStatus      = health.NodeStatus
	ShardStatus     = health.ShardStatus
	Observations    = health.Observations
	Progress        = membership.Progress
	Put             = system.Put
	RecoveryPlan    = reform.RecoveryPlan
	Replacement     = system.Replacement
	ReplicaLog      = reform.ReplicaLog
	ShardLoad       = health.ShardLoad
	ShardRecovery   = reform.ShardRecovery
	Status          = health.Status
	Update          = system.Update
)

// These names have moved to the subpackages, which new code imports.
const (
	MaxLeaderlessDuration = system.MaxLeaderlessDuration
	NoticeKey             = reform.NoticeKey
	PendingRecoveryKey    = reform.PendingRecoveryKey
	SharedPrefix          = system.SharedPrefix
	StateDown             = health.StateDown
	StateUp               = health.StateUp
	UnwrittenNoticePrefix = reform.UnwrittenNoticePrefix
	WritePauseKey         = system.WritePauseKey
)

// These names have moved to the subpackages, which new code imports.
var (
	BuildTarget              = reconcile.BuildTarget
	DrainNodeRoute           = membership.DrainNodeRoute
	EraseHandedOverData      = identity.EraseHandedOverData
	ErrNotCoordinator        = system.ErrNotCoordinator
	ErrNotInitialized        = system.ErrNotInitialized
	ErrNotMember             = system.ErrNotMember
	ErrRemoved               = system.ErrRemoved
	ErrLost                  = system.ErrLost
	ErrConflict              = system.ErrConflict
	ErrInvalidRequest        = system.ErrInvalidRequest
	ErrRestoreRunning        = reform.ErrRestoreRunning
	FinalizeRoute            = membership.FinalizeRoute
	FormatUnwrittenNoticeKey = reform.FormatUnwrittenNoticeKey
	GetRelocation            = identity.GetRelocation
	InitRoute                = membership.InitRoute
	IsHandedOver             = identity.IsHandedOver
	ListGroupReports         = health.ListGroupReports
	ListShardsRoute          = health.ListShardsRoute
	MoveShardRoute           = membership.MoveShardRoute
	NewManager               = membership.NewManager
	NewObservations          = health.NewObservations
	NewReplicaLog            = reform.NewReplicaLog
	PlanRecovery             = reform.PlanRecovery
	PlanReplicaChanges       = reconcile.PlanReplicaChanges
	ReadCachedTopology       = system.ReadCachedTopology
	RemoveNodeRoute          = membership.RemoveNodeRoute
	StartMove                = membership.StartMove
	StatusRoute              = health.StatusRoute
	UndrainNodeRoute         = membership.UndrainNodeRoute
)

// HandleFromMember calls [system.HandleFromMember].
func HandleFromMember[Request, Response any](peers *transport.Transport, method transport.Method[Request, Response], handle func(context.Context, Request) (Response, error)) {
	system.HandleFromMember(peers, method, handle)
}
