package multiraft

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const reliefGroupCount = 18

// reliefCluster is a scriptedCluster under load, whose first three nodes each lead a third of the groups.
type reliefCluster struct {
	*scriptedCluster
	random *rand.Rand
	// stolenShares, inboundDelays and outboundDelays are indexed by node id.
	stolenShares                  [5]float64
	inboundDelays, outboundDelays [5]time.Duration
	// getLeaderDelay, unless nil, returns the inbound delay that its leaderships cause a node.
	getLeaderDelay func(*scriptedNode) time.Duration
	stallEndTimes  [5]time.Duration
	// writeIntervals has the time between two writes to each group.
	writeIntervals map[base.GroupID]time.Duration
}

func getReliefGroup(index int) base.GroupID { return base.NewGroupID(1, base.ShardID(index+1)) }

func newReliefCluster(t *testing.T, version base.ClusterVersion) *reliefCluster {
	c := &reliefCluster{scriptedCluster: newScriptedCluster(t, reliefGroupCount), random: rand.New(rand.NewPCG(1, 2)), writeIntervals: map[base.GroupID]time.Duration{}}
	c.getDelay = func(from, to base.NodeID) time.Duration {
		delay := c.outboundDelays[from] + c.inboundDelays[to]
		if c.getLeaderDelay != nil {
			delay += c.getLeaderDelay(c.nodes[to-1])
		}
		return delay
	}
	for id, n := range c.nodes[:3] {
		n.linkBytesPerSecond = 1 << 30
		n.SetClusterVersion(version)
		must(t, n.CreateReplica(base.SystemGroup, listTestVoters(1, 2, 3)[id], listTestVoters(1, 2, 3), CompleterFunc(func() {})))
		for index := range reliefGroupCount {
			n.SetTarget(getReliefGroup(index), Target{Voters: listTestVoters(1, 2, 3), Leader: base.NodeID(1 + index*3/reliefGroupCount)})
			c.writeIntervals[getReliefGroup(index)] = 40 * time.Millisecond
		}
	}
	c.runLoadFor(3 * time.Second)
	c.expectLeaderCounts(6, 6, 6)
	return c
}

func (c *reliefCluster) runLoadFor(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.runFor(time.Millisecond) {
		for _, n := range c.nodes[:3] {
			// Stalls last 50 ms on average, and the gaps between them give the stolen share.
			if share := c.stolenShares[n.id]; c.now >= c.stallEndTimes[n.id] && c.random.Float64() < share/(1-share)/50 {
				c.stallEndTimes[n.id] = c.now + time.Duration(5+c.random.IntN(91))*time.Millisecond
			}
			n.isDead = c.now < c.stallEndTimes[n.id]
			for index, r := range n.ordered {
				if interval := c.writeIntervals[r.group]; !n.isDead && r.isLeader() && interval != 0 && (c.now+time.Duration(index)*time.Millisecond)%interval == 0 {
					n.propose(r.group, 20)
				}
			}
		}
	}
}

func (c *reliefCluster) runLoadUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for end := c.now + timeout; !isDone(); c.runLoadFor(time.Millisecond) {
		if c.now >= end {
			c.t.Fatalf("waited %v for %s; leader counts = %v", timeout, description, c.countLeaders())
		}
	}
}

func (n *scriptedNode) countLedShards() (count int) {
	for _, r := range n.ordered {
		if r.isLeader() && r.group != base.SystemGroup {
			count++
		}
	}
	return count
}

func (c *reliefCluster) countLeaders() []int {
	return []int{c.nodes[0].countLedShards(), c.nodes[1].countLedShards(), c.nodes[2].countLedShards()}
}

func (c *reliefCluster) hasLeaderCounts(expected ...int) func() bool {
	return func() bool { return slices.Equal(c.countLeaders(), expected) }
}

func (c *reliefCluster) expectLeaderCounts(expected ...int) {
	c.t.Helper()
	if !slices.Equal(c.countLeaders(), expected) {
		c.t.Fatalf("leader counts = %v, expected %v", c.countLeaders(), expected)
	}
}

// countElections returns the sum of the terms of all groups.
func (c *reliefCluster) countElections() (count uint64) {
	for _, r := range c.nodes[2].ordered {
		count += r.hardState.Term
	}
	return count
}

