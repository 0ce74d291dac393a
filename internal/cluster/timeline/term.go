package timeline

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

var errUnconfirmed = errors.New("the coordinator has not confirmed its timeline yet, which takes up to a minute after `node accept-disk`")

// Term decides whether one coordinator term continues its timeline, and otherwise starts the next.
type Term struct {
	coordinator *system.Coordinator
	keeper      *Keeper
	// confirmed is closed once ConfirmTimeline has succeeded.
	confirmed chan struct{}
}

// BeginTerm returns the Term of coordinator. The caller runs its ConfirmTimeline.
func (k *Keeper) BeginTerm(coordinator *system.Coordinator) *Term {
	return &Term{coordinator, k, make(chan struct{})}
}

// ConfirmTimeline returns true once the term may claim the incarnation and grant leases, and false if it ends before.
// Without an accepted voter, that takes one round trip.
func (t *Term) ConfirmTimeline() bool {
	ctx, warning := t.coordinator.Context(), rate.Sometimes{Interval: warningInterval}
	for delay := system.MinRetryDelay; ; delay = min(2*delay, system.RetryInterval) {
		err := t.confirmOrBranch(ctx)
		if err == nil {
			close(t.confirmed)
			return true
		}
		if syncutil.Sleep(ctx, delay) != nil {
			return false
		}
		if !errors.Is(err, errUnconfirmed) {
			warning.Do(func() { t.keeper.Logger.Warn("cannot start a timeline for the accepted disks", "error", err) })
		}
	}
}

// CheckTimelineConfirmed waits for ConfirmTimeline for up to timeout.
func (t *Term) CheckTimelineConfirmed(timeout time.Duration) error {
	select {
	case <-t.confirmed:
		return nil
	default:
	}
	select {
	case <-t.confirmed:
		return nil
	case <-t.coordinator.Context().Done():
		return system.ErrNotCoordinator
	case <-time.After(timeout):
		return errUnconfirmed
	}
}

func (t *Term) confirmOrBranch(ctx context.Context) error {
	isIntact, acceptances := t.surveyVoters(ctx)
	switch {
	case isIntact && !t.isHeadUnadopted(ctx):
		return nil
	case !isIntact && !slices.ContainsFunc(acceptances, func(pending acceptance) bool { return !pending.IsRevoked }):
		return errUnconfirmed
	}
	return t.branch(ctx, slices.ContainsFunc(acceptances, func(pending acceptance) bool { return pending.IgnoresRepository }))
}

// surveyVoters reports whether a majority of the system group has intact disks. Otherwise it returns the voters' acceptances.
func (t *Term) surveyVoters(ctx context.Context) (isIntact bool, acceptances []acceptance) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	status, _ := t.keeper.Host.GetStatus(base.SystemGroup)
	responses := make(chan surveyResponse, len(status.Voters))
	for _, voter := range status.Voters {
		go func() {
			response, err := callNode(ctx, t.keeper, voter.Node(), surveyMethod, surveyRequest{})
			response.IsStarting = response.IsStarting || err != nil
			responses <- response
		}()
	}
	intactCount := 0
	for range status.Voters {
		if response := <-responses; response.isIntact() {
			intactCount++
		} else if response.Acceptance.isPending() {
			acceptances = append(acceptances, response.Acceptance)
		}
		if 2*intactCount > len(status.Voters) {
			return true, nil
		}
	}
	return false, acceptances
}

// isHeadUnadopted reports whether the proposer of a timeline has failed between its append and its commit.
func (t *Term) isHeadUnadopted(ctx context.Context) bool {
	current := t.keeper.GetTopology()
	if len(t.keeper.listPrepared(current)) == 0 {
		return false
	}
	read, _ := t.keeper.Witness.GetStore(current).ReadChain(ctx) // After an error, a later read ends the term.
	return t.keeper.isPrepared(current, read.GetHead().ID)
}

// branch commits a timeline whose members are the nodes that answer.
func (t *Term) branch(ctx context.Context, ignoresRepository bool) error {
	k := t.keeper
	members, observed, err := k.waitForMembersAndHead(ctx)
	current := k.GetTopology()
	var successors []witness.Store
	if !observed.IsRunning && (err == nil || ignoresRepository) {
		var running Observation
		var legacyErr error
		if successors, running, legacyErr = k.observeLegacySuccessors(ctx, current, members); running.IsRunning {
			observed, err = running, nil
		} else {
			err = cmp.Or(err, legacyErr)
		}
	}
	var branch Branch
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !ignoresRepository && !errors.Is(err, witness.ErrNoRepository):
		err = &RepositoryError{err}
	case err == nil && observed.Incarnation.Number == 0 && !current.ClusterVersion.Supports(base.FeatureIncarnations):
		k.Logger.Warn("these disks predate the finalized upgrade from release 0.2.1, whose coordinator cannot be observed, so absent nodes are not superseded; keep them stopped")
		branch, err = k.prepareCloneBranch(ctx, current, members)
	case !observed.IsRunning:
		branch, err = k.StartBranch(ctx, current, observed.Head, members, witness.CauseAcceptance, ignoresRepository, successors...)
	case observed.isOriginal(current, members):
		k.warnOfOriginal()
		branch, err = k.prepareCloneBranch(ctx, current, members)
	default:
		k.reportObstacle(ctx, members, obstacle{})
		return fmt.Errorf("node %d runs as the coordinator of timeline %s", observed.Incarnation.Coordinator, observed.Chain.GetHead().ID)
	}
	if failure, isFailure := errors.AsType[*RepositoryError](err); isFailure && !errors.Is(err, witness.ErrHeadChanged) {
		k.reportObstacle(ctx, members, obstacle{failure.Unwrap().Error()})
	}
	if err != nil {
		return err
	}
	return t.commitBranch(branch, members, observed.Incarnation.TopologyVersion)
}

