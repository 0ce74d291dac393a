package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

const replicaCount = 3

// placement stands in for the cluster layer: it sets targets, which nodes learn of late.
type placement struct {
	// groups starts with the system group, so a shard's index is its id.
	groups []*groupPlacement
	// generations holds the groups of the live generation and of each replaced one.
	generations map[base.Generation][]*groupPlacement
	lastSerial  uint32
}

type groupPlacement struct {
	group         base.GroupID
	initialVoters []base.ReplicaID
	target        multiraft.Target
	// isReached is set once a leader has the target's membership. Other replicas may then be erased.
	isReached bool
	// hasMoved is set once a move has finished. The topology then no longer has initialVoters.
	hasMoved bool
	// leaders holds the node that led each term.
	leaders map[uint64]base.NodeID
}

func (g *groupPlacement) hasVoter(node base.NodeID) bool {
	return slices.ContainsFunc(g.target.Voters, func(id base.ReplicaID) bool { return id.Node() == node })
}

// newGroupPlacement places group on nodes, the first of which leads.
func newGroupPlacement(group base.GroupID, nodes []base.NodeID) *groupPlacement {
	var voters []base.ReplicaID
	for _, node := range nodes {
		voters = append(voters, base.NewReplicaID(1, node))
	}
	slices.Sort(voters)
	return &groupPlacement{
		group: group, initialVoters: voters, isReached: true, leaders: map[uint64]base.NodeID{},
		target: multiraft.Target{Version: 1, Voters: voters, Leader: nodes[0]},
	}
}

func (s *simulation) startCluster(nodeCount int) {
	drawNodes := func() (nodes []base.NodeID) {
		for _, index := range s.random.Perm(nodeCount)[:replicaCount] {
			nodes = append(nodes, base.NodeID(index+1))
		}
		return nodes
	}
	editor, layout := topology.New(clusterID, replicaCount, "/repository"), topology.Layout{Generation: firstGeneration}
	s.network = network{}
	s.placement = placement{groups: []*groupPlacement{newGroupPlacement(base.SystemGroup, drawNodes())}, lastSerial: 1, generations: map[base.Generation][]*groupPlacement{}}
	for range s.shardCount {
		layout.Shards = append(layout.Shards, drawNodes())
	}
	for range nodeCount {
		editor.AddNode(topology.Endpoint{})
	}
	editor.SetLayout(layout)
	s.clusterStates = []clusterState{{topology: editor.Topology, documents: map[string][]byte{}}}
	s.switchPlacement(editor.Topology)
	for range nodeCount {
		s.addNode()
	}
}

// switchPlacement replaces the shards with those of the generation of next.
func (s *simulation) switchPlacement(next *topology.Topology) {
	groups := s.placement.groups[:1:1]
	for id, shard := range next.Shards {
		groups = append(groups, newGroupPlacement(next.GetGroupID(id), shard.ListNodes()))
	}
	s.placement.groups, s.placement.generations[next.Generation] = groups, groups
}

func (s *simulation) observeStatus(node base.NodeID, status multiraft.ReplicaStatus) {
	if status.Leader != node {
		return
	}
	g := s.placement.generations[max(status.Group.Generation(), firstGeneration)][status.Group.Shard()]
	if previous := g.leaders[status.Term]; previous != 0 && previous != node {
		s.fail(fmt.Errorf("nodes %d and %d both lead %s in term %d", previous, node, status.Group, status.Term))
	}
	g.leaders[status.Term] = node
	if !g.isReached && status.IsSettled && slices.Equal(status.Voters, g.target.Voters) && len(status.Learners) == 0 {
		g.isReached, g.hasMoved = true, true
		s.MoveCount++
		s.announcePlacement()
	}
}

func (s *simulation) announcePlacement() {
	for _, n := range s.nodes {
		if n.process != nil {
			n.process.schedule(s.drawDuration(0, 300*time.Millisecond), n.process.reconcilePlacement)
		}
	}
}

func (p *process) reconcilePlacement() {
	p.node.savedTopology = p.topology
	groups := p.simulation.placement.generations[p.topology.Generation]
	for _, g := range groups {
		var expected base.ReplicaID
		if index := slices.IndexFunc(g.target.Voters, func(id base.ReplicaID) bool { return id.Node() == p.node.id }); index >= 0 {
			expected = g.target.Voters[index]
		}
		switch r := p.replicas[g.group]; {
		case r != nil && r.isChanging:
			p.schedule(100*time.Millisecond, p.reconcilePlacement)
			return
		case r == nil && expected != 0:
			var initialVoters []base.ReplicaID
			_, isStaged := p.node.disk.groups[g.group]
			if slices.Contains(g.initialVoters, expected) && (!g.group.Generation().IsRestored() || isStaged && !g.hasMoved) {
				initialVoters = g.initialVoters
			}
			p.openReplica(g.group)
			p.simulation.fail(p.core.CreateReplica(g.group, expected, initialVoters, multiraft.CompleterFunc(func() {})))
		case r != nil && r.status.Replica != expected && (g.isReached || expected != 0):
			p.removeReplica(g.group, r)
		}
		p.core.SetTarget(g.group, g.target)
	}
	if !p.topology.Generation.IsRestored() {
		return
	}
	for _, group := range slices.Sorted(maps.Keys(p.replicas)) {
		if r := p.replicas[group]; !p.topology.HasGroup(group) && r.isChanging {
			p.schedule(100*time.Millisecond, p.reconcilePlacement)
			break
		} else if !p.topology.HasGroup(group) {
			p.removeReplica(group, r)
		}
	}
	maps.DeleteFunc(p.node.disk.groups, func(group base.GroupID, _ storedGroup) bool {
		return group.Generation() <= p.topology.Generation && p.replicas[group] == nil
	})
}

