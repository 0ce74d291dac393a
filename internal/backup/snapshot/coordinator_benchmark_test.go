package snapshot

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const largeNodeCount, largeShardCount, largeSeries = 400, 12_000, "5f3a9c01"

// largeCluster runs a catalog.Manager on node 1 and the barrier on all nodes. Every action is answered at once.
type largeCluster struct {
	b       *testing.B
	now     catalog.Clock
	manager *catalog.Manager
	stored  catalog.Catalog
	nodes   []*barrier.Node
	queue   []func()
	// durations has the time that the coordinator has spent, by kind of event.
	durations map[string]time.Duration
}

func newLargeCluster(b *testing.B) *largeCluster {
	c := &largeCluster{b: b, now: catalog.Clock{Wall: time.Now()}, durations: map[string]time.Duration{}}
	described := catalog.Cluster{Version: base.MaxClusterVersion, Generation: 1, ShardCount: largeShardCount}
	for node := base.NodeID(1); node <= largeNodeCount; node++ {
		c.nodes, described.Candidates = append(c.nodes, barrier.NewNode(node, 1)), append(described.Candidates, node)
	}
	described.KnownLeaders = slices.Repeat(described.Candidates, largeShardCount/largeNodeCount)
	described.ListReplicas = func(shard base.ShardID) []base.NodeID { return described.KnownLeaders[shard-1 : shard] }
	c.manager = catalog.NewManager(catalog.Config{Node: 1, Term: 1, Target: catalog.Target{Repository: "/repository", Series: largeSeries}, NewUploadID: repository.FormatID,
		MaxAttemptBytes: catalog.DefaultMaxAttemptBytes, MergeInterval: catalog.DefaultMergeInterval, GetCluster: func() catalog.Cluster { return described }}, catalog.Catalog{}, c.now)
	return c
}

// enqueueEvent schedules an event of the coordinator, whose time counts for kind.
func (c *largeCluster) enqueueEvent(kind string, event func(catalog.Clock) []catalog.Action) {
	c.queue = append(c.queue, func() {
		startTime := time.Now()
		for _, action := range event(c.now) {
			if _, isStage := action.(catalog.Stage); isStage {
				kind = "cut" // The last message makes the coordinator decode all pieces.
			}
			c.executeAction(action)
		}
		c.manager.GetDeadline()
		c.durations[kind] += time.Since(startTime)
	})
}

func (c *largeCluster) executeAction(action catalog.Action) {
	switch action := action.(type) {
	case catalog.Send:
		c.sendMessage(1, barrier.Send(action))
	case catalog.Store:
		c.enqueueEvent("store", func(now catalog.Clock) []catalog.Action {
			if _, err := encodeCatalogChanges(&c.stored, &action.Catalog); err != nil {
				c.b.Fatal(err)
			}
			c.stored = action.Catalog
			return c.manager.OnStored(now)
		})
	case catalog.Stage:
		var result catalog.StageResult
		if cut := action.Change.Cut; cut != nil {
			result.Cut.ID = cut.Manifest.ID
		}
		c.enqueueEvent("decide", func(now catalog.Clock) []catalog.Action { return c.manager.OnStaged(now, action.Ticket, result, nil) })
	case catalog.Publish:
		c.enqueueEvent("complete", func(now catalog.Clock) []catalog.Action { return c.manager.OnPublished(now, action, nil) })
	}
}

func (c *largeCluster) sendMessage(from base.NodeID, send barrier.Send) {
	encoded := send.Message.Encode()
	if !send.Message.IsForCoordinator(send.To) {
		c.queue = append(c.queue, func() { c.executeOnNode(send.To, c.nodes[send.To-1].Receive(c.now.Monotonic, from, send.Message)) })
		return
	}
	c.enqueueEvent("messages", func(now catalog.Clock) []catalog.Action {
		message, err := barrier.DecodeMessage(encoded)
		if err != nil {
			c.b.Fatal(err)
		}
		return c.manager.Receive(now, message)
	})
}

func (c *largeCluster) executeOnNode(id base.NodeID, actions []barrier.Action) {
	node, now := c.nodes[id-1], c.now.Monotonic
	listLeaderships := func() (leaderships []barrier.Leadership) {
		for shard := base.ShardID(id); shard <= largeShardCount; shard += largeNodeCount {
			leaderships = append(leaderships, barrier.Leadership{Shard: shard, Term: 1})
		}
		return leaderships
	}
	for _, action := range actions {
		var next []barrier.Action
		switch action := action.(type) {
		case barrier.Send:
			c.sendMessage(id, action)
		case barrier.ListLeaderships:
			next = node.OnLeadershipsListed(now, action.Attempt, listLeaderships())
		case barrier.CloseAndPin:
			next = node.OnPinned(now, action.Attempt, listLeaderships(), "", nil)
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
			node.OnExportProgress(now, action.Attempt, barrier.Progress{}, describeLargeExport(id, action))
			next = node.OnExportFinished(now, action.Attempt, "", nil)
		}
		c.executeOnNode(id, next)
	}
}

// describeLargeExport returns a base of 1 GiB or an increment of 10 kB for each shard.
func describeLargeExport(node base.NodeID, action barrier.Export) (pieces []barrier.Piece) {
	plan, pack := catalog.UploadPlan{NeedsTermEnds: true}, repository.Pack{SnapshotID: repository.FormatID(largeSeries, action.Attempt.Number), Name: repository.NewPackName(node), Size: 1 << 20}
	for _, leadership := range action.Leaderships {
		piece := repository.Piece{Pack: pack, Length: 3000, RootLength: 100, AfterIndex: leadership.AfterIndex, AppliedIndex: leadership.AfterIndex + 100, RecordCount: 100, LogicalBytes: 10_000}
		if piece.AfterIndex == 0 {
			piece.RecordCount, piece.LogicalBytes = 1<<23, 1<<30
		}
		shard := repository.Shard{ID: leadership.Shard, AfterIndex: piece.AfterIndex, AppliedIndex: piece.AppliedIndex, Term: 1, Node: node, Pieces: []repository.Piece{piece}}
		pieces = append(pieces, barrier.Piece{Shard: shard.ID, Term: 1, Descriptor: plan.EncodeExport(export.Result{Shard: shard}, nil)})
	}
	return pieces
}

// BenchmarkCoordinator reports the coordinator's CPU time for one snapshot of 12,000 shards on 400 nodes, apart from
// its requests to the repository. BenchmarkCommit of package repository times those.
func BenchmarkCoordinator(b *testing.B) {
	c := newLargeCluster(b)
	for b.Loop() {
		c.now.Monotonic += time.Second
		requestID := fmt.Sprint(c.now.Monotonic)
		c.enqueueEvent("request", func(now catalog.Clock) []catalog.Action {
			actions, _ := c.manager.Submit(now, requestID, 1) // The outcome shows a refusal.
			return actions
		})
		for ; len(c.queue) > 0; c.queue = c.queue[1:] {
			c.queue[0]()
		}
		if outcome := c.manager.GetOutcome(c.now, requestID); outcome.State != catalog.StateComplete {
			b.Fatalf("outcome = %+v, expected COMPLETE", outcome)
		}
	}
	for kind, duration := range c.durations {
		b.ReportMetric(duration.Seconds()*1000/float64(b.N), kind+"-ms/op")
	}
}
