package snapshot

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/repository"
)

// catalogRetryInterval is the pause before the catalog is read again after an error.
const catalogRetryInterval = time.Second

var requestPoints = map[barrier.Kind]string{
	barrier.KindPrepare: PointCoordinatorPrepare,
	barrier.KindAcquire: PointCoordinatorAcquire,
	barrier.KindCut:     PointCoordinatorCut,
	barrier.KindExport:  PointCoordinatorExport,
}

// coordinator carries out the actions of a catalog.Manager during one term.
type coordinator struct {
	*Service
	system    *cluster.Coordinator
	clusterID string
	// ctx ends with the term, or when a write to the catalog fails.
	ctx    context.Context
	cancel context.CancelFunc

	mutex   sync.Mutex
	manager *catalog.Manager
	timer   *time.Timer
	// changes is notified when a catalog write or a sweep has ended.
	changes    syncutil.Notifier
	sweepError error

	// stored is the last catalog written. The manager starts one write at a time.
	stored catalog.Catalog
	base   baseCache
	// pruneMutex admits one prune at a time.
	pruneMutex sync.Mutex
}

func (s *Service) runCoordinator(ctx context.Context, system *cluster.Coordinator) {
	for ctx.Err() == nil {
		if stored, err := loadCatalog(system); err != nil {
			s.config.Logger.Error("cannot read the snapshot catalog", "error", err)
		} else {
			s.runManager(ctx, system, stored)
		}
		_ = syncutil.Sleep(ctx, catalogRetryInterval)
	}
}

func (s *Service) runManager(ctx context.Context, system *cluster.Coordinator, stored catalog.Catalog) {
	c := &coordinator{Service: s, system: system, clusterID: system.GetTopology().ClusterID, stored: stored}
	c.ctx, c.cancel = context.WithCancel(ctx)
	defer c.cancel()
	defer pace.ShareProcessors()() // The coordinator processes whole shard tables while it serves its own shards.
	c.manager = catalog.NewManager(catalog.Config{
		Node: s.member.id, Term: system.GetTerm(), Seed: rand.Uint64(), MinReusedBytes: catalog.DefaultMinReusedBytes,
		FormatID: func(number uint64) string { return repository.FormatID(c.clusterID, number) }, GetCluster: c.describeCluster,
	}, stored, c.readClock())
	c.timer = time.AfterFunc(barrier.Never, func() { c.handle(c.manager.Tick) })
	defer c.timer.Stop()
	s.coordinator.Store(c)
	defer s.coordinator.CompareAndSwap(c, nil)
	reportedCoordinator.Store(c)
	defer reportedCoordinator.CompareAndSwap(c, nil)
	c.handle(c.manager.Tick)
	c.runScrubSchedule()
}

func (c *coordinator) readClock() catalog.Clock {
	return catalog.Clock{Monotonic: c.getMonotonicTime(), Wall: fault.Now().UTC()}
}

// describeCluster includes the nodes that are marked down, last: one of them may still lead shards.
func (c *coordinator) describeCluster() catalog.Cluster {
	topology := c.system.GetTopology()
	description := catalog.Cluster{Generation: topology.Generation, ShardCount: topology.GetShardCount()}
	var down []base.NodeID
	for _, node := range topology.Nodes {
		if node.IsDown || node.IsSlow {
			down = append(down, node.ID)
		} else {
			description.Candidates = append(description.Candidates, node.ID)
		}
	}
	description.Candidates = append(description.Candidates, down...)
	description.KnownLeaders = make([]base.NodeID, description.ShardCount)
	for index := range description.KnownLeaders {
		description.KnownLeaders[index] = topology.GetLeader(base.ShardID(index + 1))
	}
	return description
}

// handle passes one event to the manager and starts the resulting actions.
func (c *coordinator) handle(event func(now catalog.Clock) []catalog.Action) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return
	}
	for _, action := range event(c.readClock()) {
		if send, isSend := action.(catalog.Send); !isSend {
			go c.execute(action)
		} else if !fault.IsEnabled || fault.Inject(requestPoints[send.Message.Kind]) == nil {
			c.send(barrier.Send(send))
		}
	}
	c.resetTimer(c.timer, c.manager.GetDeadline())
}

