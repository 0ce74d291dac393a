package txn

import (
	"fmt"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// replicaSetLoad sends transfers from all other nodes to the shards of the first three.
type replicaSetLoad struct {
	*testCluster
	// hashTags has a key prefix for the shard of each node.
	hashTags  []string
	sentCount int
	counts    trafficCounts
}

// trafficCounts covers the first three nodes for one second.
type trafficCounts struct {
	receivedPacketCount, sentPacketCount, messageCount, committedCount int
	messageCountsByKind                                                [messageKindLimit]int
}

const replicaSetTransfersPerTick = 60

func newReplicaSetLoad(t *testing.T, nodeCount int) *replicaSetLoad {
	load := &replicaSetLoad{testCluster: newTestCluster(t, 0, nodeCount), hashTags: make([]string, nodeCount)}
	load.prefersLinear, load.hasReplicaSets = true, true
	for number := range 30 * nodeCount {
		tag := fmt.Sprintf("{%d}", number)
		load.hashTags[load.findNode([]byte(tag)).id-1] = tag
	}
	for _, n := range load.nodes[:3] {
		n.isThrottled = true
	}
	return load
}

func (l *replicaSetLoad) beginTransfer() {
	l.sentCount++
	suffix := strconv.Itoa(l.sentCount)
	pickHealthyKey := func() string { return l.hashTags[3+l.random.IntN(len(l.nodes)-3)] + suffix }
	l.begin(new(testConnection), pickHealthyKey(), []kv.Operation{
		{Code: kv.CodeIncrement, Key: []byte(pickHealthyKey()), Integer: -1},
		{Code: kv.CodeIncrement, Key: []byte(l.hashTags[l.sentCount%3] + suffix), Integer: 1},
	}, func(_ kv.Reply, err error) {
		if err == nil {
			l.counts.committedCount++
		}
	})
}

// runSecond lets each of the three nodes receive packetsPerTick packets in a tick, and drops the others.
func (l *replicaSetLoad) runSecond(transfersPerTick, packetsPerTick int) trafficCounts {
	l.counts = trafficCounts{}
	for range time.Second / TickInterval {
		for range transfersPerTick {
			l.beginTransfer()
		}
		for _, n := range l.nodes[:3] {
			for index, packet := range n.inbox {
				l.mustSucceed(visitMessages(packet.data, func(received *message) {
					l.counts.messageCount++
					l.counts.messageCountsByKind[received.kind]++
				}))
				if index < packetsPerTick && !n.isSilent {
					l.mustSucceed(n.core.Receive(packet.from, packet.data))
					n.core.Flush()
				}
			}
			l.counts.receivedPacketCount += len(n.inbox)
			l.counts.sentPacketCount += n.sentPacketCount
			n.inbox, n.sentPacketCount = nil, 0
		}
		for range 4 {
			l.runRound()
		}
		l.tick()
	}
	return l.counts
}

func TestUnavailableReplicaSetReceivesBoundedPacketRateAndRecovers(t *testing.T) {
	const nodeCount, normalCapacity, faultSecondCount = 400, 200, 8
	// Both roles of the other nodes may each add 500 packets a second for each of the three nodes.
	const maxExtraPacketCount = 2 * 500 * 3
	for name, scenario := range map[string]struct{ silentCount, leaderlessCount, capacity int }{
		"one silent":       {silentCount: 1, capacity: normalCapacity},
		"one leaderless":   {leaderlessCount: 1, capacity: normalCapacity},
		"three silent":     {silentCount: 3, capacity: normalCapacity},
		"three leaderless": {leaderlessCount: 3, capacity: normalCapacity},
		"three slow":       {capacity: 5},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := newReplicaSetLoad(t, nodeCount)
			load.runSecond(replicaSetTransfersPerTick, normalCapacity)
			normal := load.runSecond(replicaSetTransfersPerTick, normalCapacity)
			for index, n := range load.nodes[:3] {
				n.isSilent, n.isLeaderless = index < scenario.silentCount, index < scenario.leaderlessCount
			}
			var last trafficCounts
			peakPacketCount := 0
			for range faultSecondCount {
				last = load.runSecond(replicaSetTransfersPerTick, scenario.capacity)
				peakPacketCount = max(peakPacketCount, last.receivedPacketCount)
			}
			t.Logf("%s: normal %d, peak %d, last second %+v", name, normal.receivedPacketCount, peakPacketCount, last)
			if limit := normal.receivedPacketCount + maxExtraPacketCount; peakPacketCount > 2*normal.receivedPacketCount || last.receivedPacketCount > limit {
				t.Errorf("packets a second: peak %d and last %d, expected at most %d and %d", peakPacketCount, last.receivedPacketCount, 2*normal.receivedPacketCount, limit)
			}
			for _, n := range load.nodes[:3] {
				n.isSilent, n.isLeaderless = false, false
			}
			for range 3 {
				last = load.runSecond(replicaSetTransfersPerTick, normalCapacity)
			}
			t.Logf("%s: %d OK in the third second after the fault", name, last.committedCount)
			if expected := normal.committedCount * 95 / 100; last.committedCount < expected {
				t.Errorf("third second after the fault: %d OK, expected at least %d", last.committedCount, expected)
			}
			for range 3 {
				load.runSecond(0, normalCapacity)
			}
			for _, n := range load.nodes {
				if unsettledCount, _ := n.countPending(); unsettledCount > 0 {
					t.Fatalf("node %d has %d intents 6 s after the fault, expected 0", n.id, unsettledCount)
				}
			}
		})
	}
}
