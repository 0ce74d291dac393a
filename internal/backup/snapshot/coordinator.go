package snapshot

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// catalogRetryInterval is the pause before the catalog is read again after an error.
	catalogRetryInterval    = time.Second
	publicationWaitDuration = 3 * time.Second
)

var requestPoints = map[barrier.Kind]string{
	barrier.KindPrepare: PointCoordinatorPrepare,
	barrier.KindAcquire: PointCoordinatorAcquire,
	barrier.KindCut:     PointCoordinatorCut,
	barrier.KindExport:  PointCoordinatorExport,
}

// coordinator carries out the actions of a catalog.Manager during one term.
type coordinator struct {
	*Service
	system *cluster.Coordinator
	// ctx ends with the term, or when a write to the catalog fails.
	ctx    context.Context
	cancel context.CancelFunc

	mutex   sync.Mutex
	manager *catalog.Manager
	timer   *time.Timer
	// changes is notified when an action has been answered.
	changes syncutil.Notifier
	// collectionError is that of the last collection, and freedBytes the total of all.
	collectionError error
	freedBytes      int64
	writer          *repository.SequenceWriter
	writerTarget    catalog.Target
	// requestedScrubs is indexed by request id.
	requestedScrubs map[string]*requestedScrub

	// stored is the last catalog written. The manager starts one write at a time.
	stored catalog.Catalog
	// isPresenceCheckSlow is set if listing the packs of a cut exceeds maxPresenceCheckDuration.
	isPresenceCheckSlow atomic.Bool
	damageTimes         damageTimes
	wallClock           wallClock
	// verified is replaced, and damagedParent cleared, when a restore begins.
	verified      atomic.Pointer[verifiedPieces]
	damagedParent atomic.Pointer[damagedParent]
	// earlyCheck is that of the last attempt for a snapshot, and checkedTables the result of the last checkTablesBeforeFence.
	earlyCheck    atomic.Pointer[earlyCheck]
	checkedTables atomic.Pointer[checkedTables]
	// confirmedTime is the last covered time after which the repository has answered.
	confirmedTime atomic.Pointer[time.Time]
	// splitRuns is the last result of findUnflaggedPoints. It needs mutex.
	splitRuns []repository.Run
	// nodesWithoutIdentity is that of Status. It needs mutex.
	nodesWithoutIdentity []base.NodeID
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
	c := &coordinator{Service: s, system: system, stored: stored, requestedScrubs: map[string]*requestedScrub{}}
	c.ctx, c.cancel = context.WithCancel(ctx)
	defer c.cancel()
	c.verified.Store(newVerifiedPieces())
	c.wallClock.recordedTime = findRecordedTime(&stored)
	topology := system.GetTopology()
	c.manager = catalog.NewManager(catalog.Config{
		Node: s.member.id, Term: system.GetTerm(), Seed: s.config.Seed, GetCluster: c.describeCluster,
		Target:          catalog.Target{Repository: topology.RepositoryURL, Series: topology.ClusterID},
		NewUploadID:     func(series string, number uint64) string { return repository.NewID(series, number, rand.Uint32()) },
		NewSeries:       func() string { return repository.NewForkID(topology.ClusterID, rand.Uint32()) },
		MaxAttemptBytes: catalog.DefaultMaxAttemptBytes, MergeInterval: catalog.DefaultMergeInterval,
	}, stored, c.readClock())
	c.confirmedTime.Store(selectInitialConfirmedTime(c.manager.GetCatalog().Window))
	c.timer = time.AfterFunc(barrier.Never, func() { c.handle(c.manager.Tick) })
	defer c.timer.Stop()
	c.handle(func(now catalog.Clock) []catalog.Action {
		var actions []catalog.Action
		// A re-formed system group can have missed a change of repository, of which another survivor knew.
		if system.MayLackSettings() && c.manager.GetHeader().Repository != topology.RepositoryURL {
			actions = c.manager.SetRepository(now, topology.RepositoryURL, false)
		}
		return append(actions, c.manager.SetOwnership(now, c.getOwnership())...)
	})
	s.coordinator.Store(c)
	defer s.coordinator.CompareAndSwap(c, nil)
	reportedCoordinator.Store(c)
	defer reportedCoordinator.CompareAndSwap(c, nil)
	go func() { c.logFailure("cannot delete temporary files in the repository", c.deleteTemporaryFiles()) }()
	go c.followOwnership()
	go c.scrubSuspectedPaths()
	go c.runEarlyChecks()
	go c.runPendingChecks()
	go c.verifyParents()
	go c.confirmCoveredTimes()
	go c.watchPartialFlags()
	go c.findUnflaggedPoints()
	go c.watchRepositoryAccess()
	go c.watchIdentities()
	c.runScrubSchedule()
}