func (c *reliefCluster) expectNoElection(duration time.Duration) {
	c.t.Helper()
	previousCount := c.countElections()
	if c.runLoadFor(duration); c.countElections() != previousCount {
		c.t.Fatalf("%d elections in %v, expected none; leader counts = %v", c.countElections()-previousCount, duration, c.countLeaders())
	}
}

// slowdown makes node slow, or fast again with a factor of 0.
type slowdown struct {
	name  string
	apply func(c *reliefCluster, node base.NodeID, factor time.Duration)
	// timeout bounds the time until the node leads no shard.
	timeout time.Duration
}

var slowdowns = []slowdown{
	{"CPU", func(c *reliefCluster, node base.NodeID, factor time.Duration) {
		c.stolenShares[node] = 0.9 * float64(factor)
	}, time.Second},
	{"inbound", func(c *reliefCluster, node base.NodeID, factor time.Duration) {
		c.inboundDelays[node] = factor * 50 * time.Millisecond
	}, time.Second},
	{"outbound", func(c *reliefCluster, node base.NodeID, factor time.Duration) {
		c.outboundDelays[node] = factor * 50 * time.Millisecond
	}, 1500 * time.Millisecond},
	{"disk", func(c *reliefCluster, node base.NodeID, factor time.Duration) {
		c.nodes[node-1].syncDuration = factor * 100 * time.Millisecond
	}, time.Second},
}

func TestSlowNodeHandsOverUntilItHasRecovered(t *testing.T) {
	for _, slow := range slowdowns {
		t.Run(slow.name, func(t *testing.T) {
			c := newReliefCluster(t, base.MaxClusterVersion)
			if !c.nodes[0].replicas[base.SystemGroup].isLeader() {
				t.Fatal("node 1 does not lead the system group")
			}
			slow.apply(c, 1, 1)
			c.runLoadUntil(slow.timeout, "node 1 to lead no shard", func() bool { return c.nodes[0].countLedShards() == 0 })
			c.runLoadFor(coordinatorSlowDiskTime + time.Second)
			if counts := c.countLeaders(); min(counts[1], counts[2]) < 7 || c.nodes[0].replicas[base.SystemGroup].isLeader() || !c.nodes[0].IsSlow() || c.nodes[1].IsSlow() {
				t.Fatalf("leader counts = %v, expected node 1 alone to be slow, the others to share its shards, and the system group to have left it", counts)
			}
			c.expectNoElection(3 * propagationWindow)
			slow.apply(c, 1, 0)
			c.expectNoElection(minRecoveryTime)
			c.runLoadUntil(5*time.Second, "the leaderships to return", c.hasLeaderCounts(6, 6, 6))
			c.runLoadFor(time.Second)
			if state := c.nodes[0].relief.state; state != reliefNone {
				t.Errorf("state = %d, expected reliefNone", state)
			}
		})
	}
}

func TestTwoSlowReplicasHandOverToTheThird(t *testing.T) {
	for _, slow := range slowdowns {
		if slow.name == "outbound" {
			continue // Every commit of the third would wait for one of those links, as it does now.
		}
		t.Run(slow.name, func(t *testing.T) {
			c := newReliefCluster(t, base.MaxClusterVersion)
			slow.apply(c, 1, 1)
			slow.apply(c, 2, 1)
			c.runLoadUntil(2*time.Second, "node 3 to lead all shards", c.hasLeaderCounts(0, 0, reliefGroupCount))
			c.runLoadFor(coordinatorSlowDiskTime + time.Second)
			c.expectNoElection(20 * time.Second)
		})
	}
}

func TestPeersThatWaitForTheirRecoveryRelieveASlowNode(t *testing.T) {
	for _, slow := range slowdowns {
		t.Run(slow.name, func(t *testing.T) {
			c := newReliefCluster(t, base.MaxClusterVersion)
			c.inboundDelays[1], c.inboundDelays[2] = 50*time.Millisecond, 50*time.Millisecond
			c.runLoadUntil(2*time.Second, "node 3 to lead all shards", c.hasLeaderCounts(0, 0, reliefGroupCount))
			c.inboundDelays[1], c.inboundDelays[2] = 0, 0
			c.nodes[0].relief.recoveryTime, c.nodes[1].relief.recoveryTime = maxRecoveryTime, maxRecoveryTime
			c.runLoadFor(2 * time.Second)
			slow.apply(c, 3, 1)
			c.runLoadUntil(slow.timeout+time.Second, "node 3 to lead no shard", func() bool { return c.nodes[2].countLedShards() == 0 })
			c.runLoadFor(coordinatorSlowDiskTime + time.Second)
			c.expectNoElection(10 * time.Second)
		})
	}
}

