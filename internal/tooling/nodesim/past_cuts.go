package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/server/cutserver"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const cutServerHost = "198.51.100.200"

// readPastCuts checks `snapshot serve` on a cut with transfers in flight, and the selection of every listed cut by its times.
func readPastCuts(r *round, _ *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	r.startBurst(50 * time.Millisecond)
	taken, err := r.requireSnapshot()
	if err != nil {
		return err
	}
	if err := r.checkServedCut(taken); err != nil {
		return fmt.Errorf("serve snapshot %s: %w", taken.ID, err)
	}
	listed, err := r.auditor.readNewCuts(r.ctx)
	for _, c := range listed {
		if err == nil && c.Kind != repository.KindSafety && !c.IsReplaced && !c.IsPartial() {
			err = cmp.Or(r.checkSelection(c, "@", c.CutTime), r.checkSelection(c, "scheduled@", c.ScheduledTime))
		}
	}
	return err
}

func (r *round) checkSelection(expected *cut, prefix string, instant time.Time) error {
	if instant.IsZero() {
		return nil
	}
	selector := prefix + instant.Format(time.RFC3339Nano)
	selected, err := repository.NewSelector(r.auditor.source).ResolveUserSelector(r.ctx, selector, expected.GetSeries())
	if err != nil {
		return fmt.Errorf("%s selects nothing, expected cut %s: %w", selector, expected.ID, err)
	}
	if selected.ID != expected.ID {
		return fmt.Errorf("%s selects cut %s, expected %s", selector, selected.ID, expected.ID)
	}
	return nil
}

func (r *round) checkServedCut(served *cut) error {
	const address = cutServerHost + clientPort
	ctx, stop := context.WithCancel(r.ctx)
	defer stop()
	sockets := r.network.NewSockets(cutServerHost)
	defer sockets.Close(0)
	opened, openErr := contents.OpenManifest(ctx, r.auditor.source, served.Manifest)
	security, securityErr := auth.Open(ctx, auth.Options{IsInsecure: true}, address)
	listener, err := sockets.Listen("tcp", address)
	if err := cmp.Or(openErr, securityErr, err); err != nil {
		return err
	}
	go cutserver.Serve(ctx, opened, listener, address, security)
	connected, err := clusterclient.Connect(ctx, clusterclient.Options{Addresses: []string{address}, Dial: r.network.NewSockets(operatorHost).Dial})
	if err != nil {
		return err
	}
	defer connected.Close()
	reader := client{connected, r.site, r.Trace.With("host", operatorHost)}
	if received := reader.send(0, "SET", r.formatKey(scratchPrefix, 0), "served"); !received.HasErrorCode("READONLY") {
		return fmt.Errorf("a write gets %+v, expected READONLY", received)
	}
	read, err := reader.readState()
	return cmp.Or(err, convertToError(compareStates(read, served.state)))
}
