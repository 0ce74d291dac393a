package cluster

import (
	"context"
	"crypto/x509"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/reconcile"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// ResolveAddress calls [identity.Guard.ResolveAddress].
func (m *Member) ResolveAddress(id base.NodeID) string { return m.guard.ResolveAddress(id) }

// CheckPeer calls [identity.Guard.CheckPeer].
func (m *Member) CheckPeer(node base.NodeID, certificate *x509.Certificate) error {
	return m.guard.CheckPeer(node, certificate)
}

// GetCredentials calls [identity.Guard.GetCredentials].
func (m *Member) GetCredentials() transport.Credentials { return m.guard.GetCredentials() }

// CheckCaller calls [identity.Guard.CheckCaller].
func (m *Member) CheckCaller(caller transport.Caller) (base.NodeID, error) {
	return m.guard.CheckCaller(caller)
}

// RecordDivergence calls [identity.Guard.RecordDivergence].
func (m *Member) RecordDivergence(cause error) error { return m.guard.RecordDivergence(cause) }

// ListReplacedTails calls [identity.Guard.ListReplacedTails].
func (m *Member) ListReplacedTails() []base.GroupID { return m.guard.ListReplacedTails() }

// SetCopyHandler calls [identity.Guard.SetCopyHandler].
func (m *Member) SetCopyHandler(handleCopy func(isFinal bool) error) {
	m.guard.SetCopyHandler(handleCopy)
}

// ReportStop calls [health.Reporter.ReportStop].
func (m *Member) ReportStop() { m.reporter.ReportStop() }

// SetStartCheckSource calls [health.Reporter.SetStartCheckSource].
func (m *Member) SetStartCheckSource(awaitsStartCheck func(base.GroupID) bool) {
	m.reporter.SetStartCheckSource(awaitsStartCheck)
}

// SetCopyMarkerSource calls [health.Reporter.SetCopyMarkerSource].
func (m *Member) SetCopyMarkerSource(isCopyMarked func() bool) {
	m.reporter.SetCopyMarkerSource(isCopyMarked)
}

// SetLoadSource calls [health.Reporter.SetLoadSource].
func (m *Member) SetLoadSource(source health.LoadSource) {
	m.reporter.SetLoadSource(source)
}

// GetMissedPause calls [lease.Holder.GetMissedPause].
func (m *Member) GetMissedPause() *lease.MissedPause { return m.lease.GetMissedPause() }

// CollectLogs calls [reform.Service.CollectLogs].
func (m *Member) CollectLogs(ctx context.Context) (map[base.NodeID][]reform.ReplicaLog, error) {
	return m.reformer.CollectLogs(ctx)
}

// ReformSystemGroup calls [reform.Service.ReformSystemGroup].
func (m *Member) ReformSystemGroup(ctx context.Context, current *topology.Topology, plan reform.RecoveryPlan, ignoresRepository bool) error {
	return m.reformer.ReformSystemGroup(ctx, current, plan, ignoresRepository)
}

// SetFenceSource calls [reconcile.Reconciler.SetFenceSource].
func (m *Member) SetFenceSource(hasFence func(base.GroupID) bool) {
	m.reconciler.SetFenceSource(hasFence)
}

// SetRecoveryHandlers calls [reconcile.Reconciler.SetRecoveryHandlers].
func (m *Member) SetRecoveryHandlers(load reconcile.ShardLoader, dump reconcile.ReplicaDumper) {
	m.reconciler.SetRecoveryHandlers(load, dump)
}

// SetErasureGuard calls [reconcile.Reconciler.SetErasureGuard].
func (m *Member) SetErasureGuard(guard func(*topology.Topology) error) {
	m.reconciler.SetErasureGuard(guard)
}

// InstallStagedGroup calls [reconcile.Reconciler.InstallStagedGroup].
func (m *Member) InstallStagedGroup(generation base.Generation, install func() error) error {
	return m.reconciler.InstallStagedGroup(generation, install)
}

// WaitUntilRedundant calls [reconcile.Reconciler.WaitUntilRedundant].
func (m *Member) WaitUntilRedundant(ctx context.Context) error {
	return m.reconciler.WaitUntilRedundant(ctx)
}
