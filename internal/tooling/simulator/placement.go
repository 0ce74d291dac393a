package simulator

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	productionplacement "github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/reconcile"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

const replicaCount = 3

// placement is the committed topology in the form that scenarios and checks use, and the operator's
// requests to change it. The production membership.Manager makes all other changes.
type placement struct {
	// groups starts with the system group, so a shard's index is its id.
	groups []*groupPlacement
	// generations holds the groups of the live generation and of each replaced one.
	generations  map[base.Generation][]*groupPlacement
	rebuildDelay time.Duration
	// managedTerms holds the coordinators that run manageMembership.
	managedTerms map[*coordinator]bool
}

type groupPlacement struct {
	group base.GroupID
	// target has sorted Voters, and the preferred or the requested leader.
	target multiraft.Target
	// isReached is set unless a move is running.
	isReached bool
	// requestedLeader and requestedMove are zero once a coordinator has taken them.
	requestedLeader base.NodeID
	requestedMove   membership.MoveRequest
	// leaders holds the node that led each term.
	leaders map[uint64]base.NodeID
}

func (g *groupPlacement) hasVoter(node base.NodeID) bool {
	return slices.ContainsFunc(g.target.Voters, func(id base.ReplicaID) bool { return id.Node() == node })
}

// startCluster places the shards at random, and pins them, so that nothing moves before the first fault.
func (s *simulation) startCluster(nodeCount int) {
	drawNodes := func(count int) (nodes []base.NodeID) {
		for _, index := range s.random.Perm(nodeCount)[:count] {
			nodes = append(nodes, base.NodeID(index+1))
		}
		return nodes
	}
	editor, layout := topology.New(clusterID, replicaCount, "/repository"), topology.Layout{Generation: firstGeneration}
	if s.checksum.isEnabled && !s.checksum.isUpgraded {
		editor.ClusterVersion = base.MaxClusterVersion
	}
	for range nodeCount {
		editor.AddNode(topology.Endpoint{})
	}
	editor.SetShard(topology.SystemShard, topology.NewShard(drawNodes(len(productionplacement.PlanSystemGroup(editor.Nodes)))))
	for range s.shardCount {
		layout.Shards = append(layout.Shards, drawNodes(replicaCount))
	}
	editor.SetLayout(layout)
	for id := range editor.Shards {
		editor.UpdateShard(id, func(shard *topology.Shard) { shard.IsPinned = true })
	}
	s.network = network{}
	s.placement = placement{
		groups: []*groupPlacement{{leaders: map[uint64]base.NodeID{}}}, generations: map[base.Generation][]*groupPlacement{},
		rebuildDelay: []time.Duration{2500 * time.Millisecond, time.Hour}[s.random.IntN(2)], managedTerms: map[*coordinator]bool{},
	}
	s.clusterStates = []clusterState{{topology: editor.Topology, documents: map[string][]byte{}}}
	s.observeTopology(editor.Topology)
	for range nodeCount {
		s.addNode()
	}
	s.spreadTopology()
}

// observeTopology updates placement after a commit.
func (s *simulation) observeTopology(committed *topology.Topology) {
	if s.placement.generations[committed.Generation] == nil {
		groups := s.placement.groups[:1:1]
		for id := range committed.Shards {
			groups = append(groups, &groupPlacement{group: committed.GetGroupID(id), leaders: map[uint64]base.NodeID{}})
		}
		s.placement.groups, s.placement.generations[committed.Generation] = groups, groups
	}
	for id, shard := range committed.Groups {
		g := s.placement.groups[id]
		if g.target.Version == shard.Version {
			continue
		}
		if g.target.Version != 0 && !g.isReached && !shard.IsMoving {
			s.MoveCount++
		}
		g.target = multiraft.Target{Version: shard.Version, Voters: slices.Sorted(slices.Values(shard.Replicas)), Leader: shard.PreferredLeader}
		g.isReached = !shard.IsMoving
		s.log(func() string { return fmt.Sprintf("placement of %s is %+v", g.group, *shard) })
	}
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
}

// ListReplicas is that of multiraft.Host.
func (p *process) ListReplicas() (statuses []multiraft.ReplicaStatus) {
	for _, group := range slices.Sorted(maps.Keys(p.replicas)) {
		status := p.replicas[group].status
		status.Group = group
		_, status.IsServing = p.GetServingTerm(group)
		statuses = append(statuses, status)
	}
	return statuses
}

// reconcilePlacement carries out the changes that the production code derives from the node's topology.
func (p *process) reconcilePlacement() {
	p.node.savedTopology = p.topology
	p.core.SetClusterVersion(p.topology.ClusterVersion)
	done := multiraft.CompleterFunc(func() {})
	isRetryDue := false
	for _, change := range reconcile.PlanReplicaChanges(p.topology, p.node.id, p.ListReplicas(), slices.Sorted(maps.Keys(p.node.disk.groups))) {
		switch r := p.replicas[change.Group]; {
		case r != nil && r.isChanging:
			isRetryDue = true
		case change.Removed != 0:
			p.removeReplica(change.Group, r)
		case change.Recovered != nil:
			r.isChanging = true
			p.simulation.fail(p.core.RecoverReplica(change.Group, change.Recovered.RecoveredReplica, change.Recovered.RecoveryTerm, storage.Applied{},
				multiraft.CompleterFunc(func() { r.isChanging = false })))
			isRetryDue = true
		default:
			if change.DropsState {
				delete(p.node.disk.groups, change.Group)
			}
			if change.Created != 0 {
				p.openReplica(change.Group)
				p.simulation.fail(p.core.CreateReplica(change.Group, change.Created, change.InitialVoters, done))
			}
		}
	}
	for _, status := range p.ListReplicas() {
		if p.topology.HasGroup(status.Group) {
			p.core.SetTarget(status.Group, reconcile.BuildTarget(p.topology, status.Group, p.node.id))
		}
	}
	if isRetryDue {
		p.schedule(100*time.Millisecond, p.reconcilePlacement)
	}
}

