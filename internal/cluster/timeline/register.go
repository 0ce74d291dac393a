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
	if head, own := read.GetHead(), chain.GetHead(); head.ID != own.ID && head.Repository == own.Repository && head.Scope != own.Scope {
		// The timeline has started without the repository, and has not taken the incarnation of its predecessor over.
		if isLeft, err := t.yieldToRunningHead(ctx, current, head); isLeft || err != nil {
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

// yieldToRunningHead is rule 2 for a late append. isLeft is set if the coordinator of head runs.
func (t *Term) yieldToRunningHead(ctx context.Context, current *topology.Topology, head witness.Timeline) (isLeft bool, err error) {
	newest, isRunning, err := observeTimeline(ctx, t.keeper.Witness.GetStore(current), head)
	switch {
	case err != nil || !isRunning:
		return false, err
	case head.ClusterID == current.ClusterID && slices.Contains(listNodes(current, false), newest.Coordinator):
		t.keeper.warnOfOriginal()
		return true, t.coordinator.Update(system.Update{Puts: []system.Put{NewCloneDocument(t.keeper.GetTopology())}})
	}
	return true, t.keeper.Supersede(head.ID)
}
