package simulator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	productionrepository "github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// retransmitInterval is how often a call repeats a lost request or response, as TCP would.
const retransmitInterval = 200 * time.Millisecond

// restoreNode connects the production restore.Core to a process. Its methods implement the
// interfaces of restore.Environment.
type restoreNode struct {
	*process
	*restoreWorkload
}

// restoreMember implements restore.Member, whose Changes is not that of restore.Host.
type restoreMember struct{ process *process }

func (m restoreMember) GetID() base.NodeID              { return m.process.node.id }
func (m restoreMember) GetTopology() *topology.Topology { return m.process.topology }
func (m restoreMember) Changes() <-chan struct{}        { return m.process.topologyChanges.Changes() }

func (p *process) startRestoreCore() {
	n := restoreNode{p, p.simulation.restores}
	p.restoreCore = restore.NewCore(restore.Environment{
		Scheduler: p, Member: restoreMember{p}, Host: n, Store: n, Storage: n, Peers: n, Repositories: n, Snapshots: n,
		Logger: slog.New(slog.DiscardHandler),
	})
	p.schedule(0, func() { p.Go(func() { p.restoreCore.Run(context.Background()) }) })
}

func (n restoreNode) Changes() <-chan struct{} { return n.replicaChanges.Changes() }

func (n restoreNode) GetLastIndex(group base.GroupID) uint64 { return n.core.GetLastIndex(group) }

// ConfirmTerm is that of multiraft.Host. It must be called in a task.
func (p *process) ConfirmTerm(group base.GroupID, term uint64) error {
	isDone := false
	confirmation := &multiraft.Confirmation{Group: group, Term: term, Done: multiraft.CompleterFunc(func() { isDone = true })}
	p.Confirm(confirmation)
	_ = p.waitUntil(context.Background(), func() bool { return isDone })
	return confirmation.Err
}

func (n restoreNode) Execute(group base.GroupID, command []byte) (result kv.Result, err error) {
	n.schedulePoint(pointRestoreFence)
	isDone := false
	n.ledger.getLedgerNode(n.process).Propose(group, command, true, func(finalResult kv.Result, finalErr error) {
		result, err, isDone = finalResult, finalErr, true
	})
	_ = n.waitUntil(context.Background(), func() bool { return isDone })
	return result, err
}

func (n restoreNode) View(group base.GroupID, read func(storage.Reader) error) (uint64, error) {
	term, isServing := n.GetServingTerm(group)
	switch {
	case !isServing:
		return 0, multiraft.ErrNotLeader
	case n.isFenced(group, n.getRecords(group)):
		return 0, kv.ErrLoading
	}
	return term, read(n.getRecords(group))
}

// callPeer runs handle in a task of the process that node has now. Like transport.Method.Call, it
// runs it at most once, and fails if that process is gone and the network lets the caller notice.
func callPeer[Response any](ctx context.Context, caller *process, node base.NodeID, handle func(*restore.Core) (Response, error)) (Response, error) {
	s := caller.simulation
	callee := s.getNode(node).process
	var response, noResponse Response
	var err error
	var isStarted, isHandled, isAnswered bool
	respond := func() {
		callee.send(caller.node.id, false, func(*process) { isAnswered = true })
	}
	deliver := func(*process) {
		if isHandled {
			respond()
		} else if !isStarted {
			isStarted = true
			callee.Go(func() {
				response, err = handle(callee.restoreCore)
				isHandled = true
				respond()
			})
		}
	}
	for ctx.Err() == nil {
		if callee != nil && !callee.isDead {
			caller.send(node, false, deliver)
		} else if s.network.getLink(node, caller.node.id).lossPercent < 100 {
			return noResponse, errors.Join(fmt.Errorf("node %d refused the connection", node), caller.sleep(ctx, time.Millisecond))
		}
		attemptContext, cancel := caller.WithTimeout(ctx, retransmitInterval)
		_ = caller.waitUntil(attemptContext, func() bool { return isAnswered })
		if cancel(); isAnswered {
			return response, err
		}
	}
	return noResponse, ctx.Err()
}

func (n restoreNode) Stage(ctx context.Context, node base.NodeID, request restore.StageRequest) (restore.StageResponse, error) {
	return callPeer(ctx, n.process, node, func(c *restore.Core) (restore.StageResponse, error) {
		return c.HandleStage(context.Background(), request)
	})
}

func (n restoreNode) ShardQuery(ctx context.Context, node base.NodeID, request restore.ShardQueryRequest) (restore.ShardQueryResponse, error) {
	return callPeer(ctx, n.process, node, func(c *restore.Core) (restore.ShardQueryResponse, error) {
		return c.HandleShardQuery(context.Background(), request)
	})
}

func (n restoreNode) Locate(ctx context.Context, node base.NodeID, generation base.Generation) ([]restore.ReplicaState, error) {
	return callPeer(ctx, n.process, node, func(c *restore.Core) ([]restore.ReplicaState, error) {
		n.getNode(node).process.schedulePoint(pointRestoreLocate)
		return c.HandleLocate(context.Background(), generation)
	})
}

func (n restoreNode) Salvage(ctx context.Context, node base.NodeID, request restore.SalvageRequest) ([]byte, error) {
	return callPeer(ctx, n.process, node, func(c *restore.Core) ([]byte, error) {
		return c.HandleSalvage(context.Background(), request)
	})
}

