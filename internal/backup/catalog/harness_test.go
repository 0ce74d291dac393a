package catalog

import (
	"container/list"
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const testNodeCount = 6

// testCluster drives a Manager on node 1. Node i leads shard i, and every action is answered at
// once unless intercept takes it. Faults in the barrier itself are tested in package barrier.
type testCluster struct {
	t       *testing.T
	now     Clock
	term    uint64
	manager *Manager
	nodes   []*barrier.Node
	queue   list.List
	stored  Catalog
	// actions records the manager's actions other than Send and Store.
	actions []Action
	// intercept returns true to leave an action unanswered.
	intercept func(Action) bool
	// exportError, if set, decides how the export of a node ends.
	exportError func(base.NodeID) error
	holdTimes   []time.Duration

	version           base.ClusterVersion
	generation        base.Generation
	isReplacing       bool
	mayLackStatements bool
	epochs            []uint64
	workload          workloadModel
	// earlierTerms and lostEntryCount describe the log of every shard, whose current term follows those terms.
	earlierTerms   []base.TermEnd
	lostEntryCount uint64
	sizeDeviation  int64
	// isCheckPending and checkDuration are those of the StageResult of each snapshot.
	isCheckPending bool
	checkDuration  time.Duration
	// staged holds the changes that Statement.Encoded indexes, and published those of the sequence.
	staged, published []repository.Change
	// chains holds the published chain of shard i+1 at index i.
	chains        [testNodeCount][]repository.Piece
	uploadedBytes int64
}

// newTestCluster returns a cluster without recovery points, whose shards do not change.
func newTestCluster(t *testing.T) *testCluster {
	c := newDefaultCluster(t, workloadModel{initialBytes: 1000})
	c.updateSettings(func(settings *Settings) { settings.RecoveryInterval = 0 })
	c.actions = nil
	return c
}

func (c *testCluster) updateSettings(change func(*Settings)) {
	c.run(c.manager.UpdateSettings(c.now, "user", change))
}

func newDefaultCluster(t *testing.T, workload workloadModel) *testCluster {
	c := &testCluster{t: t, generation: 1, epochs: make([]uint64, testNodeCount), workload: workload, now: Clock{Wall: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)}}
	for index := range testNodeCount {
		c.nodes = append(c.nodes, barrier.NewNode(base.NodeID(index+1), 1))
	}
	c.replaceManager()
	return c
}

// replaceManager starts a new term from the stored catalog.
func (c *testCluster) replaceManager() { c.replaceManagerWith(nil) }

func (c *testCluster) replaceManagerWith(intercept func(Action) bool) {
	c.term++
	c.intercept = intercept
	c.queue.Init()
	c.manager = NewManager(Config{
		Node: 1, Term: c.term, Target: Target{Repository: "/repository", Series: "test"},
		MaxAttemptBytes: DefaultMaxAttemptBytes, MergeInterval: DefaultMergeInterval,
		NewUploadID: repository.FormatID, NewSeries: func() string { return "fork" },
		GetCluster: func() Cluster {
			nodes := []base.NodeID{1, 2, 3, 4, 5, 6}
			return Cluster{Version: c.version, Generation: c.generation, ShardCount: testNodeCount, Candidates: nodes, KnownLeaders: nodes, IsReplacing: c.isReplacing, Epochs: slices.Clone(c.epochs),
				MayLackStatements: c.mayLackStatements, ListReplicas: func(base.ShardID) []base.NodeID { return nodes }}
		},
	}, c.stored, c.now)
	c.run(c.manager.Tick(c.now), nil)
}

// run carries out the result of a command, and all that follows from it without time passing.
func (c *testCluster) run(actions []Action, err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
	c.enqueue(actions)
	for c.queue.Len() > 0 {
		next, _ := c.queue.Remove(c.queue.Front()).(func())
		next()
	}
}

func (c *testCluster) runFor(duration time.Duration) {
	for end := c.now.Monotonic + duration; c.now.Monotonic < end; {
		next := min(end, c.manager.GetDeadline())
		for _, node := range c.nodes {
			next = min(next, node.GetDeadline())
		}
		elapsed := max(next-c.now.Monotonic, time.Microsecond)
		c.now = Clock{Monotonic: c.now.Monotonic + elapsed, Wall: c.now.Wall.Add(elapsed)}
		for index, node := range c.nodes {
			c.executeOnNode(base.NodeID(index+1), node.Tick(c.now.Monotonic))
		}
		c.run(c.manager.Tick(c.now), nil)
	}
}

func (c *testCluster) enqueue(actions []Action) {
	for _, action := range actions {
		c.queue.PushBack(func() { c.execute(action) })
	}
}

func (c *testCluster) execute(action Action) {
	switch action.(type) {
	case Send, Store:
	default:
		c.actions = append(c.actions, action)
	}
	if c.intercept != nil && c.intercept(action) {
		return
	}
	switch action := action.(type) {
	case Send:
		c.deliver(1, barrier.Send(action))
	case Store:
		c.stored = action.Catalog
		c.enqueue(c.manager.OnStored(c.now))
	case Stage:
		c.enqueue(c.answerStage(action))
	case Publish:
		if c.stored.Decision == nil || c.stored.Decision.Number != action.Statement.Number {
			c.t.Fatalf("statement %d is published while the stored decision is %+v", action.Statement.Number, c.stored.Decision)
		}
		index, _ := strconv.Atoi(string(action.Statement.Encoded))
		c.publishChange(c.staged[index])
		c.enqueue(c.manager.OnPublished(c.now, action, nil))
	case Merge:
		c.enqueue(c.manager.OnMerged(c.now, action.ID, c.mergeShards(action), nil))
	case Reclaim:
		c.enqueue(c.manager.OnReclaimed(c.now, action, nil))
	case FindExpired:
		c.enqueue(c.manager.OnExpiredFound(c.now, action, c.findOldestNumber(action.Before), nil))
	case Collect:
		c.enqueue(c.manager.OnCollected(c.now, action, nil))
	}
}