// describeCluster lists the nodes that are down, slow or short of CPU last, so that they are no relays. They may still lead shards.
func (c *coordinator) describeCluster() catalog.Cluster {
	isCopyMarked := c.config.IsCopyMarked() // It is cleared after the topology has changed.
	topology := c.system.GetTopology()
	description := catalog.Cluster{Version: topology.ClusterVersion, Generation: topology.Generation, ShardCount: topology.GetShardCount(),
		IsReplacing:  topology.IsReplacing || topology.AwaitsInitialRestore(),
		IsRecovering: isCopyMarked || c.system.IsRecovering() || len(topology.GetPendingRedo().Shards) > 0 || topology.AwaitsChecksum()}
	description.Timeline = getBranchTimeline(topology)
	description.MayLackStatements = c.system.MayLackSettings()
	description.MayHavePartialTransactions = c.system.GetTopology().MayHavePartialTransactions() // The end of a recovery sets it.
	if isBarrierEnabled {
		description.Checksum = barrier.SelectChecksumMode(topology.ClusterVersion)
	}
	description.ListReplicas = func(shard base.ShardID) (nodes []base.NodeID) {
		placement := topology.GetShard(shard)
		for _, replica := range slices.Concat(placement.Replicas, placement.Departing) {
			nodes = append(nodes, replica.Node())
		}
		return nodes
	}
	var down []base.NodeID
	for _, node := range topology.Nodes {
		if node.IsDown || node.IsBlamed || c.system.IsSlow(node.ID) {
			down = append(down, node.ID)
		} else {
			description.Candidates = append(description.Candidates, node.ID)
		}
	}
	description.Candidates = append(description.Candidates, down...)
	description.KnownLeaders, description.Epochs = make([]base.NodeID, description.ShardCount), make([]uint64, description.ShardCount)
	for index := range description.KnownLeaders {
		description.KnownLeaders[index] = topology.GetLeader(base.ShardID(index + 1))
		description.Epochs[index] = topology.GetShard(base.ShardID(index + 1)).RecoveryTerm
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
		} else if !fault.IsEnabled || injectFault(send.Message.Attempt.IsRecoveryPoint, requestPoints[send.Message.Kind]) == nil {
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
		c.answer(c.manager.OnStored)
	case catalog.Stage:
		if cut := action.Change.Cut; cut != nil && c.observeCut != nil {
			c.observeCut(cut.Manifest)
		}
		result, err := c.stage(action)
		c.answer(func(now catalog.Clock) []catalog.Action {
			if c.manager.GetRepositoryError() == nil {
				c.logFailure("cannot stage a statement in the repository", err)
			}
			return c.manager.OnStaged(now, action.Ticket, result, err)
		})
	case catalog.Publish:
		err := c.publish(action)
		c.logFailure("cannot publish a decided statement", err)
		c.answer(func(now catalog.Clock) []catalog.Action { return c.manager.OnPublished(now, action, err) })
	case catalog.Merge:
		results, err := c.runMerge(action)
		c.logFailure("a merge of uploaded changes failed", err)
		c.answer(func(now catalog.Clock) []catalog.Action { return c.manager.OnMerged(now, action.ID, results, err) })
	case catalog.Reclaim:
		err := c.reclaimUploads(action)
		c.logFailure("cannot delete the objects of abandoned uploads", err)
		c.answer(func(now catalog.Clock) []catalog.Action { return c.manager.OnReclaimed(now, action, err) })
	case catalog.FindExpired:
		oldestNumber, err := c.findOldestNumber(action)
		c.logFailure("cannot expire recovery points or snapshots", err)
		c.answer(func(now catalog.Clock) []catalog.Action {
			return c.manager.OnExpiredFound(now, action, oldestNumber, err)
		})
	case catalog.Collect:
		freedBytes, err := c.collect(c.ctx, action, false)
		c.logFailure("cannot delete snapshots or their objects", err)
		c.answer(func(now catalog.Clock) []catalog.Action {
			c.collectionError, c.freedBytes = err, c.freedBytes+freedBytes
			return c.manager.OnCollected(now, action, err)
		})
	case catalog.ListLegacySnapshots:
		snapshots, err := c.listLegacySnapshots(action)
		c.logFailure("cannot list the snapshots from before the upgrade", err)
		c.answer(func(now catalog.Clock) []catalog.Action {
			return c.manager.OnLegacySnapshotsListed(now, snapshots, err)
		})
	case catalog.MarkBlamed:
		c.logFailure("cannot mark a node that fails snapshots", c.system.MarkBlamed(action.Node, action.Duration))
	case catalog.ReportAttempt:
		reportAttempt(c.config.Logger, &action)
	case catalog.ReportRequest:
		auditRequest(c.config.Logger, &action)
	case catalog.ReportFork:
		c.config.Logger.Error("another cluster with this id has written to the repository, so this one continues in a new series; one of them was started from copied or outdated disks",
			"old_series", action.OldSeries, "new_series", action.NewSeries)
	}
}

