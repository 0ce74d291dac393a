package identity

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// ErrOutdatedCopy means that the disk is outdated, and the server is not at the address at which its node ran last.
var ErrOutdatedCopy = errors.New("the data directory is an outdated copy")

// Guard applies the rules of this package to one server.
type Guard struct {
	*system.Node
	addresses *addressBook
	checker   *checker
	// isCopy is the result of rollback.CheckOrigin.
	isCopy bool
	// pendingHandOverMutex serializes the writes of pendingHandOverName.
	pendingHandOverMutex sync.Mutex
}

// NewGuard returns the Guard of node, which must have passed CheckName.
func NewGuard(node *system.Node, timelines *timeline.Keeper) *Guard {
	g, claims := &Guard{Node: node, addresses: newAddressBook(node)}, &claimStore{directory: node.Config.Directory}
	g.checker = &checker{
		Node: node, timelines: timelines, addresses: g.addresses, claims: claims, recorder: &recorder{Node: node, claims: claims},
		checkExclusion: g.checkExclusion, warnings: map[waitReason]*rate.Sometimes{},
	}
	return g
}

// LoadState inspects the data directory and loads the cached topology.
func (g *Guard) LoadState() (err error) {
	directory := g.Config.Directory
	if g.Identity.Divergence != "" {
		return describeDivergence(g.Identity.Divergence)
	}
	if g.isCopy, err = rollback.CheckOrigin(directory); err != nil {
		return fmt.Errorf("check the origin of the data directory: %w", err)
	}
	if g.isCopy {
		if err := directory.SyncState(); err != nil {
			return fmt.Errorf("sync the copied data directory: %w", err)
		}
	}
	// A crash before the stored removal leaves a list of replicas that this run can outdate.
	if err := directory.GetFileSystem().Remove(directory.GetPath(pendingHandOverName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		g.Logger.Warn("cannot remove an outdated file", "error", err)
	}
	g.IsChecking.Store(g.Identity.ClusterID != "")
	if err := directory.Bind(g.Identity); err != nil {
		return err
	}
	if err := g.LoadTopology(directory, g.Identity); err != nil {
		return err
	}
	if cached := g.GetTopology(); cached != nil && g.Config.ClusterID != "" && cached.ClusterID != g.Config.ClusterID {
		return fmt.Errorf("the data directory belongs to cluster %s, but --cluster is %s", cached.ClusterID, g.Config.ClusterID)
	}
	if err := g.checker.timelines.LoadState(); err != nil {
		return err
	}
	if err := g.checker.timelines.GetSupersession(); err != nil && !hasAcceptance(directory) {
		return err
	}
	return storeName(g.Node)
}

// Listen serves this package's calls, and starts the work that precedes CheckDisk.
func (g *Guard) Listen() {
	if current := g.GetTopology(); current != nil {
		g.Transport.SetClusterVersion(current.ClusterVersion) // isOwnClusterAt relies on it.
	}
	g.addresses.listen()
	checkMethod.Handle(g.Transport, g.checker.handleCheck)
	claimMethod.Handle(g.Transport, g.checker.handleClaim)
	system.HandleFromMember(g.Transport, permissionMethod, g.checker.handlePermissionRequest)
	quarantineMethod.Handle(g.Transport, func(_ context.Context, _ base.NodeID, request quarantineRequest) (uint64, error) {
		return answerForQuarantine(g.Quarantine, request)
	})
	g.Routines.Go(g.enforceExclusions)
}

// SetCopyHandler sets the function that CheckDisk calls before it admits a disk that was copied, forked, rolled back,
// or accepted before its start. isFinal means that the node stopped with exactly that state, and has not run since.
func (g *Guard) SetCopyHandler(handleCopy func(isFinal bool) error) {
	g.checker.handleCopy = handleCopy
}

// CheckDisk runs once the storage is open, and blocks until the process may vote and answer. It returns
// rollback.ErrOutdatedDisk or ErrOutdatedCopy if a witness has seen a later state of the node, rollback.ErrDiverged if
// one has committed other entries, and system.ErrRemoved, ErrLost or ErrNotMember if one no longer lists the node.
func (g *Guard) CheckDisk(ctx context.Context) error {
	if g.Identity.HasLog && g.Host.GetLogSequence() == 0 {
		return fmt.Errorf("the Raft log in %s is empty: %w", g.Config.Directory.GetLogPath(), base.ErrCorrupt)
	}
	if err := g.checker.openDisk(ctx, g.isCopy); err != nil {
		return err
	}
	isNewNode, prepare := g.Identity.ClusterID == "", g.waitForOwnAddress
	if isNewNode {
		prepare = g.bindNewNode
	}
	if err := prepare(ctx); err != nil {
		return err
	}
	// Before the first coordinator nothing is recorded, and all nodes would ask at once.
	_, term := g.GetTopology().GetCoordinator()
	if err := g.checker.runRounds(ctx, !isNewNode || term != 0 || g.isCopy); err != nil {
		return g.restrictRebuild(err)
	}
	if err := g.checker.requireEntries(nil, nil); err != nil {
		return err
	}
	g.IsChecking.Store(false)
	g.Routines.Go(g.checker.recorder.recordProgress)
	g.Routines.Go(g.checker.watchLaterWitnesses)
	g.Routines.Go(g.checker.watchAcceptances)
	g.Routines.Go(func() {
		if err := g.Config.Directory.WatchPresence(g.Context); err != nil {
			g.Fail(err)
		}
	})
	return nil
}

func (g *Guard) bindNewNode(context.Context) error {
	var joined datadir.Identity
	err := g.UpdateIdentity(func(stored *datadir.Identity) {
		stored.ClusterID = g.GetTopology().ClusterID
		joined = *stored
	})
	if err != nil {
		return err
	}
	return g.Config.Directory.Bind(joined)
}

func (g *Guard) waitForOwnAddress(ctx context.Context) error {
	for {
		reason := g.addresses.checkOwnAddress(ctx)
		if reason == "" || reason == reasonUnreachable && hasAcceptance(g.Config.Directory) {
			return nil
		}
		if err := g.checker.pauseRounds(ctx, wait{reason: reason}); err != nil {
			return err
		}
	}
}

// restrictRebuild replaces an error that would make the server rejoin as a new node, unless it is at a listed address.
func (g *Guard) restrictRebuild(err error) error {
	causesRebuild := errors.Is(err, rollback.ErrOutdatedDisk) || errors.Is(err, system.ErrNotMember)
	if !causesRebuild || !g.addresses.isMoved() {
		return err
	}
	cause, _, _ := strings.Cut(err.Error(), "\n")
	return fmt.Errorf("%w, and node %d last ran at another address (%s); to use the copy as another cluster, run `stillpoint node fork --data-dir %s`; "+
		"to add this server to the cluster, start it on an empty data directory", ErrOutdatedCopy, g.GetID(), cause, g.Config.Directory.GetRootPath())
}

func (g *Guard) checkExclusion(callErr error) error {
	if err := g.CheckMembership(g.GetTopology()); err != nil {
		return err
	}
	return g.CheckRefusal(callErr)
}

// CheckNotWaiting returns what CheckDisk waits for, and what an operator can do about it.
func (g *Guard) CheckNotWaiting() error {
	if err := g.checker.waitErr.Load(); err != nil {
		return *err
	}
	return g.checker.timelines.CheckAcceptanceFinished()
}

// ResolveAddress returns the peer address of id, or "" if it is unknown.
func (g *Guard) ResolveAddress(id base.NodeID) string { return g.addresses.resolveAddress(id) }

// VerifyAddress makes address that of the member id, if that has moved there.
func (g *Guard) VerifyAddress(id base.NodeID, address string) { g.addresses.verifyAddress(id, address) }

// WriteLastRecord writes this node's record to the former repository at location, where disks from before the change look for it.
func (g *Guard) WriteLastRecord(location string) error {
	recorder := g.checker.recorder
	return recorder.writeProgress(recorder.getStore().WithLocation(location), g.Identity.Token)
}

// RecordDivergence makes every later start fail, so that the state is neither used nor erased. cause
// wraps rollback.ErrDiverged. It returns the error for the operator.
func (g *Guard) RecordDivergence(cause error) error {
	evidence, _, _ := strings.Cut(cause.Error(), "\n")
	return errors.Join(describeDivergence(evidence), g.UpdateIdentity(func(stored *datadir.Identity) { stored.Divergence = evidence }))
}

func describeDivergence(evidence string) error {
	return fmt.Errorf("%s; keep this data directory, which may hold the only copy of those writes, and follow \"Diverged node\" in docs/runbook.md", evidence)
}
