package restore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// inspectTimeout is how long a shard may lack a leader before it counts as unavailable. It
	// exceeds the slowest failover several times, because an unavailable shard prevents the safety snapshot.
	inspectTimeout = 8 * time.Second
	// repositoryTimeout bounds reading a manifest and checking that its packs exist.
	repositoryTimeout = time.Minute
	waitDuration      = 500 * time.Millisecond
	maxRequestIDBytes = 128
)

var errHasKeys = admin.Errorf(admin.ErrConflict, "the cluster holds keys; give --replace to discard them")

func (r *Request) normalize(defaultRepository string) (err error) {
	r.SafetySnapshot = cmp.Or(r.SafetySnapshot, SafetyAuto)
	if !slices.Contains([]SafetyMode{SafetyAuto, SafetyAlways, SafetyNever}, r.SafetySnapshot) {
		return admin.Errorf(admin.ErrInvalid, "safety_snapshot is %q, expected auto, always or never", r.SafetySnapshot)
	}
	if r.SnapshotID == "" || len(r.RequestID) > maxRequestIDBytes {
		return admin.Errorf(admin.ErrInvalid, "snapshot_id is required, and request_id is limited to %d bytes", maxRequestIDBytes)
	}
	if _, err := r.parsePublicKeys(); err != nil {
		return admin.Errorf(admin.ErrInvalid, "%w", err)
	}
	r.Repository, err = repository.NormalizeRequestLocation(cmp.Or(r.Repository, defaultRepository))
	if err != nil {
		return admin.Errorf(admin.ErrInvalid, "%w", err)
	}
	return nil
}

// hasSameEffect reports whether a client that asks for other can wait for r instead.
func (r Request) hasSameEffect(other Request) bool {
	r.RequestID, other.RequestID = "", ""
	return r == other
}

func (c *Coordinator) readManifest(ctx context.Context, request Request) (repository.Manifest, error) {
	ctx, cancel := c.WithTimeout(ctx, repositoryTimeout)
	defer cancel()
	manifest, err := c.Repositories.ReadManifest(ctx, request)
	if err == nil && manifest.Generation > math.MaxInt32 {
		err = fmt.Errorf("snapshot %s has generation %d, expected at most %d", manifest.ID, manifest.Generation, math.MaxInt32)
	}
	return manifest, err
}

// planRestore returns the plan for a normalized request. The layout's generation is the lowest
// that is above both the cluster's and the snapshot's: restored transaction records bar attempts
// of their own generation and below.
func (c *Coordinator) planRestore(ctx context.Context, request Request) (Plan, storedPlacement, error) {
	if err := fault.Inject("restore.coordinator.plan"); err != nil {
		return Plan{}, storedPlacement{}, err
	}
	manifest, err := c.readManifest(ctx, request)
	var takeOver *TakeOver
	if err == nil && request.TakesOver {
		takeOver, manifest, err = c.planTakeOver(ctx, request, manifest)
	}
	if errors.Is(err, repository.ErrNotFound) {
		err = admin.Errorf(admin.ErrNotFound, "%w", err)
	} else if errors.Is(err, repository.ErrAmbiguous) || errors.Is(err, repository.ErrPartial) {
		err = admin.Errorf(admin.ErrConflict, "%w", err)
	}
	if err != nil {
		return Plan{}, storedPlacement{}, err
	}
	target, err := c.findCheckpointTarget(ctx, request, manifest)
	if err != nil {
		return Plan{}, storedPlacement{}, err
	}
	current := c.term.GetTopology()
	found := c.queryShards(ctx, ShardQueryRequest{Generation: current.Generation, CheckpointTarget: target}, inspectTimeout, func(found *shardQueryResult) bool {
		return (found.hasKeys && !request.Replace) || (found.isEveryShardSeen() && found.isEveryNodeTried())
	})
	// A coordinator that is cut off would find every shard unavailable.
	if err := cmp.Or(ctx.Err(), c.term.Confirm()); err != nil {
		return Plan{}, storedPlacement{}, err
	}
	nodes := slices.DeleteFunc(slices.Clone(c.term.GetTopology().Nodes), func(node *topology.Node) bool {
		return node.Mode != topology.ModeActive || !found.isResponsive[node.ID]
	})
	unavailableShards := found.listUnseenShards()
	isMarked := manifest.IsPartial() || current.IsUnmarkedCut(manifest.ID, manifest.Generation, manifest.CutTime)
	plan := Plan{
		SnapshotID: manifest.ID, ManifestHash: manifest.GetLink().Hash, CutTime: manifest.CutTime, Repository: request.Repository, Recipients: manifest.Recipients,
		MayHavePartialTransactions: isMarked, TakeOver: takeOver, Warnings: takeOver.describeSupersededCluster(current.ClusterID),
		NodeCount: len(nodes), ShardCount: current.GetShardCount(), ReplicaCount: min(current.ReplicationFactor, len(nodes)),
		HasKeys: found.hasKeys, UnavailableShardCount: len(unavailableShards), TransactionChecksum: planChecksum(manifest, isMarked, current.ClusterVersion),
	}
	if err := cmp.Or(c.checkSource(ctx, plan), plan.checkRequest(request)); err != nil {
		return Plan{}, storedPlacement{}, err
	}
	c.findUnsavedIDs(ctx, &plan, current.Generation, 0)
	if (Operation{Plan: plan, Request: request}).needsSalvage() {
		if _, err := c.selectSalvageRecipients(ctx, plan); err != nil {
			return Plan{}, storedPlacement{}, fmt.Errorf("no salvage copy is possible (--safety-snapshot never restores without it): %w", err)
		}
	}
	if plan.UnavailableShardCount > 0 {
		plan.Warnings = append(plan.Warnings, fmt.Sprintf("%d of %d shards have no majority, so only a salvage copy "+
			"of the replaced contents is possible; make sure that clients cannot reach the nodes that are down", plan.UnavailableShardCount, plan.ShardCount))
	}
	plan.Warnings = append(plan.Warnings, c.describeDroppedRecipients(ctx, plan.Recipients)...)
	if plan.ReplicaCount < current.ReplicationFactor {
		plan.Warnings = append(plan.Warnings, fmt.Sprintf("only %d active nodes respond, so shards start with %d of %d replicas",
			plan.NodeCount, plan.ReplicaCount, current.ReplicationFactor))
	}
	layout := placement.PlanLayout(nodes, max(current.Generation, manifest.Generation)+1, plan.ShardCount, current.ReplicationFactor)
	if plan.UsesCheckpoints = len(found.checkpointShards) > 0; plan.UsesCheckpoints {
		layout = placement.PreferLocalCopies(layout, nodes, found.listCheckpointHolders(current))
	}
	if err := c.fitLayout(ctx, layout, nodes, found, request.Repository, manifest); err != nil {
		return Plan{}, storedPlacement{}, err
	}
	planned := storedPlacement{Layout: layout, ReplacedGeneration: current.Generation, UnavailableShards: unavailableShards, nodes: nodes}
	if plan.UsesCheckpoints {
		planned.StatementHash = c.findStatementHash(ctx, manifest)
	}
	return plan, planned, nil
}

