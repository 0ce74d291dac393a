package identity

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// inspectDirectory runs in Open, once the identity is loaded.
func (g *Guard) inspectDirectory() (err error) {
	if g.Identity.Divergence != "" {
		return describeDivergence(g.Identity.Divergence)
	}
	g.diskChecker = &rollback.Checker{Cluster: checkedMember{g}, Directory: g.Config.Directory, Logger: g.Logger}
	g.diskChecker.IsCopy, err = rollback.CheckOrigin(g.Config.Directory)
	if err != nil {
		return fmt.Errorf("check the origin of the data directory: %w", err)
	}
	if g.diskChecker.IsCopy {
		if err := g.Config.Directory.SyncState(); err != nil {
			return fmt.Errorf("sync the copied data directory: %w", err)
		}
	}
	g.IsChecking.Store(g.Identity.ClusterID != "")
	return g.Config.Directory.Bind(g.Identity)
}

// CheckDisk runs once the storage is open, before the host starts. It returns multiraft.ErrOutdatedDisk if
// another node has seen log writes that the disk lacks, multiraft.ErrDiverged if one has committed
// other entries, and ErrRemoved or ErrNotMember if one no longer lists the node. It blocks until
// enough of the nodes that could object have answered.
func (g *Guard) CheckDisk(ctx context.Context) error {
	if g.Identity.HasLog && g.Host.GetLogSequence() == 0 {
		return fmt.Errorf("the Raft log in %s is empty: %w", g.Config.Directory.GetLogPath(), base.ErrCorrupt)
	}
	g.diskChecker.SetLog(ctx, g.Host)
	if g.Identity.ClusterID == "" {
		joined := g.Identity
		joined.ClusterID = g.GetTopology().ClusterID
		if err := g.UpdateIdentity(func(identity *datadir.Identity) { identity.ClusterID = joined.ClusterID }); err != nil {
			return err
		}
		if err := g.Config.Directory.Bind(joined); err != nil {
			return err
		}
	}
	// Before the first coordinator nothing is recorded, and all nodes would ask at once.
	if _, term := g.GetTopology().GetCoordinator(); term != 0 || g.Identity.ClusterID != "" || g.diskChecker.IsCopy {
		if err := g.diskChecker.CheckDisk(ctx); err != nil {
			return err
		}
	}
	g.finishDiskCheck()
	g.Routines.Go(func() { g.diskChecker.RecordProgress(g.Context) })
	g.Routines.Go(func() { g.diskChecker.ExpireRestoredState(g.Context) })
	g.Routines.Go(func() { g.diskChecker.DiscardAcceptances(g.Context) })
	g.Routines.Go(func() {
		if err := g.Config.Directory.WatchPresence(g.Context); err != nil {
			g.Fail(err)
		}
	})
	return nil
}

// RecordDivergence makes every later Open fail, so that the state is neither used nor erased. cause
// wraps multiraft.ErrDiverged. It returns the error for the operator.
func (g *Guard) RecordDivergence(cause error) error {
	evidence, _, _ := strings.Cut(cause.Error(), "\n")
	return errors.Join(describeDivergence(evidence), g.UpdateIdentity(func(identity *datadir.Identity) { identity.Divergence = evidence }))
}

func describeDivergence(evidence string) error {
	return fmt.Errorf("%s; keep this data directory, which may hold the only copy of those writes, and follow \"Diverged node\" in docs/runbook.md", evidence)
}

// SetCopyHandler sets rollback.Checker.HandleCopy. isFinal is rollback.Checker.HasFinalState. Call it before Attach.
func (g *Guard) SetCopyHandler(handleCopy func(isFinal bool) error) {
	g.diskChecker.HandleCopy = func() error { return handleCopy(g.diskChecker.HasFinalState()) }
}
