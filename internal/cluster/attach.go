package cluster

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// diskState is what a Member knows about the origin of its data directory.
type diskState struct {
	// isCopy is set if the data directory was a copy at Open.
	isCopy bool
}

// inspectDirectory runs in Open, once the identity is loaded.
func (m *Member) inspectDirectory() (err error) {
	if m.identity.Divergence != "" {
		return describeDivergence(m.identity.Divergence)
	}
	m.isCopy, err = m.config.Directory.IsCopy()
	if err == nil && !m.isCopy {
		err = m.config.Directory.MarkAsOriginal()
	}
	if err != nil {
		return fmt.Errorf("check the origin of the data directory: %w", err)
	}
	m.isChecking.Store(m.identity.ClusterID != "")
	return nil
}

func (m *Member) serveDiskChecks() { diskCheckMethod.Handle(m.transport, m.handleDiskCheck) }

// Attach connects the opened storage, before host starts. It returns multiraft.ErrOutdatedDisk if
// another node has seen log writes that the disk lacks, multiraft.ErrDiverged if one has committed
// other entries, and ErrRemoved or ErrNotMember if one no longer lists the node. If the data
// directory is a copy, it blocks until all nodes that could object have answered.
func (m *Member) Attach(ctx context.Context, host *multiraft.Host, engine *storage.Engine) error {
	m.host = host
	m.engine.Store(engine)
	if m.identity.ClusterID == "" {
		if err := m.updateIdentity(func(identity *datadir.Identity) { identity.ClusterID = m.GetTopology().ClusterID }); err != nil {
			return err
		}
		// Before the first coordinator nothing is recorded, and all nodes would ask at once.
		if _, term := m.GetTopology().GetCoordinator(); term == 0 && !m.isCopy {
			return nil
		}
	}
	err := m.checkDisk(ctx)
	m.isChecking.Store(err != nil)
	return err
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