// answer is handle for the result of an action, which a command may be waiting for.
func (c *coordinator) answer(event func(now catalog.Clock) []catalog.Action) {
	c.handle(func(now catalog.Clock) []catalog.Action {
		c.changes.Notify()
		return event(now)
	})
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
			return system.ErrNotCoordinator
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// update runs a command of the manager, waits until its effect is durable, and returns the header.
func (c *coordinator) update(ctx context.Context, command func(now catalog.Clock) ([]catalog.Action, error)) (header catalog.Header, err error) {
	var requiredVersion uint64
	err = system.ErrNotCoordinator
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

func (c *coordinator) getCatalog() catalog.Catalog {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.manager.GetCatalog()
}

// runOnce is update for Manager.RunOnce. prepare, unless nil, runs first with the mutex held, also for a known requestID.
func (c *coordinator) runOnce(ctx context.Context, requestID string, change func(catalog.Clock, *catalog.Command) error, prepare func()) (command catalog.Command, err error) {
	_, err = c.update(ctx, func(now catalog.Clock) (actions []catalog.Action, err error) {
		if prepare != nil {
			prepare()
		}
		command, actions, err = c.manager.RunOnce(requestID, func(result *catalog.Command) error {
			if err := admin.CheckNotExecuted(ctx); err != nil {
				return err
			}
			return change(now, result)
		})
		return actions, err
	})
	return command, err
}

// waitForPublication returns the header once the repository records what the catalog has decided.
// It gives up if the repository is slow or fails: the decisions stand, and are published later.
func (c *coordinator) waitForPublication(ctx context.Context) catalog.Header {
	return c.waitForPublicationWithTimeout(ctx, publicationWaitDuration)
}

func (c *coordinator) waitForPublicationWithTimeout(ctx context.Context, timeout time.Duration) (header catalog.Header) {
	_ = c.system.WaitForObservation(ctx) // Its errors also end the wait below.
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_ = c.waitUntil(ctx, func() bool {
		header = c.manager.GetHeader()
		return header.IsPublished() || c.manager.GetRepositoryError() != nil
	})
	return header
}

// waitForOutcome returns the newest state of the request, even with an error.
func (c *coordinator) waitForOutcome(ctx context.Context, requestID string) (outcome catalog.Outcome, err error) {
	readOutcome := func() bool {
		outcome = c.manager.GetOutcome(c.readClock(), requestID)
		return outcome.State != catalog.StateRunning
	}
	err = c.waitUntil(ctx, readOutcome)
	if err != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		readOutcome() // The export's progress changes without a notification.
	}
	return outcome, err
}

func (c *coordinator) getStatus() Status {
	c.mutex.Lock()
	now, nodesWithoutIdentity, splitRuns := c.readClock(), c.nodesWithoutIdentity, c.splitRuns
	stored, attempts, catchUp, pointFailure := c.manager.GetCatalog(), c.manager.ListAttempts(now), c.manager.GetCatchUp(now), c.manager.GetPointFailure()
	c.mutex.Unlock()
	latest, _ := stored.FindLatest()
	head, _ := repository.DecodeStatement(stored.Head.Encoded) // It was decoded when it was staged.
	head.Runs, _ = repository.ApplySplitRuns(head.Runs, splitRuns)
	window, settings := head.GetRecoveryWindow(), &stored.Settings
	status := Status{LatestID: latest.ID, LatestCutTime: latest.CutTime, Interval: settings.Interval, ScheduleState: stored.Schedule,
		HoldCount: len(stored.Holds), PendingDeletionCount: len(stored.Deletions), DamagedPoints: window.Damaged,
		DamagedCount: len(listDamagedIDs(&stored, nil)), RecoveryInterval: settings.RecoveryInterval, RecoveryWindow: settings.RecoveryWindow,
		EarliestPointTime: window.EarliestTime, LatestPointTime: window.LatestTime, CoveredTime: head.LimitToIntactPoints(c.getConfirmedTime(stored.Window)), PointError: pointFailure,
		CatchUp: catchUp, NodesWithoutIdentity: nodesWithoutIdentity, IsDeletionDenied: stored.IsDeletionDenied, Series: stored.Series, ForkTime: stored.ForkTime}
	status.EarliestCheckpointTime, status.IsVerifyingRestoredCut = c.getEarliestCheckpointTime(), stored.HasUnverifiedParent()
	if stored.Repository == "" {
		status.Interval, status.RecoveryInterval = 0, 0
	}
	if !stored.Scrub.IsBeforeFirstPass {
		status.LastScrubTime = stored.Scrub.FinishTime
	}
	for _, snapshot := range stored.Snapshots {
		if snapshot.IsPartial && !snapshot.IsDamaged {
			status.PartialCount++
		}
	}
	status.SnapshotCount = len(stored.Snapshots) - status.DamagedCount - status.PartialCount
	if len(attempts) > 0 && attempts[len(attempts)-1].CompletionTime.IsZero() {
		status.RunningID, status.RunningPhase = attempts[len(attempts)-1].ID, attempts[len(attempts)-1].Phase
	}
	return status
}
