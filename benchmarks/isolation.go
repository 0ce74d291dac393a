package main

import (
	"context"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

func listIsolationScenarios() []scenario {
	return []scenario{
		{"isolation/frozen-node", measureFaultIsolation((*devcluster.Node).Pause)},
		{"isolation/killed-node", measureFaultIsolation((*devcluster.Node).Kill)},
		{"isolation/flooded-by-sets", measureFlood(100, appendFloodSet)},
		{"isolation/flooded-by-appends", measureFlood(60, appendFloodAppend)},
	}
}

// measureFaultIsolation fails one of six nodes under the customer's rate of transfers. It reports on the
// transfers that avoid the shards which that node led, and are due within killWindow after the fault. Half
// of the connections are shared with affected transfers, and the others are separate.
func measureFaultIsolation(injectFault func(*devcluster.Node)) func(*trial) error {
	const faultTime = time.Second + killWindow
	return func(t *trial) error {
		return t.withStillpoint(mediumCluster, clusterclient.Options{}, func(s system) error {
			faultedNode, addresses := s.Nodes()[mediumCluster.NodeCount-1], s.ListClientAddresses()[:mediumCluster.NodeCount-1]
			var isAffected [base.SlotCount]bool
			for slot := range isAffected {
				isAffected[slot] = s.clients.Data.GetLeaderAddress(base.Slot(slot)) == faultedNode.ClientAddress
			}
			isAffectedAccount := func(account string) bool { return isAffected[base.ComputeSlot([]byte(account))] }
			shared := (&transferMix{accounts: listAllAccounts()}).newStreams(s, addresses, 2, 0.5, isAffectedAccount)
			separate := (&transferMix{accounts: slices.DeleteFunc(listAllAccounts(), isAffectedAccount)}).newStreams(s, addresses, 2, 0.5, nil)
			startTime := time.Now().Add(streamStartDelay)
			defer time.AfterFunc(time.Until(startTime.Add(faultTime)), func() { injectFault(faultedNode) }).Stop()
			phases := []loadPhase{{duration: faultTime + killWindow, rate: float64(transfersPerServer * mediumCluster.NodeCount)}}
			if err := runStreams(t.ctx, startTime, phases, slices.Concat(shared, separate)); err != nil {
				return err
			}
			recordConnections := func(name string, streams []*stream) {
				summary := summarizeExchanges(streams, faultTime, faultTime+killWindow)
				t.record(name+"_p99_ms", summary.getSuccessP99Millis())
				t.record(name+"_max_ms", summary[outcomeSucceeded].getQuantileMillis(1))
				t.record(name+"_failures", float64(summary.countFailures()))
			}
			t.record("quiet_p99_ms", summarizeExchanges(separate, time.Second, faultTime-refusalDeadline).getSuccessP99Millis())
			recordConnections("shared", shared)
			recordConnections("separate", separate)
			return nil
		})
	}
}

// floodDepth is the number of commands in each pipeline of a flood. All have the hash tag floodTag.
const floodDepth, floodTag = 1001, "{flood}"

func appendFloodSet(buffer []byte, key string, _ int) []byte {
	return resp.AppendCommand(buffer, "SET", key, strings.Repeat("x", 100))
}

// appendFloodAppend sends a value of 100 KB, and then APPENDs that each rewrite it.
func appendFloodAppend(buffer []byte, key string, index int) []byte {
	if index == 0 {
		return resp.AppendCommand(buffer, "SET", key, strings.Repeat("x", 100_000))
	}
	return resp.AppendCommand(buffer, "APPEND", key, "x")
}

// measureFlood compares the latency of 2,000 SETs a second to the other shards before and during a flood of
// one shard, in which connectionCount connections each repeat one pipeline.
func measureFlood(connectionCount int, appendCommand func(buffer []byte, key string, index int) []byte) func(*trial) error {
	const floodStart, floodEnd = 3 * time.Second, 7 * time.Second
	return func(t *trial) error {
		return t.withConfinedCluster(func(s system) error {
			floodSlot := base.ComputeSlot([]byte(floodTag))
			var probes []*stream
			for _, address := range s.ListClientAddresses() {
				keys := listKeys("probe:", 1000, func(slot base.Slot) bool {
					return s.clients.Data.GetLeaderAddress(slot) == address && base.FindShard(slot, smallCluster.ShardCount) != base.FindShard(floodSlot, smallCluster.ShardCount)
				})
				probes = append(probes, &stream{address: address, rateFraction: 1 / float64(smallCluster.NodeCount), appendRequest: func(buffer []byte, index int32) ([]byte, bool) {
					return resp.AppendCommand(buffer, "SET", keys[int(index)%len(keys)], "value"), false
				}})
			}
			group, ctx := errgroup.WithContext(t.ctx)
			startTime := time.Now().Add(streamStartDelay)
			group.Go(func() error { return runStreams(ctx, startTime, []loadPhase{{duration: floodEnd, rate: 2000}}, probes) })
			var counts floodCounts
			for number := range connectionCount {
				var pipeline []byte
				for index := range floodDepth {
					pipeline = appendCommand(pipeline, floodTag+strconv.Itoa(number), index)
				}
				group.Go(func() error {
					time.Sleep(time.Until(startTime.Add(floodStart)))
					return counts.repeatPipeline(ctx, s.clients.Data.GetLeaderAddress(floodSlot), pipeline, startTime.Add(floodEnd))
				})
			}
			if err := group.Wait(); err != nil {
				return err
			}
			quiet, flooded := summarizeExchanges(probes, time.Second, floodStart-refusalDeadline), summarizeExchanges(probes, floodStart, floodEnd)
			t.record("flood_applied/s", float64(counts.applied.Load())/(floodEnd-floodStart).Seconds())
			t.record("flood_refused/s", float64(counts.refused.Load())/(floodEnd-floodStart).Seconds())
			t.record("quiet_p99_ms", quiet.getSuccessP99Millis())
			t.record("p50_ms", flooded[outcomeSucceeded].getQuantileMillis(0.5))
			t.record("p99_ms", flooded.getSuccessP99Millis())
			t.record("p99_after_1s_ms", summarizeExchanges(probes, floodStart+time.Second, floodEnd).getSuccessP99Millis())
			t.record("failures", float64(flooded.countFailures()))
			return nil
		})
	}
}

type floodCounts struct{ applied, refused atomic.Int64 }

func (c *floodCounts) repeatPipeline(ctx context.Context, address string, pipeline []byte, endTime time.Time) error {
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	for reader := resp.NewReplyReader(socket); time.Now().Before(endTime); {
		if _, err := socket.Write(pipeline); err != nil {
			return err
		}
		var refusedCount int64
		for range floodDepth {
			reply, err := reader.ReadReply()
			if err != nil {
				return err
			}
			if reply.Kind == resp.KindError {
				refusedCount++
			}
		}
		c.applied.Add(floodDepth - refusedCount)
		c.refused.Add(refusedCount)
	}
	return nil
}
