package faults_test

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

// A fault lasts from minFaultDuration to maxFaultDuration, which straddles the failover time.
const (
	minFaultDuration = 300 * time.Millisecond
	maxFaultDuration = 2500 * time.Millisecond
)

// faults lists the faults. Each inject function also undoes its fault.
var faults = []struct {
	name   string
	inject func(*suite)
}{
	{"kill", func(s *suite) { s.killAndRestart(s.selectNode()) }},
	{"kill-coordinator", func(s *suite) { s.killAndRestart(s.cluster.FindCoordinator()) }},
	{"kill-all", (*suite).killAllNodes},
	{"kill-two", (*suite).killTwoNodes},
	{"terminate", (*suite).terminateNode},
	{"freeze", func(s *suite) { s.freeze(s.selectNode()) }},
	{"freeze-coordinator", func(s *suite) { s.freeze(s.cluster.FindCoordinator()) }},
	{"partition", func(s *suite) { s.degradeLinks(s.selectNode(), fault.Link{DropPercent: 100}) }},
	{"partition-one-way", (*suite).partitionOneWay},
	{"partition-two-nodes", (*suite).partitionTwoNodes},
	{"loss", func(s *suite) { s.degradeLinks(s.selectNode(), fault.Link{DropPercent: 5 + s.random.IntN(40)}) }},
	{"delay", func(s *suite) {
		s.degradeLinks(s.selectNode(), fault.Link{Delay: time.Duration(5+s.random.IntN(150)) * time.Millisecond})
	}},
	{"clock-step", (*suite).stepClocks},
	{"wipe", (*suite).wipeDisk},
	{"wipe-and-freeze", (*suite).wipeDiskDuringFreeze},
	{"rollback", (*suite).rollBackDisk},
	{"move", (*suite).moveShards},
	{"move-and-kill", (*suite).killDuringMove},
	{"drain", (*suite).drainNode},
	{"remove-and-add", (*suite).replaceNode},
	{"snapshot-phase", (*suite).failInSnapshotPhase},
}

// selectNode returns the coordinator a quarter of the time, and otherwise any node.
func (s *suite) selectNode() *devcluster.Node {
	nodes := s.cluster.Nodes()
	if node := nodes[s.random.IntN(len(nodes))]; s.random.IntN(4) > 0 {
		return node
	}
	return s.cluster.FindCoordinator()
}

func (s *suite) keepFault() {
	time.Sleep(minFaultDuration)
	s.sleepUpTo(maxFaultDuration - minFaultDuration)
}

// loseMajority exempts snapshot requests from P8 during run and the recovery from it.
func (s *suite) loseMajority(run func()) {
	s.majorityLossCount.Add(1)
	run()
	s.waitForRecovery()
	s.majorityLossCount.Add(1)
}

// startNode returns once the server is ready. Until then the coordinator's status may describe its previous run.
func (s *suite) startNode(node *devcluster.Node) {
	s.cluster.Must(node.Start())
	s.setPlan(node, fault.Plan{})
}

func (s *suite) killAndRestart(node *devcluster.Node) {
	s.logf("killing node %d", node.ID())
	node.Kill()
	s.keepFault()
	s.startNode(node)
}

func (s *suite) killAllNodes() {
	s.loseMajority(func() {
		s.cluster.KillNodes()
		nodes := s.cluster.Nodes()
		for _, index := range s.random.Perm(len(nodes)) {
			s.sleepUpTo(200 * time.Millisecond)
			s.cluster.Must(nodes[index].Start())
		}
	})
}

// selectTwoNodes returns different nodes.
func (s *suite) selectTwoNodes() (first, second *devcluster.Node) {
	nodes := s.cluster.Nodes()
	first = s.selectNode()
	return first, nodes[(first.Index+1+s.random.IntN(len(nodes)-1))%len(nodes)]
}

// killTwoNodes restarts the node that was killed first, and has missed writes, before the other.
func (s *suite) killTwoNodes() {
	first, second := s.selectTwoNodes()
	s.logf("killing node %d, then node %d", first.ID(), second.ID())
	s.loseMajority(func() {
		first.Kill()
		s.sleepUpTo(time.Second)
		second.Kill()
		s.cluster.Must(first.Start())
		s.keepFault()
		s.startNode(second)
	})
}

func (s *suite) terminateNode() {
	node := s.selectNode()
	s.logf("terminating node %d", node.ID())
	s.cluster.Must(node.Terminate())
	s.startNode(node)
}

func (s *suite) freeze(node *devcluster.Node) {
	s.logf("freezing node %d", node.ID())
	node.Pause()
	s.keepFault()
	node.Resume()
}