// commitBranch continues above headVersion, the last topology version of the superseded timeline, because the notices of a series are ordered by it.
func (t *Term) commitBranch(branch Branch, members []base.NodeID, headVersion uint64) error {
	var absentNodes []base.NodeID
	err := t.coordinator.EditTopology(func(editor *topology.Editor) error {
		editor.SkipVersions(system.ComputeVersionAfterCopy(&topology.Topology{Version: max(editor.Version, headVersion)}) - editor.Version)
		branch.EditTopology(editor)
		absentNodes = slices.DeleteFunc(listNodes(editor.Topology, false), func(id base.NodeID) bool { return slices.Contains(members, id) })
		for _, id := range absentNodes {
			editor.MarkAsLost(id)
		}
		if !editor.ClusterVersion.Supports(base.FeatureTimelines) {
			editor.ExcludeUnknownNodes() // A later node of release 0.3.1 states no timeline.
		}
		return nil
	})
	if err == nil {
		t.keeper.Logger.Warn("started a timeline for the accepted disks", "timeline", branch.chain.GetHead().ID, "lost_nodes", absentNodes)
	}
	return err
}

// waitForMembersAndHead returns the nodes that answer, once no other is worth waiting for, and the result of ObserveHead. A
// coordinator that it has seen running stays in the result. If that node is silent, it ends the wait.
func (k *Keeper) waitForMembersAndHead(ctx context.Context) (members []base.NodeID, observed Observation, err error) {
	all := survey{Keeper: k}
	all.askNodes(ctx, listNodes(k.GetTopology(), false), surveyRequest{})
	for {
		if !observed.IsRunning {
			observed, err = k.ObserveHead(ctx, k.GetTopology()) // It is short if it finds the same incarnation again.
		}
		current := k.GetTopology()
		_, isFinal := all.askNodes(ctx, listNodes(current, false), surveyRequest{})
		members = slices.Sorted(maps.Keys(all.responses))
		if isFinal || observed.IsRunning && !observed.isOriginal(current, members) ||
			syncutil.Sleep(ctx, max(system.RetryInterval, system.ComputeSpread(current))) != nil {
			return members, observed, err
		}
	}
}

// reportObstacle ignores failures, because the next attempt repeats it.
func (k *Keeper) reportObstacle(ctx context.Context, members []base.NodeID, found obstacle) {
	syncutil.CallConcurrently(members, func(id base.NodeID) (struct{}, error) { return callNode(ctx, k, id, obstacleMethod, found) })
}

func (k *Keeper) warnOfOriginal() {
	k.Logger.Warn("a coordinator of this cluster runs elsewhere, so this copy starts its own register of timelines; it should have been forked with `stillpoint node fork`")
}

// handleExclusion marks the silent peers of the accepted node from as lost. It refuses one that is up.
func (t *Term) handleExclusion(from base.NodeID, silentNodes []base.NodeID) ([]byte, error) {
	if from == 0 {
		return nil, system.ErrCallerNotMember
	}
	if err := errors.Join(t.CheckTimelineConfirmed(0), t.coordinator.Confirm()); err != nil {
		return nil, err
	}
	err := t.coordinator.EditTopology(func(editor *topology.Editor) error {
		silentNodes = slices.DeleteFunc(silentNodes, func(id base.NodeID) bool { return slices.Contains(editor.LostNodes, id) || editor.GetNode(id) == nil })
		for _, id := range silentNodes {
			if editor.IsUp(id) {
				return fmt.Errorf("node %d does not answer the accepted node %d, but is not down", id, from)
			}
			editor.MarkAsLost(id)
			editor.IsChanged = true
		}
		return nil
	})
	if err == nil && len(silentNodes) > 0 {
		t.keeper.Logger.Warn("excluded the silent peers of an accepted disk", "node", from, "lost_nodes", silentNodes)
	}
	return t.coordinator.GetTopology().EncodeDelta(0), err
}
