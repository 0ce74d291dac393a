// Package simulator runs the production replication, barrier, catalog, transaction and restore logic
// of a whole cluster on a simulated clock, network, disk and repository. A seed determines the
// cluster, the load and the faults, so a failure replays exactly.
package simulator

import (
	"container/heap"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

const (
	clusterID       = "simulated"
	firstGeneration = base.Generation(1)
	// recoveryTimeout bounds how long the cluster may take to become whole after the last fault.
	recoveryTimeout = 60 * time.Second
)

// workload generates client requests and checks their outcomes.
type workload interface {
	// openStateMachine builds the state machine of one shard in process p.
	openStateMachine(p *process, group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error)
	// start schedules the clients. They stop when simulation.isLoadStopped is set.
	start()
	// checkSnapshot checks a snapshot as it is published. shards[i] is the state of shard i+1.
	checkSnapshot(requestTime time.Duration, shards []records)
	// isSettled reports whether every request has its final outcome.
	isSettled() bool
	// checkFinalState checks the state of the shards once the cluster is whole and idle.
	checkFinalState(shards []records)
}

// Statistics counts what a run exercised.
type Statistics struct {
	EventCount, AcknowledgedCount, ReadCount, FaultCount        int
	CompleteCount, FailedAttemptCount, MoveCount, TransferCount int
	MergeCount, DeletionCount, BlameMarkCount                   int
	ScheduledCount, MissedCount, HoldCount, DamagedCount        int
	// RestoreCount counts COMPLETE restores, and UnfenceCount those that failed after fencing began.
	RestoreCount, UnfenceCount, LoadingCount int
	SafetySnapshotCount, SalvageCount        int
	// ContinuedTermCount counts the elections that a coordinator's term outlasted.
	ContinuedTermCount int
	LateUploadCount    int
	// ChecksumCount counts the checked totals of the transaction checksum. CorrectedChecksumCount of them differ from
	// the sum of the headers, and PartialCutCount belong to a state with half of a transaction.
	ChecksumCount, CorrectedChecksumCount, PartialCutCount int
	// Digest covers the time and order of all events, to show that a seed replays.
	Digest uint64
}

// Add accumulates the counts of other.
func (s *Statistics) Add(other Statistics) {
	s.EventCount += other.EventCount
	s.AcknowledgedCount += other.AcknowledgedCount
	s.ReadCount += other.ReadCount
	s.FaultCount += other.FaultCount
	s.CompleteCount += other.CompleteCount
	s.FailedAttemptCount += other.FailedAttemptCount
	s.MoveCount += other.MoveCount
	s.TransferCount += other.TransferCount
	s.MergeCount += other.MergeCount
	s.DeletionCount += other.DeletionCount
	s.BlameMarkCount += other.BlameMarkCount
	s.ScheduledCount += other.ScheduledCount
	s.MissedCount += other.MissedCount
	s.ContinuedTermCount += other.ContinuedTermCount
	s.LateUploadCount += other.LateUploadCount
	s.ChecksumCount += other.ChecksumCount
	s.CorrectedChecksumCount += other.CorrectedChecksumCount
	s.PartialCutCount += other.PartialCutCount
	s.HoldCount += other.HoldCount
	s.DamagedCount += other.DamagedCount
	s.RestoreCount += other.RestoreCount
	s.UnfenceCount += other.UnfenceCount
	s.LoadingCount += other.LoadingCount
	s.SafetySnapshotCount += other.SafetySnapshotCount
	s.SalvageCount += other.SalvageCount
}

type simulation struct {
	random *rand.Rand
	now    time.Duration
	events eventQueue
	trace  io.Writer
	err    error
	Statistics

	shardCount int
	// nodes[i] has id i+1. A node that lost its disk stays in the list, retired.
	nodes         []*node
	network       network
	placement     placement
	repository    repository
	catalogs      []catalog.Catalog
	requests      snapshotRequests
	faults        faultState
	lifecycle     lifecycle
	checksum      checksumState
	workload      workload
	isLoadStopped bool

	// clusterStates holds every proposed state, of which committedIndex is the latest to commit.
	clusterStates  []clusterState
	committedIndex uint64
	// restores is nil unless it is the workload.
	restores *restoreWorkload
}

// Run simulates one seed. It returns an error that describes the first violated promise. If trace
// is not nil, the faults and the main state changes are written to it.
func Run(seed uint64, trace io.Writer) (Statistics, error) {
	return runWorkload(seed, trace, func(s *simulation) workload { return newWorkload(s, seed) })
}

func runWorkload(seed uint64, trace io.Writer, createWorkload func(*simulation) workload) (statistics Statistics, err error) {
	s := &simulation{random: rand.New(rand.NewPCG(seed, 1)), trace: trace, catalogs: make([]catalog.Catalog, 1)}
	defer func() {
		if cause := recover(); cause != nil {
			s.fail(fmt.Errorf("panic: %v\n%s", cause, debug.Stack()))
		}
		statistics, err = s.Statistics, s.err
		for _, n := range s.nodes {
			if n.process != nil {
				n.process.stopTasks()
			}
		}
	}()
	s.shardCount, s.lifecycle.keepCount = 2+s.random.IntN(4), s.random.IntN(3)
	s.workload = createWorkload(s)
	s.startCluster(3 + s.random.IntN(5))
	s.runUntil(10*time.Second, "the new cluster to serve", s.isWhole)
	s.workload.start()
	s.scheduleFinalization()
	s.runScenario()
	s.checkElections()
	s.checkRecovery()
	return s.Statistics, s.err
}

// checkRecovery checks that a cluster without faults repairs itself and takes a snapshot (P8).
func (s *simulation) checkRecovery() {
	s.runUntil(recoveryTimeout, "all replicas to be in place", s.isWhole)
	s.checkSchedule()
	s.runUntil(recoveryTimeout, "the scrub to fail the damaged snapshots", func() bool { return s.repository.findDamage() == nil })
	request := s.requestSnapshot()
	s.runUntil(recoveryTimeout, "all snapshot requests to end", s.requests.isIdle)
	if !request.state.HasCut() {
		s.fail(fmt.Errorf("P8: a request without faults ended as %s: %s", request.state, request.reason))
	}
	s.isLoadStopped = true
	s.runUntil(recoveryTimeout, "the clients to finish", s.workload.isSettled)
	s.runUntil(recoveryTimeout, "the replicas to agree", s.haveReplicasConverged)
	s.runUntil(20*time.Second, "expired snapshots to be deleted", s.isRetentionApplied)
	startTime := s.now
	s.runUntil(20*time.Second, "pins and failed attempts to be reclaimed", func() bool { return s.isReclaimed(startTime, s.getCatalog().Merges) })
	s.checkLateUploads()
	if s.err == nil {
		var shards []records
		for _, group := range s.listShardGroups() {
			shards = append(shards, s.findLeader(group).node.disk.groups[group].current.records)
		}
		s.workload.checkFinalState(shards)
	}
}

func (s *simulation) listShardGroups() (groups []base.GroupID) {
	for shard := 1; shard <= s.shardCount; shard++ {
		groups = append(groups, base.NewGroupID(s.getGeneration(), base.ShardID(shard)))
	}
	return groups
}

// fail records the first violation, which ends the run.
func (s *simulation) fail(err error) {
	if s.err == nil && err != nil {
		s.err = fmt.Errorf("at %v: %w", s.now, err)
	}
}

// log writes one line of the trace. describe is called only if there is a trace.
func (s *simulation) log(describe func() string) {
	if s.trace != nil {
		_, _ = fmt.Fprintf(s.trace, "%12v %s\n", s.now, describe())
	}
}

func (s *simulation) drawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(s.random.Int64N(int64(maximum-minimum)+1))
}