// execute carries out an action that may block.
func (c *coordinator) execute(action catalog.Action) {
	switch action := action.(type) {
	case catalog.Store:
		if err := storeCatalog(c.system, &c.stored, &action.Catalog); err != nil {
			c.logFailure("cannot write the snapshot catalog", err)
			c.cancel()
			return
		}
		c.stored = action.Catalog
		c.handle(func(now catalog.Clock) []catalog.Action { c.changes.Notify(); return c.manager.OnStored(now) })
	case catalog.Stage:
		result, err := c.stage(action)
		c.handle(func(now catalog.Clock) []catalog.Action {
			return c.manager.OnStaged(now, action.Attempt.ID, result, err)
		})
	case catalog.Publish:
		err := c.publish(action)
		c.logFailure("cannot publish the manifest of a decided snapshot", err)
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.OnPublished(now, action.ID, err) })
	case catalog.Reclaim:
		ctx, cancel := context.WithTimeout(c.ctx, reclaimTimeout)
		defer cancel()
		err := c.deleteAttemptObjects(ctx, action.IDs)
		c.logFailure("cannot delete the objects of failed snapshot attempts", err)
		c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.OnReclaimed(now, action.IDs, err) })
	case catalog.Sweep:
		err := c.sweep(action)
		c.logFailure("cannot delete snapshots or their objects", err)
		c.handle(func(now catalog.Clock) []catalog.Action {
			c.sweepError = err
			c.changes.Notify()
			return c.manager.OnSwept(now, err)
		})
	case catalog.ApplyRetention:
		c.logFailure("cannot apply the retention policy", c.applyRetention())
	case catalog.MarkSlow:
		c.config.Logger.Warn("changing the slow mark of a node that delays snapshots", "slow_node", action.Node, "duration", action.Duration)
		c.logFailure("cannot mark a node as slow", c.system.SetSlow(action.Node, action.Duration))
	case catalog.ReportAttempt:
		reportAttempt(c.config.Logger, &action.Attempt)
	}
}

func (c *coordinator) logFailure(message string, err error) {
	if err != nil && c.ctx.Err() == nil {
		c.config.Logger.Warn(message, "error", err)
	}
}

// waitUntil returns once condition, which runs with the mutex held, is true.
func (c *coordinator) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		c.mutex.Lock()
		isMet, changed := condition(), c.changes.Changes()
		c.mutex.Unlock()
		if isMet {
			return nil
		}
		select {
		case <-changed:
		case <-c.ctx.Done():
			return cluster.ErrNotCoordinator
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// update runs a command of the manager, waits until its effect is durable, and returns the header.
func (c *coordinator) update(ctx context.Context, command func(now catalog.Clock) ([]catalog.Action, error)) (header catalog.Header, err error) {
	var requiredVersion uint64
	err = cluster.ErrNotCoordinator
	c.handle(func(now catalog.Clock) (actions []catalog.Action) {
		actions, err = command(now)
		requiredVersion, _ = c.manager.GetVersions()
		return actions
	})
	if err == nil {
		err = c.waitUntil(ctx, func() bool {
			_, storedVersion := c.manager.GetVersions()
			header = c.manager.GetHeader()
			return storedVersion >= requiredVersion
		})
	}
	return header, err
}

func (c *coordinator) getHeader() catalog.Header {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.manager.GetHeader()
}

func (c *coordinator) listAttempts() []catalog.Attempt {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.manager.ListAttempts(c.readClock())
}

// createSnapshot returns the newest state of the request, even with an error.
func (c *coordinator) createSnapshot(ctx context.Context, request CreateRequest) (outcome catalog.Outcome, err error) {
	outcome = catalog.NewOutcome(catalog.StateRunning, "", nil)
	if _, err := c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return c.manager.Submit(now, request.RequestID, request.MaxAttempts)
	}); err != nil {
		return outcome, err
	}
	readOutcome := func() bool {
		outcome = c.manager.GetOutcome(c.readClock(), request.RequestID)
		return outcome.State != catalog.StateRunning
	}
	if err = c.waitUntil(ctx, readOutcome); err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		readOutcome() // The export's progress changes without a notification.
	}
	return outcome, err
}

func (c *coordinator) addHold(ctx context.Context, hold catalog.Hold) (catalog.Header, error) {
	return c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.AddHold(now, hold) })
}

func (c *coordinator) removeHold(ctx context.Context, hold catalog.Hold) (catalog.Header, error) {
	return c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return c.manager.RemoveHold(now, hold), nil })
}

func (c *coordinator) getStatus() Status {
	header, attempts := c.getHeader(), c.listAttempts()
	status := Status{LatestID: header.Latest.ID, LatestCutTime: header.Latest.CutTime, Interval: header.Settings.Interval,
		ScheduleState: header.Schedule, HoldCount: len(header.Holds), PendingDeletionCount: len(header.Deletions), LastScrubTime: header.Scrub.FinishTime}
	if len(attempts) > 0 && attempts[len(attempts)-1].CompletionTime.IsZero() {
		status.RunningID, status.RunningPhase = attempts[len(attempts)-1].ID, attempts[len(attempts)-1].Phase
	}
	return status
}
