package multiraft

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/transfer"
	"github.com/lirawell/stillpoint/internal/storage"
)

// maxOfferCount bounds the offers of one state, a tick apart, to a replica that lacks a leader, or
// whose log has yet to reach the state of a repair.
const maxOfferCount = 10

// termEndsMethod returns the callee's result of ListTermEnds.
var termEndsMethod = transport.Method[base.GroupID, []base.TermEnd]{Name: "transfer.list_term_ends"}

const termEndsTimeout = 30 * time.Second

func (h *Host) startTransfers() {
	termEndsMethod.Handle(h.config.Transport, func(_ context.Context, _ base.NodeID, group base.GroupID) ([]base.TermEnd, error) {
		return h.ListTermEnds(group), nil
	})
	h.transfers = transfer.NewService(transfer.Config{
		Engine: h.config.Engine, Transport: h.config.Transport, Pacer: h.config.Pacer, Memory: h.config.TransferMemory,
		FindGroup: func(group base.GroupID) *storage.Group {
			if hosted := h.replicas.get(group); hosted != nil {
				return hosted.storage
			}
			return nil
		},
		GetTerm: func(group base.GroupID) uint64 {
			status, _ := h.GetStatus(group)
			return status.Term
		},
		GetInitialApplied: h.getInitialApplied, LeadsAnyShard: h.leadsAnyShard,
	}, h.serveState)
}

// LacksTransferSpace reports whether a replica has recently lacked disk space for its state. It must be called after Start.
func (h *Host) LacksTransferSpace() bool { return h.transfers.LacksSpace() }

func (h *Host) getInitialApplied(group base.GroupID) storage.Applied {
	h.coreMutex.Lock()
	defer h.coreMutex.Unlock()
	r := h.core.replicas[group]
	if r == nil || r.isDamaged || len(r.initialVoters) == 0 || r.log.compactedIndex != bootstrapIndex {
		return storage.Applied{}
	}
	return storage.Applied{Index: bootstrapIndex, Term: r.log.compactedTerm, Configuration: newMembership(r.initialVoters).encoded}
}

func (h *Host) leadsAnyShard() bool {
	return slices.ContainsFunc(h.replicas.listReplicas(), func(hosted *hostedReplica) bool {
		return hosted.group != base.SystemGroup && hosted.status.Load().Leader == h.config.Node
	})
}

// watchPeer returns a context that ends when the host stops or peer is down. A silent peer would
// otherwise hold a transfer's resources until a chunk times out.
func (h *Host) watchPeer(peer base.NodeID) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(h.lifetime)
	go func() {
		defer cancel()
		for syncutil.Sleep(ctx, peerTimeout) == nil {
			if !h.IsPeerUp(peer) {
				return
			}
		}
	}()
	return ctx, cancel
}

// serveState runs one outgoing transfer as background work of the host.
func (h *Host) serveState(peer base.NodeID, serve func(context.Context) error) {
	if !h.run(func(*Core) { h.background.Add(1) }) {
		return
	}
	defer h.background.Done()
	ctx, cancel := h.watchPeer(peer)
	defer cancel()
	if err := serve(ctx); err != nil && ctx.Err() == nil {
		h.config.Logger.Warn("state transfer failed", "peer", peer, "error", err)
	}
}

func (h *Host) receiveState(requested Transfer) error {
	hosted := h.replicas.get(requested.Group)
	if hosted == nil {
		return nil
	}
	ctx, cancel := h.watchPeer(requested.From.Node())
	defer cancel()
	request := transfer.Request{Group: requested.Group, From: requested.From.Node(), CanUse: requested.CanUse, IsNeededForQuorum: requested.IsNeededForQuorum}
	ends, err := h.fetchTermEnds(ctx, requested)
	if err != nil {
		return err
	}
	// An index alone can name a state of another history, which the sender's changes would not replace.
	if local := hosted.storage.GetApplied(); (!requested.IsRepair || requested.HasRepairBase) && containsEntry(ends, local.Index, local.Term) {
		request.LocalIndex = local.Index
	}
	err = h.transfers.Receive(ctx, request, func(state transfer.StagedState) (err error) {
		if len(ends) > 0 && truncateTermEnds(ends, state.Applied) == nil {
			// The sender has applied a later term meanwhile.
			if ends, err = h.fetchTermEnds(ctx, requested); err != nil {
				return err
			}
		}
		offer := Offer{Transfer: requested, Applied: state.Applied, Term: state.SenderTerm, TermEnds: truncateTermEnds(ends, state.Applied), IsPartial: state.IsPartial}
		for range maxOfferCount {
			isAccepted, err := h.offerState(new(offer), state.Loader)
			if isAccepted || err != nil || syncutil.Sleep(h.lifetime, tickInterval) != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, transfer.ErrUnusable) {
		return nil // The Core asks again.
	}
	return err
}

// fetchTermEnds describes the committed log of the sender of requested.
func (h *Host) fetchTermEnds(ctx context.Context, requested Transfer) ([]base.TermEnd, error) {
	ctx, cancel := context.WithTimeout(ctx, termEndsTimeout)
	defer cancel()
	return termEndsMethod.Call(ctx, h.config.Transport, requested.From.Node(), requested.Group)
}

func (h *Host) offerState(offer *Offer, loader *storage.Loader) (isAccepted bool, err error) {
	if offer.IsRepair {
		_ = fault.Inject("multiraft.repair.offer")
	}
	defer h.replicas.lockLifecycle(offer.Group)()
	err = h.runDurably(func(core *Core, done Completer) error {
		offer.Done = done
		core.OfferState(offer)
		return nil
	})
	if err != nil || !offer.IsAccepted() {
		return false, err
	}
	err = h.installState(offer, loader)
	if err != nil {
		h.fail(fmt.Errorf("install the state of %s: %w", offer.Group, err))
	}
	return true, err
}

func (h *Host) installState(offer *Offer, loader *storage.Loader) (err error) {
	hosted := h.replicas.get(offer.Group)
	if err := hosted.pool.waitUntilIdle(hosted); err != nil {
		return err
	}
	if offer.IsPartial && offer.Group != base.SystemGroup {
		_ = fault.Inject("multiraft.changes.install")
	}
	// If damage or a lack of space prevents this installation, a later complete state repairs the replica.
	damage := loader.Install()
	if damage != nil && !storage.IsRecoverable(damage) {
		return damage
	}
	if damage == nil {
		damage = h.openStateMachine(hosted)
		if damage != nil && !errors.Is(damage, base.ErrCorrupt) {
			return damage
		}
	}
	h.run(func(core *Core) {
		offer.IsStateUnusable = damage != nil
		hosted.isHalted = hosted.isHalted && !offer.replacesDamage() || offer.IsStateUnusable
		err = core.FinishInstall(offer)
		if damage != nil {
			h.logDamage(offer.Group, damage)
		} else if offer.precedesLog {
			h.config.Logger.Info("the repair of a replica continues with the changes since its copy", "group", offer.Group, "index", offer.Applied.Index)
		} else if offer.IsRepair {
			h.config.Logger.Info("repaired a damaged replica", "group", offer.Group, "peer", offer.From.Node())
		}
	})
	// A report that arrived during the installation may have been taken for the old damage.
	if cause := hosted.storage.GetDamage(); cause != nil {
		h.ReportDamage(offer.Group, cause)
	}
	return err
}