// updateCatalog runs a command of the catalog manager, and waits until its effect is durable.
func (p *process) updateCatalog(ctx context.Context, command func(*catalog.Manager) ([]catalog.Action, error)) (*coordinator, error) {
	c := p.coordinator
	if c == nil || c.manager == nil || ctx.Err() != nil {
		return nil, system.ErrNotCoordinator
	}
	actions, err := command(c.manager)
	if c.runActions(actions); err != nil {
		return nil, err
	}
	requiredVersion, _ := c.manager.GetVersions()
	return c, c.waitUntil(ctx, func() bool {
		_, storedVersion := c.manager.GetVersions()
		return storedVersion >= requiredVersion
	})
}

func (c *coordinator) waitUntil(ctx context.Context, condition func() bool) error {
	if err := c.process.waitUntil(ctx, func() bool { return !c.isCurrent() || condition() }); err != nil {
		return err
	}
	return c.checkTerm()
}

func (n restoreNode) CreatePoint(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return n.runSnapshotRequest(ctx, catalog.InternalRequestPrefix+requestID, maxAttempts)
}

// The simulated cuts have no parent, and their verifications find no damage. Package nodesim runs the real ones.
func (restoreNode) WaitForParents(context.Context) error                    { return nil }
func (restoreNode) VerifyLatestCut(context.Context) error                   { return nil }
func (restoreNode) CheckUploads(context.Context) error                      { return nil }
func (restoreNode) ReleaseKeptGenerations(func(base.Generation) bool) error { return nil }

func (restoreNode) VerifySafetySnapshot(context.Context, string, time.Duration) error  { return nil }
func (restoreNode) VerifySalvage(context.Context, string, string, time.Duration) error { return nil }

func (restoreNode) ListKeptReplicas(restore.KeptGeneration) ([]restore.ReplicaState, error) {
	return nil, nil
}

func (n restoreNode) ReserveBarrier(ctx context.Context) error {
	_, err := n.updateCatalog(ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		m.ReserveBarrier(n.readClock())
		return nil, nil
	})
	return err
}

func (n restoreNode) CreateSafetySnapshot(ctx context.Context, requestID string, maxAttempts int) (catalog.Outcome, error) {
	return n.runSnapshotRequest(ctx, catalog.SafetyRequestPrefix+requestID, maxAttempts)
}

func (n restoreNode) RecordRestore(_ context.Context, restored snapshot.RestoreRecord) (warning string, err error) {
	n.generations[restored.Generation].isRecorded = true
	return "", nil
}

// CheckRestoreSource accepts every cut, because the simulated restores read all of their source.
func (restoreNode) CheckRestoreSource(context.Context, string, string, time.Time) error { return nil }

func (restoreNode) ReadStatementHash(context.Context, productionrepository.Manifest) (productionrepository.Hash, error) {
	return productionrepository.Hash{}, nil
}

// SetStagedRestore does nothing, so each generation starts with a full copy. Package nodesim covers parents.
func (restoreNode) SetStagedRestore(context.Context, snapshot.StagedRestore) error { return nil }

func (restoreNode) UploadStagedShards(context.Context, base.Generation, base.NodeID, []base.ShardID) (isDone bool, err error) {
	return true, nil
}

func (restoreNode) GetUsableBytes() int64 { return 0 }

func (restoreNode) MeasureSlots(context.Context, string, productionrepository.Manifest) ([]int64, error) {
	return nil, nil
}

func (restoreNode) GetStatus(context.Context) (snapshot.Status, error) {
	return snapshot.Status{Series: clusterID}, nil
}

func (n restoreNode) runSnapshotRequest(ctx context.Context, requestID string, maxAttempts int) (outcome catalog.Outcome, err error) {
	n.schedulePoint(pointRestoreSnapshot)
	c, err := n.updateCatalog(ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		return m.Submit(n.readClock(), requestID, maxAttempts)
	})
	if err == nil {
		err = c.waitUntil(ctx, func() bool {
			outcome = c.manager.GetOutcome(n.readClock(), requestID)
			return outcome.State != catalog.StateRunning
		})
	}
	return outcome, err
}

func (n restoreNode) Hold(ctx context.Context, id, reason string) error {
	_, err := n.updateCatalog(ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		return m.AddHold(n.readClock(), catalog.Hold{ID: id, Reason: reason})
	})
	return err
}

func (n restoreNode) ReleaseHold(ctx context.Context, id, reason string) error {
	n.schedulePoint(pointRestoreEnd)
	if running := n.getRunningOperation(); running != nil && running.Request.DryRun {
		delete(n.protectedSnapshots, running.ID) // A dry run has read everything, and is still STAGING.
	}
	_, err := n.updateCatalog(ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		return m.RemoveHold(n.readClock(), catalog.Hold{ID: id, Reason: reason}), nil
	})
	return err
}

func (restoreNode) GetSettings(context.Context) (catalog.Settings, error) {
	return catalog.NewDefaultSettings(), nil
}

func (restoreNode) ReportReadFailure(context.Context, error) {}

func (restoreNode) AdoptRecipients(context.Context, []string) error {
	return errors.New("the simulated repository does not encrypt")
}
