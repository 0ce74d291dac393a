package simulator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
)

// coordinator carries out the actions of the production catalog.Manager for one term.
type coordinator struct {
	process *process
	// raftTerm is the term of the system group. term is the simulated time of the takeover.
	raftTerm, term uint64
	// leaderlessDeadline is 0 while this node leads the system group.
	leaderlessDeadline time.Duration
	// manager is nil until the takeover has committed.
	manager *catalog.Manager
	// ctx ends with the term.
	ctx    context.Context
	cancel context.CancelFunc
	// isCommitting is set while a change of the cluster state is in flight.
	isCommitting bool
}

func (p *process) readClock() catalog.Clock {
	return catalog.Clock{Monotonic: p.GetElapsed(), Wall: p.GetWallTime()}
}

func (p *process) tickCoordinator() {
	raftTerm, isServing := p.GetServingTerm(base.SystemGroup)
	if c := p.coordinator; c != nil {
		c.followLeadership(raftTerm, isServing)
	}
	if c := p.coordinator; c == nil && isServing {
		c = &coordinator{process: p, raftTerm: raftTerm, term: uint64(p.simulation.now)}
		p.coordinator = c
		c.ctx, c.cancel = context.WithCancel(context.Background())
		c.store(termKey, c.term, c.takeOver)
	} else if c != nil && c.manager != nil && p.GetElapsed() >= c.manager.GetDeadline() {
		c.runActions(c.manager.Tick(p.readClock()))
	}
}

// followLeadership mirrors that of cluster.Coordinator: the term continues if this node is elected
// again within system.MaxLeaderlessDuration, and before another.
func (c *coordinator) followLeadership(raftTerm uint64, isServing bool) {
	p := c.process
	switch leader := p.GetLeader(base.SystemGroup); {
	case leader != 0 && leader != p.node.id, isServing && raftTerm != c.raftTerm && p.readSystemRecord(termKey) != c.term:
		c.endTerm()
	case isServing:
		if raftTerm != c.raftTerm {
			p.simulation.ContinuedTermCount++
		}
		c.raftTerm, c.leaderlessDeadline = raftTerm, 0
	case c.leaderlessDeadline == 0:
		c.leaderlessDeadline = p.GetElapsed() + system.MaxLeaderlessDuration
	case p.GetElapsed() >= c.leaderlessDeadline:
		c.endTerm()
	}
}

func (c *coordinator) isCurrent() bool { return c.process.coordinator == c }

func (c *coordinator) endTerm() {
	c.process.coordinator = nil
	c.cancel()
}

func (c *coordinator) takeOver() {
	p, s := c.process, c.process.simulation
	c.manager = catalog.NewManager(catalog.Config{
		Node: p.node.id, Term: c.term, Seed: s.random.Uint64(), GetCluster: c.describeCluster, Target: catalog.Target{Repository: p.topology.RepositoryURL, Series: clusterID},
		NewUploadID: s.newUploadID, NewSeries: func() string { return "forked" },
		MaxAttemptBytes: s.random.Int64N(3), MergeInterval: s.drawDuration(time.Second, 10*time.Second),
	}, s.catalogs[p.readSystemRecord(catalogKey)].Clone(), p.readClock())
	c.runActions(c.manager.Tick(p.readClock()))
	c.applySettings()
	if s.lifecycle.isScrubbed {
		p.Go(c.runScrubs)
	}
	if p.restoreCore != nil {
		p.Go(c.manageMembership)
		p.Go(p.restoreCore.GetCoordinator(c).Run)
	}
}

// runOnCoordinator calls run inside the process of the coordinator, if there is one.
func (s *simulation) runOnCoordinator(run func(*coordinator)) {
	if p := s.findLeader(base.SystemGroup); p != nil {
		p.schedule(0, func() {
			if c := p.coordinator; c != nil && c.manager != nil {
				run(c)
			}
		})
	}
}

// getCatalog returns the catalog that the leader of the system group has applied, or an empty one.
func (s *simulation) getCatalog() *catalog.Catalog {
	if p := s.findLeader(base.SystemGroup); p != nil {
		return &s.catalogs[p.readSystemRecord(catalogKey)]
	}
	return &s.catalogs[0]
}

func (c *coordinator) describeCluster() catalog.Cluster {
	s := c.process.simulation
	description := catalog.Cluster{Version: c.GetTopology().ClusterVersion, Generation: c.GetTopology().Generation, ShardCount: s.shardCount, IsReplacing: c.GetTopology().IsReplacing}
	description.KnownLeaders, description.Checksum = make([]base.NodeID, s.shardCount), c.selectChecksumMode()
	description.ListReplicas = func(shard base.ShardID) (nodes []base.NodeID) {
		for _, n := range s.nodes {
			if _, hasReplica := n.disk.groups[base.NewGroupID(description.Generation, shard)]; hasReplica && !n.isRetired {
				nodes = append(nodes, n.id)
			}
		}
		return append(nodes, c.process.node.id) // The last may have no replica, as during a move.
	}
	for _, n := range s.nodes {
		if !n.isRetired {
			description.Candidates = append(description.Candidates, n.id)
		}
	}
	return description
}

