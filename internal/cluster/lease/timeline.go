package lease

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/cluster/timeline"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// EndTimelineWait lets a new timeline serve once the leases of all others have ended. It must follow ConfirmTimeline, so that
// the append precedes its start.
func (g *Grantor) EndTimelineWait() {
	for g.Context().Err() == nil {
		changed, current := g.Node.Changes(), g.GetTopology()
		if current.IsTimelineWaiting() && syncutil.Sleep(g.Context(), ReformedFenceDuration) == nil {
			g.LogFailure("end the wait of the timeline", g.EditTopology(func(editor *topology.Editor) error {
				if editor.GetTimeline() == current.GetTimeline() {
					editor.SetDocument(topology.TimelineWaitKey, nil)
				}
				return nil
			}))
			continue
		}
		select {
		case <-changed:
		case <-g.Context().Done():
		}
	}
}

// MaintainRegister publishes each change of the chain, and completes a register that has lost entries.
func (g *Grantor) MaintainRegister() {
	var aligned witness.Chain
	var alignmentTime time.Time
	for startTime := time.Now(); syncutil.Sleep(g.Context(), leaseRetryInterval) == nil; {
		// The proposer of the head has failed. Only a term that claims no incarnation can observe the head, and replace it.
		if time.Since(startTime) >= fenceAlignmentInterval && errors.Is(g.GetFenceError(), timeline.ErrNotAdopted) {
			g.End()
		}
		current := g.GetTopology()
		chain := witness.GetChain(current)
		if isDue := !slices.Equal(chain, aligned) || time.Since(alignmentTime) >= fenceAlignmentInterval; !isDue || !g.holder.Witness.HasHeldIncarnation(current) {
			continue
		}
		if g.timelineTerm.AlignRegister(g.Context()) == nil {
			aligned, alignmentTime = chain, time.Now()
		} else {
			_ = syncutil.Sleep(g.Context(), system.RetryInterval)
		}
	}
}

// CheckScopeChange fails if the repository forbids the history of current to serve. A new scope would then free it from the
// fence. A refusal also becomes the result of CheckFence.
func (h *Holder) CheckScopeChange(ctx context.Context, current *topology.Topology, timeout time.Duration) error {
	refusal, chainErr := h.readHead(ctx, current, timeout)
	published, fenceErr := h.readFenceWithTimeout(ctx, current, timeout)
	errs := slices.DeleteFunc([]error{chainErr, fenceErr}, func(err error) bool { return errors.Is(err, base.ErrCorrupt) })
	return cmp.Or(refusal, h.recordExclusion(time.Now(), current, published), errors.Join(errs...))
}