func (c *testCluster) answerStage(stage Stage) []Action {
	result := StageResult{Encoded: []byte(strconv.Itoa(len(c.staged))), Cut: stage.Previous.Cut, SigningKey: "signer"}
	if stage.Change.Cut != nil {
		result.Cut.ID = stage.Change.Cut.Manifest.ID
		if stage.Change.Cut.Manifest.Kind != repository.KindPoint {
			result.IsCheckPending, result.CheckDuration = c.isCheckPending, c.checkDuration
		}
	}
	c.staged = append(c.staged, stage.Change)
	return c.manager.OnStaged(c.now, stage.Ticket, result, nil)
}

func (c *testCluster) findOldestNumber(before time.Time) uint64 {
	number, _ := slices.BinarySearchFunc(c.published, before.Add(1), func(change repository.Change, limit time.Time) int { return change.Time.Compare(limit) })
	return uint64(number)
}

func formatID(number uint64) string { return repository.FormatID("test", number) }

func (c *testCluster) listCuts() (cuts []*repository.Cut) {
	for _, change := range c.published {
		if change.Cut != nil {
			cuts = append(cuts, change.Cut)
		}
	}
	return cuts
}

func (c *testCluster) listEvents(kind repository.EventKind) (events []repository.Event) {
	for _, change := range c.published {
		events = append(events, change.Events...)
	}
	return slices.DeleteFunc(events, func(event repository.Event) bool { return event.Kind != kind })
}

func (c *testCluster) deliver(from base.NodeID, send barrier.Send) {
	if send.Message.IsForCoordinator(send.To) {
		c.enqueue(c.manager.Receive(c.now, send.Message))
	} else {
		c.executeOnNode(send.To, c.nodes[send.To-1].Receive(c.now.Monotonic, from, send.Message))
	}
}

func (c *testCluster) executeOnNode(id base.NodeID, actions []barrier.Action) {
	node, now, shard := c.nodes[id-1], c.now.Monotonic, base.ShardID(id)
	for _, action := range actions {
		var next []barrier.Action
		switch action := action.(type) {
		case barrier.Send:
			c.queue.PushBack(func() { c.deliver(id, action) })
		case barrier.ListLeaderships:
			next = node.OnLeadershipsListed(now, action.Attempt, []barrier.Leadership{{Shard: shard, Term: 1}})
		case barrier.CloseAndPin:
			if id == 1 && !action.Attempt.IsRecoveryPoint {
				c.holdTimes = append(c.holdTimes, now)
			}
			next = node.OnPinned(now, action.Attempt, []barrier.Leadership{{Shard: shard, Term: 1}}, "", nil)
		case barrier.SetTag:
			if action.Tag != nil {
				next = node.OnTagged(*action.Tag, nil)
			}
		case barrier.CheckHold:
			next = append(node.OnHoldChecked(now, action.Attempt, true), node.Tick(now)...)
		case barrier.OpenGate:
			node.OnGateOpened(now)
		case barrier.Validate:
			next = node.OnValidated(now, action.Attempt, barrier.Validation{})
		case barrier.Export:
			var err error
			if c.exportError != nil {
				err = c.exportError(id)
			}
			if err == nil {
				node.OnExportProgress(now, action.Attempt, barrier.Progress{}, []barrier.Piece{c.exportShard(action)})
			}
			next = node.OnExportFinished(now, action.Attempt, barrier.CauseRepository, err)
		}
		c.executeOnNode(id, next)
	}
}

// interceptAll leaves all actions of one type unanswered.
func interceptAll[Type Action](action Action) bool {
	_, isType := action.(Type)
	return isType
}

// dropMessages loses the coordinator's messages of one kind to one node.
func dropMessages(kind barrier.Kind, to base.NodeID) func(Action) bool {
	return func(action Action) bool {
		send, isSend := action.(Send)
		return isSend && send.Message.Kind == kind && send.To == to
	}
}

func listActions[Type Action](c *testCluster) (matching []Type) {
	for _, action := range c.actions {
		if typed, isType := action.(Type); isType {
			matching = append(matching, typed)
		}
	}
	return matching
}

// expectOutcome checks a request's state and the numbers and states of its attempts, as in "1:FAILED 2:COMPLETE".
func (c *testCluster) expectOutcome(requestID string, state State, attempts string) Outcome {
	c.t.Helper()
	outcome, actual := c.manager.GetOutcome(c.now, requestID), ""
	for index, attempt := range outcome.Attempts {
		if index > 0 {
			actual += " "
		}
		actual += fmt.Sprint(attempt.Number, ":", attempt.State)
	}
	if outcome.State != state || actual != attempts {
		c.t.Fatalf("request %s is %s (%s) after %q, expected %s after %q", requestID, outcome.State, outcome.Reason, actual, state, attempts)
	}
	return outcome
}

func (c *testCluster) takeSnapshot() string {
	c.t.Helper()
	requestID := fmt.Sprint("request-", c.now.Monotonic)
	c.run(c.manager.Submit(c.now, requestID, 1))
	c.runFor(barrier.MinHoldInterval + holdIntervalMargin)
	outcome := c.manager.GetOutcome(c.now, requestID)
	if outcome.State != StateComplete {
		c.t.Fatalf("request %s is %s (%s), expected COMPLETE", requestID, outcome.State, outcome.Reason)
	}
	return outcome.ID
}