func (s *suite) callNode(node *devcluster.Node, call func(context.Context, *admin.Client) error) {
	s.t.Helper()
	client, err := s.cluster.NewAdminClient(node)
	s.cluster.Must(err)
	defer client.Close()
	clustertest.WaitUntil(s.t, func() error {
		if node.HasCrashed() {
			s.t.Fatalf("server %s crashed", node.ClientAddress)
		}
		return call(s.t.Context(), client)
	})
}

func (s *suite) setPlan(node *devcluster.Node, plan fault.Plan) {
	s.t.Helper()
	s.callNode(node, func(ctx context.Context, client *admin.Client) error {
		_, err := admin.SetFaults.Call(ctx, client, plan)
		return err
	})
}

// applyPlans keeps the plans active for the duration of a fault.
func (s *suite) applyPlans(plans map[*devcluster.Node]fault.Plan) {
	for node, plan := range plans {
		s.logf("node %d: %+v", node.ID(), plan)
		s.setPlan(node, plan)
	}
	s.keepFault()
	for node := range plans {
		s.setPlan(node, fault.Plan{})
	}
}

func (s *suite) degradeLinks(node *devcluster.Node, link fault.Link) {
	s.applyPlans(map[*devcluster.Node]fault.Plan{node: {Links: []fault.Link{link}}})
}

func (s *suite) partitionOneWay() {
	directions := []fault.Direction{fault.Inbound, fault.Outbound}
	s.degradeLinks(s.selectNode(), fault.Link{Direction: directions[s.random.IntN(2)], DropPercent: 100})
}

// partitionTwoNodes separates two nodes, which still reach each other, from the rest.
func (s *suite) partitionTwoNodes() {
	first, second := s.selectTwoNodes()
	reachOnly := func(peer base.NodeID) fault.Plan {
		return fault.Plan{Links: []fault.Link{{Peer: peer}, {DropPercent: 100}}}
	}
	s.loseMajority(func() {
		s.applyPlans(map[*devcluster.Node]fault.Plan{first: reachOnly(second.ID()), second: reachOnly(first.ID())})
	})
}

// stepClocks stays within 10 hours, so that no transaction id reaches its retention period of 24 hours.
func (s *suite) stepClocks() {
	plans := make(map[*devcluster.Node]fault.Plan)
	for _, node := range s.cluster.Nodes() {
		plans[node] = fault.Plan{ClockOffset: time.Duration(s.random.IntN(21)-10) * time.Hour}
	}
	s.applyPlans(plans)
}

// rebuildNode starts a node whose disk is empty or outdated, and waits until it has rejoined.
func (s *suite) rebuildNode(node *devcluster.Node) {
	oldID := node.ID()
	s.startNode(node)
	ctx, cancel := context.WithTimeout(s.t.Context(), clustertest.Timeout)
	defer cancel()
	err := s.cluster.WaitForStatus(ctx, func(status devcluster.Status) bool {
		hasOldNode := slices.ContainsFunc(status.Nodes, func(listed devcluster.NodeStatus) bool { return listed.ID == oldID })
		return node.ID() != oldID && status.IsUp(node) && !hasOldNode
	})
	if err != nil {
		s.t.Fatalf("node %d was not rebuilt: %v", oldID, err)
	}
	s.logf("node %d is now node %d", oldID, node.ID())
}

func (s *suite) wipeDisk() {
	node := s.selectNode()
	s.logf("wiping node %d", node.ID())
	s.cluster.Must(node.Wipe())
	s.rebuildNode(node)
}

// wipeDiskDuringFreeze leaves some shards with one live copy of their latest writes.
func (s *suite) wipeDiskDuringFreeze() {
	wiped, frozen := s.selectTwoNodes()
	s.logf("freezing node %d and wiping node %d", frozen.ID(), wiped.ID())
	s.loseMajority(func() {
		frozen.Pause()
		s.sleepUpTo(time.Second)
		s.cluster.Must(wiped.Wipe())
		time.AfterFunc(minFaultDuration+time.Duration(s.random.Int64N(int64(time.Second))), frozen.Resume)
		s.rebuildNode(wiped)
	})
}

// rollBackDisk returns a node to a copy of its disk from before it acknowledged more writes.
func (s *suite) rollBackDisk() {
	node, backupDirectory := s.selectNode(), filepath.Join(s.cluster.Directory, "backup")
	s.logf("copying the disk of node %d", node.ID())
	s.cluster.Must(node.SaveDisk(backupDirectory))
	s.startNode(node)
	s.waitForRecovery()
	time.Sleep(time.Second)
	s.keepFault()
	s.logf("rolling back node %d", node.ID())
	s.cluster.Must(node.RollBackDisk(backupDirectory))
	s.rebuildNode(node)
}