func TestCoordinatorThatItsRoleMakesSlowMovesOnlyOnce(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.getLeaderDelay = func(n *scriptedNode) time.Duration {
		if r := n.replicas[base.SystemGroup]; r != nil && r.isLeader() {
			return 100 * time.Millisecond
		}
		return 0
	}
	firstTerm := c.nodes[0].replicas[base.SystemGroup].hardState.Term
	c.runLoadFor(time.Minute)
	if count := c.nodes[0].replicas[base.SystemGroup].hardState.Term - firstTerm; count != 1 {
		t.Errorf("%d elections of the system group in a minute, expected 1", count)
	}
}

func TestBriefAndMildDelaysMoveNothing(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	for range 10 {
		c.inboundDelays[1] = minSlowDelay * 5 / 4
		c.expectNoElection(400 * time.Millisecond)
		c.inboundDelays[1] = 0
		c.expectNoElection(time.Second)
	}
	c.inboundDelays[1] = minSlowDelay * 5 / 4
	c.runLoadUntil(time.Second, "a lasting delay to make node 1 slow", c.nodes[0].IsSlow)
}

func TestSlowFollowerGetsFewBatchesAndStaysCurrent(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.inboundDelays[1] = 50 * time.Millisecond
	c.runLoadFor(3 * time.Second)
	var batchCounts [5]int
	c.isCut = func(from, to base.NodeID) bool {
		if from == 2 {
			batchCounts[to]++
		}
		return false
	}
	c.runLoadFor(time.Second)
	if batchCounts[1] > 50 || batchCounts[3] < 200 {
		t.Errorf("node 2 sent %d batches to the slow node and %d to the other, expected at most 50 and at least 200", batchCounts[1], batchCounts[3])
	}
	c.killNode(3)
	c.runLoadFor(time.Second)
	leader := c.nodes[1]
	c.runFor(time.Second)
	proposals := []*Proposal{leader.propose(getReliefGroup(6), 1), nil}
	c.runFor(time.Millisecond)
	proposals[1] = leader.propose(getReliefGroup(6), 1)
	c.runFor(time.Millisecond)
	if deadline := leader.GetDeadline(); deadline > c.now+maxSlowBatchInterval {
		t.Errorf("the deadline is in %v while a batch waits, expected at most %v", deadline-c.now, maxSlowBatchInterval)
	}
	c.runUntil(60*time.Millisecond+maxSlowBatchInterval, "writes that need the slow follower", func() bool { return proposals[0].Reply != nil && proposals[1].Reply != nil })
}

func TestOverloadOfAllNodesMovesNothing(t *testing.T) {
	for _, slow := range slowdowns {
		t.Run(slow.name, func(t *testing.T) {
			c := newReliefCluster(t, base.MaxClusterVersion)
			for _, factor := range []time.Duration{1, 0} {
				for node := range base.NodeID(3) {
					slow.apply(c, node+1, factor)
				}
				c.expectNoElection(25 * time.Second)
			}
		})
	}
}

func TestLeadershipsReturnOnceAllNodesAreEquallySlow(t *testing.T) {
	for _, slow := range slowdowns {
		t.Run(slow.name, func(t *testing.T) {
			c := newReliefCluster(t, base.MaxClusterVersion)
			slow.apply(c, 1, 1)
			c.runLoadFor(3 * time.Second)
			slow.apply(c, 2, 1)
			slow.apply(c, 3, 1)
			c.runLoadUntil(30*time.Second, "the leaderships to return", c.hasLeaderCounts(6, 6, 6))
		})
	}
}