func (c *coordinator) runActions(actions []catalog.Action) {
	p, s := c.process, c.process.simulation
	// The repository call takes effect even if the coordinator is deposed while it runs.
	useRepository := func(effect func() error, answer func(err error) []catalog.Action) {
		s.useRepository(p, func(err error) {
			if err == nil {
				err = effect()
			}
			if c.isCurrent() {
				c.runActions(answer(err))
			}
		})
	}
	for _, action := range actions {
		switch action := action.(type) {
		case catalog.Send:
			p.sendBarrierMessage(barrier.Send(action))
		case catalog.Store:
			s.catalogs = append(s.catalogs, action.Catalog)
			c.store(catalogKey, uint64(len(s.catalogs)-1), func() { c.runActions(c.manager.OnStored(p.readClock())) })
		case catalog.Stage:
			if action.Change.Cut != nil {
				s.reachPoint(pointStage, p)
			}
			var result catalog.StageResult
			useRepository(func() (err error) { result, err = s.stageStatement(action); return err },
				func(err error) []catalog.Action { return c.manager.OnStaged(p.readClock(), action.Ticket, result, err) })
		case catalog.Publish:
			if action.Statement.Cut != c.manager.GetHeader().Head.Cut {
				s.reachPoint(pointPublish, p)
			}
			useRepository(func() error { return s.publishStatement(action) },
				func(err error) []catalog.Action { return c.manager.OnPublished(p.readClock(), action, err) })
		case catalog.Merge:
			c.runMerge(action)
		case catalog.Reclaim:
			useRepository(func() error { s.reclaimUploads(action); return nil },
				func(err error) []catalog.Action { return c.manager.OnReclaimed(p.readClock(), action, err) })
		case catalog.FindExpired:
			useRepository(func() error { return nil }, func(err error) []catalog.Action {
				return c.manager.OnExpiredFound(p.readClock(), action, s.repository.findOldestNumber(action), err)
			})
		case catalog.Collect:
			useRepository(func() error { s.collectGarbage(action); return nil },
				func(err error) []catalog.Action { return c.manager.OnCollected(p.readClock(), action, err) })
		case catalog.ReportAttempt:
			s.observeAttempt(action.Attempt)
		case catalog.ReportRequest:
		case catalog.MarkBlamed:
			if action.Node != 0 {
				s.moveLeadershipsFrom(action.Node)
			}
		default:
			s.fail(fmt.Errorf("unhandled catalog action %T", action))
		}
	}
}

// moveLeadershipsFrom stands in for the cluster layer's reaction to a blame mark.
func (s *simulation) moveLeadershipsFrom(slow base.NodeID) {
	s.BlameMarkCount++
	for _, g := range s.placement.groups {
		for g.target.Leader == slow && len(g.target.Voters) > 1 {
			s.setTarget(g, g.target.Voters)
		}
	}
}

// runSlowMember keeps one node slow until a snapshot request has its answer, which must be COMPLETE (P8).
func (s *simulation) runSlowMember() {
	slow := s.getNode(s.placement.groups[s.random.IntN(len(s.placement.groups))].target.Leader)
	s.FaultCount++
	s.faults.slowNode, s.faults.slowDelay = slow, s.drawDuration(barrier.DefaultHoldTimeout, 300*time.Millisecond)
	request := s.requestSnapshot()
	s.runUntil(recoveryTimeout, "the snapshot request to end", s.requests.isIdle)
	if request.state != catalog.StateComplete {
		s.fail(fmt.Errorf("P8: with node %d always slow, a request ended as %s: %s", slow.id, request.state, request.reason))
	}
	s.faults.slowNode = nil
}

// runMerge stands in for the calls that start and poll a merge.
func (c *coordinator) runMerge(action catalog.Merge) {
	p := c.process
	p.simulation.log(func() string { return fmt.Sprintf("node %d merges %+v as %s", action.Node, action.Ranges, action.ID) })
	finish := func(results []export.Result, err error) {
		if c.isCurrent() {
			c.runActions(c.manager.OnMerged(p.readClock(), action.ID, results, err))
		}
	}
	p.schedule(3*time.Second, func() { finish(nil, context.DeadlineExceeded) })
	p.send(action.Node, false, func(worker *process) {
		worker.mergeShards(action, nil, func(results []export.Result, err error) {
			worker.send(p.node.id, false, func(receiver *process) {
				if receiver == p {
					finish(results, err)
				}
			})
		})
	})
}

// snapshotRequest is one `snapshot create`.
type snapshotRequest struct {
	id        string
	startTime time.Duration
	state     catalog.State
	reason    string
}

type snapshotRequests []*snapshotRequest

func (r *snapshotRequests) isIdle() bool {
	return !slices.ContainsFunc(*r, func(request *snapshotRequest) bool { return request.state == catalog.StateRunning })
}

func (s *simulation) requestSnapshot() *snapshotRequest {
	request := &snapshotRequest{id: fmt.Sprint("request-", len(s.requests)), startTime: s.now, state: catalog.StateRunning}
	s.requests = append(s.requests, request)
	s.pollRequest(request)
	return request
}

func (s *simulation) pollRequest(request *snapshotRequest) {
	if request.state != catalog.StateRunning {
		return
	}
	s.schedule(100*time.Millisecond, func() { s.pollRequest(request) })
	s.runOnCoordinator(func(c *coordinator) {
		if request.state != catalog.StateRunning {
			return
		}
		p := c.process
		actions, err := c.manager.Submit(p.readClock(), request.id, 0)
		s.fail(err)
		c.runActions(actions)
		outcome := c.manager.GetOutcome(p.readClock(), request.id)
		request.state, request.reason = outcome.State, outcome.Reason
		if outcome.State.HasCut() {
			if expected := s.getExpectedState(outcome.ID); outcome.State != expected {
				s.fail(fmt.Errorf("P7: snapshot %s is %s, expected %s", outcome.ID, outcome.State, expected))
			}
			s.checkCompleteSnapshot(outcome.ID, request.startTime)
		}
	})
}