func (p Plan) checkRequest(request Request) error {
	switch {
	case p.MayHavePartialTransactions && !request.AllowsPartial:
		return admin.Errorf(admin.ErrConflict, "%w", repository.Manifest{ID: p.SnapshotID, MayHavePartialTransactions: true}.CheckComplete())
	case p.HasKeys && !request.Replace:
		return errHasKeys
	case p.UnavailableShardCount > 0 && !request.Replace:
		return admin.Errorf(admin.ErrConflict, "%d shards have no majority and may hold keys; give --replace to discard them", p.UnavailableShardCount)
	case p.UnavailableShardCount > 0 && request.SafetySnapshot == SafetyAlways:
		return admin.Errorf(admin.ErrConflict, "%d shards have no majority, so no safety snapshot is possible; "+
			"bring their nodes back, or give --safety-snapshot auto for a salvage copy", p.UnavailableShardCount)
	case p.NodeCount == 0:
		return admin.Errorf(admin.ErrConflict, "no active node responds; undrain or add a node")
	}
	return nil
}

// HandlePlan answers PlanRoute.
func (c *Coordinator) HandlePlan(ctx context.Context, request Request) (Plan, error) {
	if err := request.normalize(c.term.GetTopology().RepositoryURL); err != nil {
		return Plan{}, err
	}
	plan, _, err := c.planRestore(ctx, request)
	if err != nil {
		c.Snapshots.ReportReadFailure(ctx, err)
	}
	return plan, err
}

// HandleHistory answers HistoryRoute.
func (c *Coordinator) HandleHistory(context.Context, admin.Empty) ([]Operation, error) {
	state, err := c.loadState()
	return state.Operations, cmp.Or(err, c.term.Confirm())
}

func (c *Coordinator) findOperation(ctx context.Context, selector Selector) (Operation, error) {
	operations, err := c.HandleHistory(ctx, admin.Empty{})
	if err != nil {
		return Operation{}, err
	}
	for _, operation := range slices.Backward(operations) {
		if selector.ID == 0 || operation.ID == selector.ID {
			return operation, nil
		}
	}
	return Operation{}, admin.Errorf(admin.ErrNotFound, "the cluster has no such restore")
}

// HandleWait answers WaitRoute.
func (c *Coordinator) HandleWait(ctx context.Context, selector Selector) (Operation, error) {
	if selector != (Selector{ID: selector.ID}) {
		return Operation{}, admin.Errorf(admin.ErrInvalid, "request_id and start_request_id are unknown here; give the id of the operation")
	}
	changed := c.changes.Changes()
	operation, err := c.findOperation(ctx, selector)
	if err != nil || operation.State.IsFinal() {
		return operation, err
	}
	waitAtMost(ctx, c, waitDuration, changed)
	return c.findOperation(ctx, Selector{ID: operation.ID})
}