func TestPauseSlowLinkAndClockStepsMoveNothing(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	for pause := 20 * time.Millisecond; pause < peerTimeout-heartbeatInterval; pause += 70 * time.Millisecond {
		c.stallEndTimes[1] = c.now + pause
		c.expectNoElection(pause + time.Second)
	}
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		c.nodes[1].clockError, c.nodes[2].clockError = step, step
		c.expectNoElection(3 * time.Second)
	}
	c.getDelay = func(from, to base.NodeID) time.Duration {
		if from+to == 3 {
			return 100 * time.Millisecond
		}
		return 0
	}
	c.expectNoElection(25 * time.Second)
}

func TestNodeWithLessCapacityKeepsWhatItCanLeadWithoutOscillating(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.getLeaderDelay = func(n *scriptedNode) time.Duration {
		if count := n.countLedShards(); n.id == 1 && count > 2 {
			return time.Duration(count-2) * 8 * time.Millisecond
		}
		return 0
	}
	c.runLoadFor(90 * time.Second)
	if count := c.nodes[0].countLedShards(); count < 2 || count > 4 {
		t.Errorf("node 1 leads %d shards, expected 2 to 4", count)
	}
	c.expectNoElection(90 * time.Second)
}

func TestLeadershipsReturnToANodeWhoseDiskIsAlwaysSomewhatSlower(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.nodes[0].syncDuration = 100 * time.Millisecond
	c.runLoadUntil(time.Second, "node 1 to be slow", c.nodes[0].IsSlow)
	c.nodes[0].syncDuration = minSlowDelay * 2 / 3
	c.runLoadFor(time.Second)
	c.runLoadUntil(15*time.Second, "the leaderships to return", c.hasLeaderCounts(6, 6, 6))
}

func TestRelapsesLengthenTheRecovery(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.getLeaderDelay = func(n *scriptedNode) time.Duration {
		if n.id == 1 && n.countLedShards() == 6 {
			return 200 * time.Millisecond
		}
		return 0
	}
	relapseCount := 0
	for end := c.now + 3*time.Minute; c.now < end; relapseCount++ {
		c.runLoadUntil(time.Minute, "node 1 to be slow", c.nodes[0].IsSlow)
		c.runLoadUntil(2*maxRecoveryTime, "node 1 to recover", func() bool { return !c.nodes[0].IsSlow() })
	}
	if relapseCount > 6 {
		t.Errorf("node 1 was slow %d times in 3 minutes, expected at most 6", relapseCount)
	}
}

func TestHotShardLeavesASlowNodeButNotOneThatItOverloads(t *testing.T) {
	hotGroup := getReliefGroup(0)
	startCluster := func() *reliefCluster {
		c := newReliefCluster(t, base.MaxClusterVersion)
		c.writeIntervals[hotGroup] = 2 * time.Millisecond
		c.runLoadFor(3 * time.Second)
		return c
	}
	c := startCluster()
	c.inboundDelays[1] = 50 * time.Millisecond
	c.runLoadUntil(1500*time.Millisecond, "node 1 to lead no shard", func() bool { return c.nodes[0].countLedShards() == 0 })

	c = startCluster()
	term := c.nodes[0].replicas[hotGroup].hardState.Term
	c.getLeaderDelay = func(n *scriptedNode) time.Duration {
		if r := n.replicas[hotGroup]; r != nil && r.isLeader() {
			return time.Duration(n.countLedShards()-1) * 6 * time.Millisecond
		}
		return 0
	}
	c.runLoadFor(time.Minute)
	if r := c.nodes[0].replicas[hotGroup]; r.hardState.Term != term || c.nodes[0].countLedShards() > 4 {
		t.Errorf("the hot shard had %d elections and leader counts = %v, expected its neighbours to leave instead", r.hardState.Term-term, c.countLeaders())
	}
}

func TestSuccessorTakesOnlyWhatItHasRoomFor(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	for index := range reliefGroupCount {
		for _, n := range c.nodes[:2] {
			n.replicas[getReliefGroup(index)].target.ExcludedLeaders = []base.NodeID{3}
		}
	}
	c.inboundDelays[1] = 60 * time.Millisecond
	c.getLeaderDelay = func(n *scriptedNode) time.Duration {
		if n.id == 2 && n.countLedShards() > 6 {
			return 60 * time.Millisecond
		}
		return 0
	}
	c.runLoadUntil(time.Second, "the first move", func() bool { return c.nodes[0].countLedShards() < 6 })
	c.runLoadFor(5 * time.Second)
	if count := c.nodes[0].countLedShards(); count < 2 {
		t.Errorf("leader counts = %v, expected node 1 to keep at least 2 shards, since its only successor is full", c.countLeaders())
	}
}