func (s *simulation) drawChance(percent int) bool { return s.random.IntN(100) < percent }

func (s *simulation) schedule(delay time.Duration, run func()) {
	s.events.lastSequence++
	heap.Push(&s.events, &event{s.now + max(delay, 0), s.events.lastSequence, run})
}

func (s *simulation) runFor(duration time.Duration) {
	end := s.now + duration
	for s.err == nil && len(s.events.events) > 0 && s.events.events[0].time <= end {
		next, _ := heap.Pop(&s.events).(*event)
		s.now = next.time
		s.Digest = s.Digest*1099511628211 ^ uint64(next.time) ^ next.sequence<<40
		s.EventCount++
		if s.EventCount > 5_000_000 {
			s.fail(errors.New("the run does not end"))
		}
		next.run()
	}
	if s.err == nil {
		s.now = end
	}
}

func (s *simulation) runUntil(timeout time.Duration, description string, isDone func() bool) {
	for end := s.now + timeout; s.err == nil && !isDone(); s.runFor(50 * time.Millisecond) {
		if s.now >= end {
			s.fail(fmt.Errorf("waited %v for %s", timeout, description))
		}
	}
}

type event struct {
	time     time.Duration
	sequence uint64
	run      func()
}

// eventQueue implements heap.Interface, ordered by time and then by scheduling order.
type eventQueue struct {
	events       []*event
	lastSequence uint64
}

func (q *eventQueue) Len() int      { return len(q.events) }
func (q *eventQueue) Swap(i, j int) { q.events[i], q.events[j] = q.events[j], q.events[i] }

func (q *eventQueue) Less(i, j int) bool {
	a, b := q.events[i], q.events[j]
	return a.time < b.time || a.time == b.time && a.sequence < b.sequence
}

func (q *eventQueue) Push(value any) {
	pushed, _ := value.(*event)
	q.events = append(q.events, pushed)
}

func (q *eventQueue) Pop() any {
	last := q.events[len(q.events)-1]
	q.events = q.events[:len(q.events)-1]
	return last
}
