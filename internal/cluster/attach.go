package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/replication/rollback"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// diskState is what a Member knows about the origin of its data directory.
type diskState struct {
	diskChecker *rollback.Checker
	// readErr is set by deferReadError.
	readErr error
}

// inspectDirectory runs in Open, once the identity is loaded.
func (m *Member) inspectDirectory() (err error) {
	if m.identity.Divergence != "" {
		return describeDivergence(m.identity.Divergence)
	}
	m.diskChecker = &rollback.Checker{Cluster: checkedMember{m}, Directory: m.config.Directory, Logger: m.logger}
	m.diskChecker.IsCopy, err = rollback.CheckOrigin(m.config.Directory)
	if err != nil {
		return fmt.Errorf("check the origin of the data directory: %w", err)
	}
	if m.diskChecker.IsCopy {
		if err := m.config.Directory.SyncState(); err != nil {
			return fmt.Errorf("sync the copied data directory: %w", err)
		}
	}
	m.isChecking.Store(m.identity.ClusterID != "")
	return m.config.Directory.Bind(m.identity)
}

func (m *Member) serveDiskChecks() { m.diskChecker.Listen(m.transport) }

// Attach connects the opened storage, before host starts. It returns multiraft.ErrOutdatedDisk if
// another node has seen log writes that the disk lacks, multiraft.ErrDiverged if one has committed
// other entries, and ErrRemoved or ErrNotMember if one no longer lists the node. It blocks until
// enough of the nodes that could object have answered.
func (m *Member) Attach(ctx context.Context, host *multiraft.Host, engine *storage.Engine) error {
	m.host = host
	m.engine.Store(engine)
	if m.identity.HasLog && host.GetLogSequence() == 0 {
		return fmt.Errorf("the Raft log in %s is empty: %w", m.config.Directory.GetLogPath(), base.ErrCorrupt)
	}
	m.diskChecker.SetLog(ctx, host)
	if m.identity.ClusterID == "" {
		joined := m.identity
		joined.ClusterID = m.GetTopology().ClusterID
		if err := m.updateIdentity(func(identity *datadir.Identity) { identity.ClusterID = joined.ClusterID }); err != nil {
			return err
		}
		if err := m.config.Directory.Bind(joined); err != nil {
			return err
		}
	}
	// Before the first coordinator nothing is recorded, and all nodes would ask at once.
	if _, term := m.GetTopology().GetCoordinator(); term != 0 || m.identity.ClusterID != "" || m.diskChecker.IsCopy {
		if err := m.diskChecker.CheckDisk(ctx); err != nil {
			return err
		}
	}
	m.addresses.finishDiskCheck()
	m.routines.Go(func() { m.diskChecker.RecordProgress(m.ctx) })
	m.routines.Go(func() { m.diskChecker.ExpireRestoredState(m.ctx) })
	m.routines.Go(func() { m.diskChecker.DiscardAcceptances(m.ctx) })
	m.routines.Go(func() {
		if err := m.config.Directory.WatchPresence(m.ctx); err != nil {
			m.fail(err)
		}
	})
	return nil
}

// RecordDivergence makes every later Open fail, so that the state is neither used nor erased. cause
// wraps multiraft.ErrDiverged. It returns the error for the operator.
func (m *Member) RecordDivergence(cause error) error {
	evidence, _, _ := strings.Cut(cause.Error(), "\n")
	return errors.Join(describeDivergence(evidence), m.updateIdentity(func(identity *datadir.Identity) { identity.Divergence = evidence }))
}

func describeDivergence(evidence string) error {
	return fmt.Errorf("%s; keep this data directory, which may hold the only copy of those writes, and follow \"Diverged node\" in docs/runbook.md", evidence)
}
