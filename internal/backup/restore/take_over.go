package restore

import (
	"context"
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/cluster/lease"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// A take-over appends this cluster's timeline to the register of the source. models/timelines/feed.pml checks the protocol.

const forkAdvice = "to restore without fencing it, make sure that it stays stopped, and omit --take-over"

// TakeOver is what planning has found out about the source of a restore with Request.TakesOver.
type TakeOver struct {
	// Register selects the register of the cluster that took the cut, and Parent is the timeline of that cut.
	Register witness.Timeline `json:"register"`
	Parent   string           `json:"parent"`
	// Superseded is the head of that register, and Claim the last one of its coordinator.
	Superseded witness.Timeline `json:"superseded"`
	Claim      witness.Claim    `json:"claim"`
}

// planTakeOver returns once the source is known to have stopped. It then resolves the request again, because cut need not be its last one.
func (c *Coordinator) planTakeOver(ctx context.Context, request Request, cut repository.Manifest) (*TakeOver, repository.Manifest, error) {
	switch current := c.term.GetTopology(); {
	case !current.ClusterVersion.Supports(base.FeatureTimelines):
		return nil, cut, admin.Errorf(admin.ErrConflict, "--take-over needs cluster version %d; run `stillpoint upgrade finalize`", base.FeatureTimelines)
	case current.RepositoryURL == "":
		return nil, cut, admin.Errorf(admin.ErrConflict, "--take-over: %w", witness.ErrNoRepository)
	case cut.IsSalvageCopy():
		return nil, cut, admin.Errorf(admin.ErrConflict, "%s is a salvage copy, which does not lead to its cluster; %s", cut.ID, forkAdvice)
	case cut.IsOfCluster(current.ClusterID):
		return nil, cut, admin.Errorf(admin.ErrConflict, "%s is a cut of this cluster, so there is no other to take over; omit --take-over", cut.ID)
	}
	takeOver, err := c.Sources.ObserveSource(ctx, request.Repository, cut)
	if err != nil {
		return nil, cut, err
	}
	last, err := c.readManifest(ctx, request)
	if err == nil && last.GetSeries() != cut.GetSeries() {
		err = admin.Errorf(admin.ErrUnavailable, "%s has changed from %s to %s during planning", request.SnapshotID, cut.ID, last.ID)
	}
	takeOver.Parent = last.GetTimeline()
	return &takeOver, last, err
}

// describeSupersededCluster returns a warning if a third cluster has continued the history since the cut.
func (t *TakeOver) describeSupersededCluster(ownID string) []string {
	if t == nil || t.Superseded.ClusterID == t.Register.ClusterID || t.Superseded.ClusterID == ownID {
		return nil
	}
	return []string{fmt.Sprintf("cluster %s has taken over from cluster %s, so this restore fences it and omits its writes", t.Superseded.ClusterID, t.Register.ClusterID)}
}

// enterLastPhase sets the state that follows the fence and the safety snapshot.
func (o *Operation) enterLastPhase() {
	if o.State = StateStarting; o.TakeOver != nil {
		o.State, o.MayHaveFencedSource = StateTakingOver, true
	}
}

// takeOver returns once no node of the source has a lease. A new coordinator repeats the whole wait.
func (c *Coordinator) takeOver(ctx context.Context, operation Operation, planned storedPlacement) error {
	// The append cannot be undone, so it follows the last checks that could refuse the switch.
	if err := errors.Join(c.checkSource(ctx, operation.Plan), c.checkStagedMajorities(ctx, planned.Layout)); err != nil {
		return err
	}
	if err := c.Sources.SupersedeSource(ctx, c.term, operation); err != nil {
		return err
	}
	sleep(ctx, c, lease.ReformedFenceDuration)
	return ctx.Err()
}

// registerSources implements Sources.
type registerSources struct {
	service *Service
	client  *witness.Client
}

func (r registerSources) ObserveSource(ctx context.Context, location string, cut repository.Manifest) (takeOver TakeOver, err error) {
	store, err := repository.Open(ctx, location, r.service.Keys)
	if err != nil {
		return takeOver, err
	}
	defer func() { _ = store.Close() }()
	if takeOver.Register, err = store.FindRegister(ctx, cut.GetSeries()); err != nil {
		return takeOver, err
	}
	source, claim, err := r.findStoppedSource(ctx, takeOver.Register)
	takeOver.Superseded, takeOver.Claim = source.Chain.GetHead(), claim
	return takeOver, err
}

func (r registerSources) isOwn(source witness.Source) bool {
	return source.Chain.GetHead().ID == r.service.Member.GetTopology().GetTimeline()
}

// findStoppedSource returns the head of register, if its coordinator has stopped or it is this cluster's timeline.
func (r registerSources) findStoppedSource(ctx context.Context, register witness.Timeline) (source witness.Source, claim witness.Claim, err error) {
	if source, err = r.client.FindSource(ctx, register); err == nil && !r.isOwn(source) {
		claim, err = source.ObserveIncarnations(ctx)
	}
	switch {
	case errors.Is(err, witness.ErrSourceRunning):
		err = admin.Errorf(admin.ErrConflict, "cannot take over from cluster %s: %w; stop all its nodes first, or omit --take-over to restore a fork beside it", source.Chain.GetHead().ClusterID, err)
	case err != nil && ctx.Err() == nil:
		err = admin.Errorf(admin.ErrConflict, "cannot fence cluster %s: %v; %s", register.ClusterID, err, forkAdvice)
	}
	return source, claim, err
}

// findUnchangedSource is findStoppedSource, but also fails if the source has run since planning, and so may have later cuts.
func (r registerSources) findUnchangedSource(ctx context.Context, planned TakeOver) (witness.Source, error) {
	source, claim, err := r.findStoppedSource(ctx, planned.Register)
	if head := source.Chain.GetHead(); err == nil && !r.isOwn(source) && (head.ID != planned.Superseded.ID || claim != planned.Claim) {
		err = fmt.Errorf("cluster %s has run or taken over since the restore was planned", head.ClusterID)
	}
	return source, err
}

func (r registerSources) CheckSourceUnchanged(ctx context.Context, planned TakeOver) error {
	_, err := r.findUnchangedSource(ctx, planned)
	return err
}

func (r registerSources) SupersedeSource(ctx context.Context, term Term, operation Operation) error {
	source, err := r.findUnchangedSource(ctx, *operation.TakeOver)
	if err != nil {
		return err
	}
	coordinator := r.service.Member.GetCoordinator()
	if coordinator == nil || coordinator.GetTerm() != term.GetTerm() {
		return system.ErrNotCoordinator
	}
	// A deposed coordinator must not fence the source for a restore that its successor has cancelled.
	if err := errors.Join(coordinator.Confirm(), ctx.Err()); err != nil {
		return err
	}
	chain := source.Chain
	if !r.isOwn(source) {
		entry := witness.Timeline{Parent: operation.TakeOver.Parent, BranchCut: operation.SnapshotID, Generation: operation.Generation, TimeMillis: fault.Now().UnixMilli()}
		if chain, err = source.AppendTakeOver(ctx, witness.GetChain(coordinator.GetTopology()), entry); err != nil {
			return fmt.Errorf("fence cluster %s: %w", source.Chain.GetHead().ClusterID, err)
		}
	}
	if err := fault.Inject("restore.coordinator.appended"); err != nil {
		return err
	}
	return coordinator.EditTopology(func(editor *topology.Editor) error {
		if own := witness.GetChain(editor.Topology); own.GetHead().ID == chain.GetHead().ID && len(own) < len(chain) {
			editor.SetDocument(topology.TimelineChainKey, chain.Encode())
		}
		return nil
	})
}
