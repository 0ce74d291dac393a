package timeline

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// AlignRegister makes the topology and the register have the same chain, whose head is in the cluster's repository and scope.
// The cluster must have held the incarnation of that scope.
func (t *Term) AlignRegister(ctx context.Context) error {
	k, current := t.keeper, t.keeper.GetTopology()
	chain, store := witness.GetChain(current), k.Witness.GetStore(current)
	read, err := store.ReadChain(ctx)
	if err != nil && !errors.Is(err, base.ErrCorrupt) {
		return err
	}
	if err := k.CheckChain(current, read); err != nil {
		return err
	}
	if head := read.GetHead(); len(read) > 0 && head.ID != chain.GetHead().ID {
		if isLeft, err := t.prepareLateAppend(ctx, current, head); isLeft || err != nil {
			return err
		}
	}
	if chain, err = store.PublishChain(ctx, chain); err != nil {
		return err
	}
	err = t.coordinator.EditTopology(func(editor *topology.Editor) error {
		stored := editor.Documents[topology.TimelineChainKey]
		if document := chain.Encode(); bytes.Equal(stored, current.Documents[topology.TimelineChainKey]) && !bytes.Equal(stored, document) {
			editor.SetDocument(topology.TimelineChainKey, document)
		}
		return nil
	})
	if err == nil && read.GetHead().ID != chain.GetHead().ID {
		err = store.WriteLegacyFence(ctx, chain)
	}
	return err
}

// prepareLateAppend is rule 2 for a register that ends with head, an earlier timeline. It appends in the repository to which that
// has moved, if the chain of current lacks the move. isLeft is set if the cluster must not publish its chain.
func (t *Term) prepareLateAppend(ctx context.Context, current *topology.Topology, head witness.Timeline) (isLeft bool, err error) {
	k, chain := t.keeper, witness.GetChain(current)
	own := chain.GetHead()
	hasMoved := head.Repository != own.Repository
	if hasMoved && slices.Contains(chain, head) || !hasMoved && head.Scope == own.Scope {
		return false, nil // The register is only outdated, or the cluster has taken the incarnation of head over.
	}
	observed, err := observeHead(ctx, k.Witness.GetStore(current).WithTimeline(head))
	switch {
	case err != nil && hasMoved && ctx.Err() == nil:
		k.Logger.Warn("the repository to which the former timeline has moved is unavailable, so its nodes are not superseded; keep them stopped", "error", err)
		return false, nil
	case err != nil:
		return false, err
	case observed.IsRunning && observed.isOriginal(current, listNodes(current, false)):
		k.warnOfOriginal()
		return true, t.coordinator.Update(system.Update{Puts: []system.Put{NewCloneDocument(k.GetTopology())}})
	case observed.IsRunning, observed.Chain.Supersedes(chain):
		return true, k.Supersede(observed.Chain.GetHead().ID)
	case hasMoved:
		_, err = observed.Store.PublishChain(ctx, chain)
	}
	return false, err
}