// moveReplica requests `shard move` for voter index of a group.
func (s *simulation) moveReplica(g *groupPlacement, index int) {
	candidates := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.isRetired || g.hasVoter(n.id) })
	if len(candidates) > 0 {
		g.requestedMove = membership.MoveRequest{Shard: g.group.Shard(), From: g.target.Voters[index].Node(), To: candidates[s.random.IntN(len(candidates))].id}
	}
}

// setTarget requests one of voters as the preferred leader.
func (s *simulation) setTarget(g *groupPlacement, voters []base.ReplicaID) {
	g.requestedLeader = voters[s.random.IntN(len(voters))].Node()
	g.target.Leader = g.requestedLeader
}

// applyRequests takes the operator's requests. Like real ones, they are lost with the coordinator's term.
func (s *simulation) applyRequests(editor *topology.Editor, observed health.Observations) {
	for _, g := range s.placement.generations[editor.Generation] {
		id, move := g.group.Shard(), g.requestedMove
		if shard := editor.GetShard(id); shard.HasTarget(move.From) && shard.FindReplica(move.To) == 0 && editor.GetNode(move.To).CanStore() {
			membership.StartMove(editor, move, observed.Leaderships[id].Node)
		}
		if editor.GetShard(id).HasTarget(g.requestedLeader) {
			editor.UpdateShard(id, func(shard *topology.Shard) { shard.PreferredLeader, shard.IsPinned = g.requestedLeader, true })
		}
		g.requestedLeader, g.requestedMove = 0, membership.MoveRequest{}
	}
}

// retireNode replaces a node that has lost its disk with a new one.
func (s *simulation) retireNode(retired *node) {
	s.log(func() string { return fmt.Sprintf("node %d is retired", retired.id) })
	retired.isRetired = true
	if retired.process != nil {
		retired.process.kill(true)
	}
	s.addNode()
}

// manageMembership runs the production membership.Manager for the term. It stands in for registrations,
// probes and reports by reading the nodes that the coordinator can reach, at random intervals.
func (c *coordinator) manageMembership() {
	p, s := c.process, c.process.simulation
	if s.placement.managedTerms[c] {
		return
	}
	s.placement.managedTerms[c] = true
	manager, reports := membership.NewManager(s.placement.rebuildDelay), map[base.NodeID][]health.GroupReport{}
	for p.sleep(c.ctx, s.drawDuration(0, 300*time.Millisecond)) == nil {
		_ = c.commit(system.Update{}, func(editor *topology.Editor) error {
			for int(editor.LastNodeID) < len(s.nodes) {
				editor.AddNode(topology.Endpoint{})
			}
			for _, entry := range editor.Nodes {
				n := s.getNode(entry.ID)
				isDown := n.process == nil || s.network.getLink(p.node.id, n.id).lossPercent == 100 || entry.Mode == topology.ModeLost
				editor.UpdateNode(n.id, func(entry *topology.Node) {
					entry.IsDown = isDown
					if n.isRetired && !entry.Mode.IsLeaving() {
						entry.Mode = topology.ModeReplaced
					}
				})
				if !isDown && !n.process.isFrozen && s.network.getLink(n.id, p.node.id).lossPercent < 100 {
					reports[n.id] = health.ListGroupReports(n.process.topology, n.process.ListReplicas())
				}
			}
			observed := health.NewObservations(editor.Topology, p.node.id, p.GetWallTime())
			for _, entry := range editor.Nodes {
				observed.AddLeaderships(editor.Topology, entry.ID, reports[entry.ID])
			}
			s.applyRequests(editor, observed)
			manager.PlanChanges(editor, observed, p.GetElapsed())
			return nil
		})
	}
}

func (s *simulation) areTargetsReached() bool {
	return !slices.ContainsFunc(s.placement.groups, func(g *groupPlacement) bool { return !g.isReached })
}

// isWhole reports whether every group has its target membership and its preferred leader.
func (s *simulation) isWhole() bool {
	return s.areTargetsReached() && !slices.ContainsFunc(s.placement.groups, func(g *groupPlacement) bool {
		leader, preferred := s.findLeader(g.group), s.getTopology().GetShard(g.group.Shard()).PreferredLeader
		return leader == nil || preferred != 0 && leader.node.id != preferred || g.requestedLeader != 0 || g.requestedMove.To != 0 ||
			len(g.target.Voters) < replicaCount || slices.ContainsFunc(g.target.Voters, func(id base.ReplicaID) bool { return s.getNode(id.Node()).isRetired })
	})
}

func (s *simulation) haveReplicasConverged() bool {
	for _, g := range s.placement.groups {
		first := g.target.Voters[0].Node()
		expected := s.getNode(first).disk.groups[g.group].current
		for _, id := range g.target.Voters {
			actual := s.getNode(id.Node()).disk.groups[g.group].current
			if actual.applied.Index != expected.applied.Index {
				return false
			}
			if !maps.EqualFunc(actual.records, expected.records, bytes.Equal) {
				s.fail(fmt.Errorf("nodes %d and %d differ on %s at index %d", id.Node(), first, g.group, actual.applied.Index))
			}
		}
	}
	return s.isWhole()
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