func TestReliefWaitsOnlyBrieflyForABarrier(t *testing.T) {
	for _, isRetried := range []bool{false, true} {
		c := newReliefCluster(t, base.MaxClusterVersion)
		slow := c.nodes[0]
		isMoving := func() bool { return len(slow.ListStableGroups()) < len(slow.ordered) || slow.countLedShards() < 6 }
		c.inboundDelays[1] = 50 * time.Millisecond
		c.runLoadUntil(time.Second, "node 1 to be slow", func() bool { slow.SuspendChanges(time.Minute); return slow.IsSlow() })
		c.runLoadFor(maxReliefWait / 2)
		if isMoving() {
			t.Fatal("a hand-over began at once during a barrier")
		}
		if isRetried {
			slow.SuspendChanges(0)
			slow.SuspendChanges(time.Minute)
			c.runLoadUntil(0, "the hand-over before the retry", isMoving)
		}
		c.runLoadUntil(maxReliefWait/2+time.Millisecond, "the hand-over", func() bool { slow.SuspendChanges(time.Minute); return isMoving() })
	}
}

func TestDrainedNodeHandsOverToASlowOneOnlyIfNoOtherCanLead(t *testing.T) {
	c := newReliefCluster(t, base.MaxClusterVersion)
	c.inboundDelays[1] = 50 * time.Millisecond
	c.runLoadFor(2 * time.Second)
	excludeLeaders := func(excluded ...base.NodeID) {
		for index := range reliefGroupCount {
			for _, n := range c.nodes[:3] {
				n.SetTarget(getReliefGroup(index), Target{Voters: listTestVoters(1, 2, 3), Leader: 1, ExcludedLeaders: excluded})
			}
		}
	}
	excludeLeaders(2)
	c.runLoadUntil(time.Second, "node 3 to lead all shards", c.hasLeaderCounts(0, 0, reliefGroupCount))
	c.expectNoElection(3 * time.Second)
	excludeLeaders(2, 3)
	c.runLoadUntil(3*time.Second, "node 1 to lead all shards", c.hasLeaderCounts(reliefGroupCount, 0, 0))
	c.runLoadFor(5 * time.Second)
	c.expectLeaderCounts(reliefGroupCount, 0, 0)
}

func TestBeforeFinalizationBatchesHaveNoReportAndOnlyAVerySlowDiskHandsOver(t *testing.T) {
	c := newReliefCluster(t, base.ClusterVersion(base.FeatureRelief)-1)
	c.nodes[0].syncDuration = 100 * time.Millisecond
	c.expectNoElection(5 * time.Second)
	c.nodes[0].syncDuration = 400 * time.Millisecond
	c.runLoadUntil(8*time.Second, "node 1 to lead no shard", func() bool { return c.nodes[0].countLedShards() == 0 })
	c.runLoadFor(coordinatorSlowDiskTime + 2*time.Second)
	c.expectNoElection(10 * time.Second)
	c.nodes[0].syncDuration = 0
	c.runLoadUntil(10*time.Second, "the leaderships to return", c.hasLeaderCounts(6, 6, 6))
	for _, n := range c.nodes {
		if slices.ContainsFunc(n.orderedPeers, func(p *peer) bool { return p.delay.reportTime != 0 }) {
			t.Errorf("node %d has received a delayReport", n.id)
		}
	}
}

func FuzzDelayReportSurvivesReencoding(f *testing.F) {
	f.Add(appendDelayReport(nil, delayReport{reliefSlow, time.Second, time.Millisecond, time.Hour, time.Minute})[1:])
	f.Fuzz(func(t *testing.T, data []byte) {
		decoder := base.NewDecoder(data)
		first := readDelayReport(&decoder)
		if decoder.Err() != nil {
			return
		}
		decoder = base.NewDecoder(appendDelayReport(nil, first)[1:])
		if second := readDelayReport(&decoder); decoder.Err() != nil || first != second {
			t.Fatalf("re-encoded report = %+v with error %v, expected %+v", second, decoder.Err(), first)
		}
	})
}
