package main

import (
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

func listIsolationScenarios() []scenario {
	return []scenario{
		{"isolation/frozen-node", measureFaultIsolation((*devcluster.Node).Pause)},
		{"isolation/killed-node", measureFaultIsolation((*devcluster.Node).Kill)},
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