// moveShards moves replicas, mostly leaders, for the duration of a fault.
func (s *suite) moveShards() {
	for deadline := time.Now().Add(maxFaultDuration); time.Now().Before(deadline); {
		shards := s.cluster.MustListShards()
		shard, destination := shards[s.random.IntN(len(shards))], s.selectNode().ID()
		source := shard.Leader
		if s.random.IntN(3) == 0 {
			source = shard.Replicas[s.random.IntN(len(shard.Replicas))]
		}
		if source == 0 || slices.Contains(shard.Replicas, destination) {
			continue
		}
		s.logf("moving shard %d from node %d to node %d", shard.ID, source, destination)
		_, err := s.cluster.RunAdmin(clustertest.NewContext(s.t), "shard", "move", fmt.Sprint(shard.ID), "--from", fmt.Sprint(source), "--to", fmt.Sprint(destination))
		// The rebalancer may have moved the shard since it was listed, or be moving it now.
		current := s.cluster.MustListShards()[shard.ID-1]
		isRefusedWhileMoving := err != nil && strings.Contains(err.Error(), "invalid request") && len(shard.TargetReplicas)+len(current.TargetReplicas) > 0
		if err != nil && slices.Equal(current.Replicas, shard.Replicas) && !isRefusedWhileMoving {
			s.t.Fatal(err)
		}
	}
}

// killDuringMove kills the source, the destination or another node while a leader moves. The move
// may fail, but the cluster must recover.
func (s *suite) killDuringMove() {
	shards := s.cluster.MustListShards()
	shard, destination := shards[s.random.IntN(len(shards))], s.selectNode()
	for slices.Contains(shard.Replicas, destination.ID()) {
		destination = s.selectNode()
	}
	faultedNode := []*devcluster.Node{s.cluster.FindNode(shard.Replicas[0]), destination, s.selectNode()}[s.random.IntN(3)]
	s.logf("moving shard %d from node %d to node %d", shard.ID, shard.Replicas[0], destination.ID())
	ctx, result := clustertest.NewContext(s.t), make(chan error, 1)
	go func() {
		_, err := s.cluster.RunAdmin(ctx, "shard", "move", fmt.Sprint(shard.ID), "--from", fmt.Sprint(shard.Replicas[0]), "--to", fmt.Sprint(destination.ID()))
		result <- err
	}()
	s.sleepUpTo(200 * time.Millisecond)
	s.killAndRestart(faultedNode)
	if err := <-result; ctx.Err() != nil {
		s.t.Fatalf("the move neither finished nor failed: %v", err)
	}
}

func (s *suite) drainNode() {
	id := fmt.Sprint(s.selectNode().ID())
	s.logf("draining node %s", id)
	s.cluster.MustRunAdmin("node", "drain", id)
	s.cluster.MustRunAdmin("node", "undrain", id)
}

// replaceNode removes a node for good, and joins a new one at the same addresses.
func (s *suite) replaceNode() {
	node := s.selectNode()
	s.logf("removing node %d", node.ID())
	s.cluster.MustRunAdmin("node", "remove", fmt.Sprint(node.ID()))
	s.cluster.Must(node.Wipe())
	s.rebuildNode(node)
}

// snapshotPoints are the injection points of a snapshot, from PREPARE to COMMIT.
var snapshotPoints = []string{
	snapshot.PointMemberPrepare, snapshot.PointMemberAcquire, snapshot.PointMemberCut, snapshot.PointMemberValidate,
	snapshot.PointMemberExport, snapshot.PointMemberPack, snapshot.PointCoordinatorPrepare, snapshot.PointCoordinatorAcquire,
	snapshot.PointCoordinatorCut, snapshot.PointCoordinatorExport, snapshot.PointCoordinatorStage,
	snapshot.PointCoordinatorPublish, snapshot.PointCoordinatorPublished,
}

// failInSnapshotPhase kills or freezes the coordinator or a member at one point of a snapshot.
func (s *suite) failInSnapshotPhase() {
	node := s.selectNode()
	point := fault.Point{Name: snapshotPoints[s.random.IntN(len(snapshotPoints))], Action: fault.ActionKill, TriggerLimit: 1}
	if strings.Contains(point.Name, "coordinator") {
		node = s.cluster.FindCoordinator()
	}
	if s.random.IntN(2) == 0 {
		point.Action, point.Duration = fault.ActionFreeze, 2*time.Second
	}
	s.logf("node %d: %+v", node.ID(), point)
	s.callNode(node, func(ctx context.Context, client *admin.Client) error {
		_, err := admin.SetFaults.Call(ctx, client, fault.Plan{Points: []fault.Point{point}})
		// A running snapshot can reach the point before the node has answered.
		if !node.IsRunning() && strings.Contains(node.ReadLogTail(5), "point="+point.Name+" action=kill") {
			return nil
		}
		return err
	})
	select {
	case <-node.Exited():
	case <-time.After(maxFaultDuration):
	}
	// A kill that is still armed must not be mistaken for a crash later.
	if point.Action == fault.ActionKill {
		node.Kill()
		s.startNode(node)
	}
	s.setPlan(node, fault.Plan{})
}
