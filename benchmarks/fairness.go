package main

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/network/resp"
)

const (
	// fairLoad is the rate of a client within its share, as a multiple of the peak.
	fairLoad            = 0.05
	scanConnectionCount = 16
	scanPaymentRate     = 3000
)

// measureFlood runs a client within its share, on one connection to each node, beside one that offers three times the peak.
func (t *trial) measureFlood(s system) error {
	mix := &transferMix{accounts: listAllAccounts()}
	peakRate := t.measureClosedLoop(s, mix, 8192)
	fair, flood := mix.newStreams(s, s.ListClientAddresses(), 1, 1, nil), mix.newStreams(s, s.ListClientAddresses(), 4, 1, nil)
	for _, next := range flood {
		next.resendTimeout = immediateResendTimeout
	}
	floodEnd, startTime := baselineDuration+*overloadDuration, time.Now().Add(streamStartDelay)
	group, ctx := errgroup.WithContext(t.ctx)
	group.Go(func() error {
		return runStreams(ctx, startTime, []loadPhase{{floodEnd, fairLoad * peakRate, false}}, fair)
	})
	group.Go(func() error {
		return runStreams(ctx, startTime, []loadPhase{{baselineDuration, 0, false}, {*overloadDuration, 3 * peakRate, false}}, flood)
	})
	if err := group.Wait(); err != nil {
		return err
	}
	summary := summarizeExchanges(fair, baselineDuration, floodEnd)
	successCount := len(summary[outcomeSucceeded])
	t.record("baseline_p99_ms", summarizeExchanges(fair, time.Second, baselineDuration-refusalDeadline).getSuccessP99Millis())
	t.record("fair_p50_ms", summary[outcomeSucceeded].getQuantileMillis(0.5))
	t.record("fair_p99_ms", summary.getSuccessP99Millis())
	t.record("fair_p99_after_first_second_ms", summarizeExchanges(fair, baselineDuration+time.Second, floodEnd).getSuccessP99Millis())
	t.record("fair_percent_served", 100*float64(successCount)/float64(successCount+summary.countFailures()))
	t.record("percent_of_peak", 100*countSuccesses(slices.Concat(fair, flood), baselineDuration, floodEnd)/overloadDuration.Seconds()/peakRate)
	return nil
}

// measureScans compares payments before and during scans, of the keys that a closed loop has written.
func (t *trial) measureScans(s system, pageKeyCount string) error {
	mix := &transferMix{accounts: listAllAccounts()}
	t.measureClosedLoop(s, mix, 2048)
	streams := mix.newStreams(s, s.ListClientAddresses(), 4, 1, nil)
	scanStart := baselineDuration + *overloadDuration
	scanEnd, startTime := scanStart+*overloadDuration, time.Now().Add(streamStartDelay)
	group, ctx := errgroup.WithContext(t.ctx)
	group.Go(func() error {
		return runStreams(ctx, startTime, []loadPhase{{scanEnd, scanPaymentRate, false}}, streams)
	})
	var keyCount atomic.Int64
	addresses := s.ListClientAddresses()
	for index := range scanConnectionCount {
		group.Go(func() error {
			time.Sleep(time.Until(startTime.Add(scanStart)))
			return scanUntil(ctx, addresses[index%len(addresses)], pageKeyCount, startTime.Add(scanEnd), &keyCount)
		})
	}
	err := group.Wait()
	t.record("baseline_p99_ms", summarizeExchanges(streams, baselineDuration, scanStart-refusalDeadline).getSuccessP99Millis())
	t.record("scan_p99_ms", summarizeExchanges(streams, scanStart, scanEnd).getSuccessP99Millis())
	t.record("scanned_keys/s", float64(keyCount.Load())/overloadDuration.Seconds())
	return err
}

func scanUntil(ctx context.Context, address, pageKeyCount string, endTime time.Time, keyCount *atomic.Int64) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer func() { _ = socket.Close() }()
	reader := resp.NewReplyReader(socket)
	for cursor := "0"; time.Now().Before(endTime) && ctx.Err() == nil; {
		if _, err := socket.Write(resp.AppendCommand(nil, "SCAN", cursor, "COUNT", pageKeyCount)); err != nil {
			return err
		}
		reply, err := reader.ReadReply()
		if err != nil {
			return err
		}
		if reply.Kind == resp.KindArray {
			cursor = string(reply.Elements[0].Text)
			keyCount.Add(int64(len(reply.Elements[1].Elements)))
		}
	}
	return ctx.Err()
}