func (p *process) removeReplica(group base.GroupID, r *replica) {
	r.isChanging, r.status.Leader = true, 0
	p.core.RemoveReplica(group, r.status.Replica, multiraft.CompleterFunc(func() {
		p.queueStep(r, func(finish func()) {
			delete(p.node.disk.groups, group)
			delete(p.replicas, group)
			finish()
			p.reconcilePlacement()
		})
	}))
}

// moveReplica replaces voter index of a group whose last target is reached, or adds a voter if index
// is their count. A restored group must have had a leader, as the planner of package placement requires.
func (s *simulation) moveReplica(g *groupPlacement, index int) {
	var candidates []base.NodeID
	for _, n := range s.nodes {
		if !n.isRetired && !g.hasVoter(n.id) {
			candidates = append(candidates, n.id)
		}
	}
	if len(candidates) == 0 || !g.isReached || g.group.Generation().IsRestored() && len(g.leaders) == 0 {
		return
	}
	s.placement.lastSerial++
	added := base.NewReplicaID(s.placement.lastSerial, candidates[s.random.IntN(len(candidates))])
	voters := slices.Replace(slices.Clone(g.target.Voters), index, min(index+1, len(g.target.Voters)), added)
	slices.Sort(voters)
	g.isReached = false
	s.setTarget(g, voters)
}

// setTarget also draws a new preferred leader.
func (s *simulation) setTarget(g *groupPlacement, voters []base.ReplicaID) {
	g.target = multiraft.Target{Version: g.target.Version + 1, Voters: voters, Leader: voters[s.random.IntN(len(voters))].Node()}
	s.log(func() string { return fmt.Sprintf("target of %s is %+v", g.group, g.target) })
	s.announcePlacement()
}

// retireNode replaces a node that has lost its disk with a new one, and moves its replicas.
func (s *simulation) retireNode(retired *node) {
	s.log(func() string { return fmt.Sprintf("node %d is retired", retired.id) })
	retired.isRetired = true
	if retired.process != nil {
		retired.process.kill(true)
	}
	s.addNode()
	for _, g := range s.placement.groups {
		if index := slices.IndexFunc(g.target.Voters, func(id base.ReplicaID) bool { return id.Node() == retired.id }); index >= 0 {
			s.moveReplica(g, index)
		}
	}
}

// repairPlacement keeps replacing the replicas of retired nodes and adding missing ones, which a
// restore can leave in its new shards.
func (s *simulation) repairPlacement() {
	s.schedule(s.drawDuration(0, time.Second), s.repairPlacement)
	for _, g := range s.placement.groups {
		if index := slices.IndexFunc(g.target.Voters, func(id base.ReplicaID) bool { return s.getNode(id.Node()).isRetired }); index >= 0 {
			s.moveReplica(g, index)
		} else if len(g.target.Voters) < replicaCount {
			s.moveReplica(g, len(g.target.Voters))
		}
	}
}

// findLeader returns the running process that serves group in the highest term, or nil.
func (s *simulation) findLeader(group base.GroupID) (leader *process) {
	highestTerm := uint64(0)
	for _, n := range s.nodes {
		if n.process != nil {
			if term, isServing := n.process.GetServingTerm(group); isServing && term > highestTerm {
				leader, highestTerm = n.process, term
			}
		}
	}
	return leader
}

func (s *simulation) areTargetsReached() bool {
	return !slices.ContainsFunc(s.placement.groups, func(g *groupPlacement) bool { return !g.isReached })
}

// isWhole reports whether every group has its target membership and its preferred leader.
func (s *simulation) isWhole() bool {
	return s.areTargetsReached() && !slices.ContainsFunc(s.placement.groups, func(g *groupPlacement) bool {
		leader := s.findLeader(g.group)
		return leader == nil || leader.node.id != g.target.Leader || len(g.target.Voters) < replicaCount ||
			slices.ContainsFunc(g.target.Voters, func(id base.ReplicaID) bool { return s.getNode(id.Node()).isRetired })
	})
}

func (s *simulation) haveReplicasConverged() bool {
	for _, g := range s.placement.groups {
		expected := s.getNode(g.target.Leader).disk.groups[g.group].current
		for _, id := range g.target.Voters {
			actual := s.getNode(id.Node()).disk.groups[g.group].current
			if actual.applied.Index != expected.applied.Index {
				return false
			}
			if !maps.EqualFunc(actual.records, expected.records, bytes.Equal) {
				s.fail(fmt.Errorf("nodes %d and %d differ on %s at index %d", id.Node(), g.target.Leader, g.group, actual.applied.Index))
			}
		}
	}
	return s.isWhole()
}
