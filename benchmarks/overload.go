package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"net"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	closedLoopWarmup = time.Second
	// A normal load runs for baselineDuration before an overload, and for recoveryDuration after it.
	baselineDuration, recoveryDuration = 3 * time.Second, 4 * time.Second
	overloadSnapshotInterval           = 5 * time.Second
	refusalDeadline                    = 100 * time.Millisecond
	recoveryInterval                   = 100 * time.Millisecond
	// immediateResendTimeout is how long a client without backoff resends a request.
	immediateResendTimeout = time.Second
	// cappedNetworkRate is shared by all traffic between the nodes.
	cappedNetworkRate = "100mbit"
)

var (
	overloadDuration    = flag.Duration("overload-duration", time.Minute, "duration of the excess load in the overload/ scenarios")
	overloadThreadCount = flag.Int("overload-threads", max(runtime.NumCPU()/4, 1), "GOMAXPROCS of each server in the overload/ and isolation/flooded scenarios")
)

func listOverloadScenarios() []scenario {
	return []scenario{
		{"overload/three-times-peak", overloadRun{concurrency: 8192, normalLoad: 0.5}.measure},
		{"overload/three-times-peak-merchant", overloadRun{concurrency: 8192, normalLoad: 0.5, merchantFraction: 0.5}.measure},
		{"overload/immediate-resends", overloadRun{concurrency: 8192, normalLoad: 0.5, resendTimeout: immediateResendTimeout}.measure},
		{"overload/plain-writes", overloadRun{concurrency: 8192, normalLoad: 0.5, resendTimeout: immediateResendTimeout, isPlain: true}.measure},
		{"overload/beside-a-flood", func(t *trial) error { return t.withConfinedCluster(t.measureFlood) }},
		{"overload/beside-scans", func(t *trial) error {
			return t.withConfinedCluster(func(s system) error { return t.measureScans(s, "1000") })
		}},
		{"overload/capped-network", overloadRun{concurrency: 2048, normalLoad: 1.5, isCapped: true}.measure},
		{"overload/client-pause", func(t *trial) error { return t.withConfinedCluster(t.measureClientPause) }},
	}
}

func (t *trial) withConfinedCluster(measure func(system) error) error {
	options := smallCluster
	options.Environment = []string{"GOMAXPROCS=" + strconv.Itoa(*overloadThreadCount)}
	return t.withStillpoint(options, clusterclient.Options{}, measure)
}

// overloadRun offers three times the peak. The peak is that of a closed loop on
// another new cluster, with the same duration and snapshots, because the rate falls as the data grows.
type overloadRun struct {
	concurrency int
	// normalLoad is the rate before and after the overload, as a multiple of the peak.
	normalLoad float64
	// merchantFraction of the transfers credit or debit one account.
	merchantFraction float64
	// isCapped limits the network during the closed loop and the overload.
	isCapped bool
	// resendTimeout is that of each stream, which has no backoff.
	resendTimeout time.Duration
	// isPlain is that of the transferMix.
	isPlain bool
}

func (r overloadRun) measure(t *trial) error {
	if name, _ := exec.CommandContext(t.ctx, "ip", "netns", "identify").Output(); r.isCapped && strings.TrimSpace(string(name)) == "" {
		return errors.New("this scenario limits the loopback interface, so it runs only under `ip netns exec`; see docs/benchmarking.md")
	}
	mix := &transferMix{listAllAccounts(), r.merchantFraction / 2, r.merchantFraction / 2, r.isPlain}
	var peakRate float64
	err := t.withConfinedCluster(func(s system) error {
		return t.runWithSnapshots(s, "closed_loop_", *overloadDuration, r.isCapped, func(_ context.Context, startTime time.Time) error {
			time.Sleep(time.Until(startTime.Add(baselineDuration - closedLoopWarmup)))
			peakRate = t.measureClosedLoop(s, mix, r.concurrency)
			return nil
		})
	})
	if err != nil {
		return err
	}
	return t.withConfinedCluster(func(s system) error {
		normalRate, overloadEnd := r.normalLoad*peakRate, baselineDuration+*overloadDuration
		phases := []loadPhase{{baselineDuration, normalRate, false}, {*overloadDuration, 3 * peakRate, false}, {recoveryDuration, normalRate, false}}
		streams := mix.newStreams(s, s.ListClientAddresses(), 4, 1, nil)
		for _, next := range streams {
			next.resendTimeout = r.resendTimeout
		}
		err := t.runWithSnapshots(s, "", *overloadDuration, r.isCapped, func(ctx context.Context, startTime time.Time) error {
			return runStreams(ctx, startTime, phases, streams)
		})
		if err != nil {
			return err
		}
		t.record("percent_of_peak", 100*countSuccesses(streams, baselineDuration, overloadEnd)/overloadDuration.Seconds()/peakRate)
		t.recordOverload(streams, overloadEnd, overloadEnd+recoveryDuration)
		return nil
	})
}

// setNetworkCap limits the loopback traffic of the peer ports to cappedNetworkRate, or removes the limit.
func setNetworkCap(ctx context.Context, s system, isCapped bool) error {
	script := "qdisc del dev lo root\n"
	if isCapped {
		script = "qdisc add dev lo root handle 1: htb\nclass add dev lo parent 1: classid 1:4 htb rate " + cappedNetworkRate + " burst 128kb cburst 128kb quantum 65536\n"
		for _, node := range s.Nodes() {
			_, port, _ := net.SplitHostPort(node.PeerAddress)
			for _, field := range []string{"sport", "dport"} {
				script += fmt.Sprintf("filter add dev lo parent 1: protocol ip u32 match ip %s %s 0xffff flowid 1:4\n", field, port)
			}
		}
	}
	command := exec.CommandContext(ctx, "tc", "-batch", "-")
	command.Stdin = strings.NewReader(script)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("tc: %w: %s", err, output)
	}
	return nil
}

// measureClosedLoop returns the rate of concurrency transfers in flight, after closedLoopWarmup.
// It records the resends from the first transfer on.
func (t *trial) measureClosedLoop(s system, mix *transferMix, concurrency int) (rate float64) {
	const idPrefix = "closed:"
	var lastNumber, measuredCount, resendCount atomic.Uint64
	var loops sync.WaitGroup
	var batch clusterclient.Batch
	startTime := time.Now().Add(closedLoopWarmup)
	sendNext := func(batch *clusterclient.Batch, request *clusterclient.Request) {
		number := lastNumber.Add(1)
		request.Command, _, _ = mix.appendTransfer(request.Command[:0], idPrefix, number)
		request.Slot = base.ComputeSlot(strconv.AppendUint([]byte(idPrefix), number, 10))
		s.target.Send(batch, request)
	}
	for index := range concurrency {
		request := &clusterclient.Request{Affinity: uint32(index), Deadline: startTime.Add(*overloadDuration)}
		request.OnDone = func(batch *clusterclient.Batch, reply resp.Reply, _ error) {
			resendCount.Add(uint64(request.RetryCount))
			elapsed := time.Since(startTime)
			if elapsed >= *overloadDuration || t.ctx.Err() != nil {
				loops.Done()
				return
			}
			if elapsed >= 0 && reply.Kind == resp.KindSimpleString {
				measuredCount.Add(1)
			}
			sendNext(batch, request)
		}
		loops.Add(1)
		sendNext(&batch, request)
	}
	batch.Flush()
	loops.Wait()
	rate = float64(measuredCount.Load()) / overloadDuration.Seconds()
	t.record("peak/s", rate)
	t.record("closed_loop_resends", float64(resendCount.Load()))
	return rate
}

// measureClientPause sends 5,000 transfers a second to one merchant on 63 connections. The client pauses
// for 5 s, sends its backlog at once, and resends what is refused.
func (t *trial) measureClientPause(s system) error {
	const rate, pauseDuration, catchUpDuration = 5000, 5 * time.Second, 8 * time.Second
	const resumeTime = baselineDuration + pauseDuration
	phases := []loadPhase{{baselineDuration, rate, false}, {pauseDuration, rate, true}, {catchUpDuration, rate, false}}
	streams := (&transferMix{accounts: listAllAccounts(), merchantCreditFraction: 1}).newStreams(s, s.ListClientAddresses(), 21, 1, nil)
	for _, next := range streams {
		next.resendBackoff, next.resendTimeout = 50*time.Millisecond, time.Hour
	}
	err := t.runWithSnapshots(s, "", pauseDuration+catchUpDuration, false, func(ctx context.Context, startTime time.Time) error {
		return runStreams(ctx, startTime, phases, streams)
	})
	if err != nil {
		return err
	}
	var paidCount int
	backlogEnd := resumeTime
	for next := range listExchanges(streams) {
		if next.outcome == outcomeSucceeded {
			paidCount++
		}
		if next.dueTime == resumeTime || next.isResend {
			backlogEnd = max(backlogEnd, next.replyTime)
		}
	}
	t.record("backlog_ms", float64((backlogEnd - resumeTime).Milliseconds()))
	t.recordOverload(streams, backlogEnd, resumeTime+catchUpDuration)
	balance, err := s.clients.Data.Call(t.ctx, s.clients.Data.GetLeaderAddress(base.ComputeSlot([]byte(merchantKey))), "GET", merchantKey)
	if err == nil && string(balance.Text) != strconv.Itoa(paidCount) {
		return fmt.Errorf("the merchant's balance is %v, expected %d", balance, paidCount)
	}
	return err
}

// runWithSnapshots calls runLoad, and counts elections. For duration from baselineDuration on, it takes
// snapshots, and limits the network if isCapped. The names of its figures start with prefix.
func (t *trial) runWithSnapshots(s system, prefix string, duration time.Duration, isCapped bool, runLoad func(ctx context.Context, startTime time.Time) error) error {
	initialElectionCount, err := t.countElections(s)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(t.ctx)
	startTime := time.Now().Add(streamStartDelay)
	group.Go(func() error { return runLoad(ctx, startTime) })
	if isCapped {
		group.Go(func() error {
			return errors.Join(syncutil.Sleep(ctx, time.Until(startTime.Add(baselineDuration))), setNetworkCap(ctx, s, true),
				syncutil.Sleep(ctx, time.Until(startTime.Add(baselineDuration+duration))), setNetworkCap(context.WithoutCancel(ctx), s, false))
		})
	}
	var completeCount, failedCount, maxSeconds float64
	group.Go(func() error {
		for offset := time.Duration(0); offset < duration; offset += overloadSnapshotInterval {
			if err := syncutil.Sleep(ctx, time.Until(startTime.Add(baselineDuration+offset))); err != nil {
				return err
			}
			requestTime := time.Now()
			snapshot, err := s.target.TakeSnapshot(ctx)
			if err == nil && snapshot.IsComplete {
				completeCount++
			} else {
				failedCount++
			}
			maxSeconds = max(maxSeconds, time.Since(requestTime).Seconds())
		}
		return nil
	})
	if err := group.Wait(); err != nil {
		return err
	}
	electionCount, err := t.countElections(s)
	t.record(prefix+"elections", electionCount-initialElectionCount)
	t.record(prefix+"complete_snapshots", completeCount)
	t.record(prefix+"failed_snapshots", failedCount)
	t.record(prefix+"slowest_snapshot_s", maxSeconds)
	return err
}

func (t *trial) countElections(s system) (total float64, err error) {
	for _, node := range s.Nodes() {
		count, err := node.ReadMetric(t.ctx, "stillpoint_raft_elections_won_total")
		if err != nil {
			return 0, err
		}
		total += count
	}
	return total, nil
}

// recordOverload reports on the requests from baselineDuration to overloadEnd. Service is normal again after
// the last failure, from the first interval whose median is within the baseline's p99.
func (t *trial) recordOverload(streams []*stream, overloadEnd, runEnd time.Duration) {
	baselineP99 := summarizeExchanges(streams, time.Second, baselineDuration-refusalDeadline).getSuccessP99Millis()
	overload := summarizeExchanges(streams, baselineDuration, overloadEnd)
	t.record("baseline_p99_ms", baselineP99)
	t.record("success_p99_ms", overload.getSuccessP99Millis())
	t.record("excess", float64(overload.countFailures()))
	t.record("unknown", float64(len(overload[outcomeUnknown])))
	if refusals := overload[outcomeRefused]; overload.countFailures() > 0 {
		timelyCount, _ := slices.BinarySearch(refusals, refusalDeadline)
		t.record("percent_refused_in_100ms", 100*float64(timelyCount)/float64(overload.countFailures()))
		t.record("refusal_p50_ms", refusals.getQuantileMillis(0.5))
		t.record("refusal_p99_ms", refusals.getQuantileMillis(0.99))
		t.record("refusal_max_ms", refusals.getQuantileMillis(1))
	}
	normalTime := overloadEnd
	for start := overloadEnd; start < runEnd; start += recoveryInterval {
		interval := summarizeExchanges(streams, start, start+recoveryInterval)
		if interval.countFailures() > 0 || start == normalTime && interval[outcomeSucceeded].getQuantileMillis(0.5) > baselineP99 {
			normalTime = start + recoveryInterval
		}
	}
	t.record("normal_after_ms", float64((normalTime - overloadEnd).Milliseconds()))
}
