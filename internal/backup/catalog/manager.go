package catalog

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// DefaultMaxAttempts limits a request that sets no limit. Attempts that only slow members abort do not count.
	DefaultMaxAttempts = 20
	// MaxAttemptsLimit limits every request.
	MaxAttemptsLimit = 100
	// defaultMaxRepositoryFailures ends such a request sooner if the repository is at fault.
	defaultMaxRepositoryFailures = 3
	// DefaultMaxAttemptBytes is the default of Config.MaxAttemptBytes. It takes a member a few seconds.
	DefaultMaxAttemptBytes = 256 << 20
)

// Errors for commands that the manager refuses.
var (
	ErrInvalid  = errors.New("invalid argument")
	ErrConflict = errors.New("conflict")
)

// Clock is one reading of the coordinator's clocks. Wall may jump; it labels times, and drives the
// schedule, merges and expiry.
type Clock struct {
	Monotonic time.Duration
	Wall      time.Time
}

// Cluster is the coordinator's view of the cluster at one time. Its first four fields are those of
// barrier.Plan.
type Cluster struct {
	Generation   base.Generation
	ShardCount   int
	Candidates   []base.NodeID
	KnownLeaders []base.NodeID
	// Epochs, unless nil, holds for shard i+1 at index i the first Raft term since its log last went back, or 0.
	Epochs []uint64
	// IsReplacing is set while a restore is replacing the data.
	IsReplacing bool
	// IsRecovering is set until re-formed shards have decided their pending transactions. They do so from
	// evidence, which backups omit, so an earlier cut could split one.
	IsRecovering bool
	// IsNetworkOverloaded is set while transactions are refused because the network is congested.
	IsNetworkOverloaded bool
	// MayHavePartialTransactions is copied to the manifest of each cut.
	MayHavePartialTransactions bool
	// Checksum is the mode of the attempts that start now.
	Checksum barrier.ChecksumMode
	// ListReplicas returns the nodes that store a shard.
	ListReplicas func(base.ShardID) []base.NodeID
}

func (c *Cluster) getEpoch(index int) uint64 {
	if index >= len(c.Epochs) {
		return 0
	}
	return c.Epochs[index]
}

// selectReplica returns the leader of the shard at index, and another replica after each failure.
func (c *Cluster) selectReplica(index, failureCount int) base.NodeID {
	nodes := c.ListReplicas(base.ShardID(index + 1))
	return nodes[(max(slices.Index(nodes, c.KnownLeaders[index]), 0)+failureCount)%len(nodes)]
}

// Config holds what is constant during one coordinator term.
type Config struct {
	Node base.NodeID
	// Term is higher than that of every earlier manager.
	Term uint64
	// Seed determines the jitter of retries.
	Seed uint64
	// Target is that of a catalog that has none yet.
	Target Target
	// NewUploadID and NewSeries return ids that no copy of this cluster uses.
	NewUploadID func(series string, number uint64) string
	NewSeries   func() string
	GetCluster  func() Cluster
	// MaxAttemptBytes is what one member exports in an attempt. Merges upload anything more beforehand,
	// so that no pin lasts long and a failure repeats little.
	MaxAttemptBytes int64
	// MergeInterval is how long the pieces of attempts stay in a chain.
	MergeInterval time.Duration
}

// Manager runs snapshots for one coordinator term. It is not safe for concurrent use.
type Manager struct {
	config  Config
	random  *rand.Rand
	now     Clock
	actions []Action

	// catalog is the working copy, storing is in flight to the system group, and stored is durable.
	// Answers to clients come from stored.
	catalog, storing, stored               Catalog
	version, storingVersion, storedVersion uint64
	// reports and storingReports wait until their attempts' final states are durable: a deposed
	// coordinator may fail an attempt that its successor has already completed.
	reports, storingReports []Action

	// isInCommand postpones advance to the end of RunOnce.
	isInCommand bool
	cluster     Cluster

	run
	retry
	points
	merging
	sequence
	cleanup
}

// NewManager takes over the stored catalog. It finishes a recorded decision and fails any other
// unfinished attempt. Call Tick next.
func NewManager(config Config, stored Catalog, now Clock) *Manager {
	m := &Manager{config: config, random: rand.New(rand.NewPCG(config.Seed, config.Term)), now: now}
	m.catalog, m.stored = stored.Clone(), stored.Clone()
	c := &m.catalog
	if c.Settings.HoldTimeout == 0 {
		c.Settings, m.stored.Settings = NewDefaultSettings(), NewDefaultSettings()
	}
	if c.Series == "" {
		c.Repository, c.Series = config.Target.Repository, config.Target.Series
		m.stored.Repository, m.stored.Series = c.Repository, c.Series
		c.Window.CoveredTime = now.Wall
		m.recordPolicy("")
	}
	m.planTime, m.commitDeadline, m.lastAttemptTime, m.pointAttemptCount = barrier.Never, now.Monotonic+CommitTimeout, now.Monotonic, maxPointAttemptCount
	m.shards = make([]shardState, len(c.Chains))
	for index, chain := range c.Chains {
		if c.DecidedIndexes[index] > chain.MergeIndex {
			m.shards[index].unmerged.pieceCount = 1 // The exact totals only bring a merge forward.
		}
	}
	if c.LastNumber > 0 {
		m.nextStartTime = now.Monotonic + barrier.MinHoldInterval // The predecessor may just have held writes.
		m.pointAttemptCount = 0
		m.scheduleReclaim()
	}
	m.recoverMerges()
	m.recoverAttempt()
	return m
}

// GetDeadline returns the monotonic time at which Tick must next be called.
func (m *Manager) GetDeadline() time.Duration {
	return min(m.getRunDeadline(), m.getSequenceDeadline(), m.planTime, m.getCleanupDeadline(), m.getScheduleDeadline(), m.getRestoreCheckDeadline())
}

// Tick handles the timers that have expired.
func (m *Manager) Tick(now Clock) []Action {
	m.now = now
	if m.step == stepBarrier {
		m.handleBarrierResult(m.coordinator.Tick(now.Monotonic))
	}
	return m.advance()
}

// Receive handles a barrier message for which IsForCoordinator is true.
func (m *Manager) Receive(now Clock, message barrier.Message) []Action {
	if m.step != stepBarrier {
		return nil
	}
	m.now = now
	m.handleBarrierResult(m.coordinator.Receive(now.Monotonic, message))
	return m.advance()
}

// OnStored reports that the last Store is durable.
func (m *Manager) OnStored(now Clock) []Action {
	m.now, m.stored, m.storedVersion = now, m.storing, m.storingVersion
	m.actions, m.storingReports = append(m.actions, m.storingReports...), nil
	return m.advance()
}

// Submit asks for a snapshot whose cut is after this call. Submitting a known id does nothing, so
// clients repeat the call until GetOutcome is final, whichever node is the coordinator.
func (m *Manager) Submit(now Clock, requestID string, maxAttempts int) ([]Action, error) {
	return m.SubmitForUser(now, requestID, maxAttempts, "")
}

// SubmitForUser is Submit, and records who asked.
func (m *Manager) SubmitForUser(now Clock, requestID string, maxAttempts int, user string) ([]Action, error) {
	switch {
	case requestID == "" || len(requestID) > 128:
		return nil, fmt.Errorf("request_id has %d bytes, expected 1 to 128: %w", len(requestID), ErrInvalid)
	case maxAttempts < 0 || maxAttempts > MaxAttemptsLimit:
		return nil, fmt.Errorf("max_attempts is %d, expected 1 to %d: %w", maxAttempts, MaxAttemptsLimit, ErrInvalid)
	case m.catalog.findRequest(requestID) != nil:
		return nil, nil
	case m.catalog.countPendingRequests() >= maxPendingRequestCount:
		return nil, fmt.Errorf("%d snapshot requests are already waiting: %w", maxPendingRequestCount, ErrConflict)
	}
	m.now = now
	m.catalog.Requests = append(m.catalog.Requests, Request{ID: requestID, MaxAttempts: maxAttempts, User: user, State: StateRunning})
	m.markChanged()
	return m.advance(), nil
}

// HasRequest reports whether a request has been submitted.
func (m *Manager) HasRequest(requestID string) bool { return m.catalog.findRequest(requestID) != nil }

// GetOutcome returns the state of a request. A state other than StateRunning is final and durable.
func (m *Manager) GetOutcome(now Clock, requestID string) Outcome {
	request := m.stored.findRequest(requestID)
	if request == nil {
		return NewOutcome(StateRunning, "", nil)
	}
	outcome := NewOutcome(request.State, request.Reason, m.addProgress(now, m.stored.listAttemptsOf(request)))
	if request.State == StateRunning {
		outcome.CatchUp = m.GetCatchUp(now)
	}
	return outcome
}

// ListAttempts returns the recent attempts, oldest first.
func (m *Manager) ListAttempts(now Clock) []Attempt { return m.addProgress(now, m.stored.Attempts) }

// addProgress copies stored attempts, and adds the live figures of the one that is running.
func (m *Manager) addProgress(now Clock, stored []Attempt) []Attempt {
	attempts := slices.Clone(stored)
	if len(attempts) > 0 && m.coordinator != nil {
		if last := &attempts[len(attempts)-1]; last.ID == m.plan.ID && last.State == StateRunning {
			m.describeProgress(now, last)
		}
	}
	return attempts
}

// GetHeader returns the durable header. The caller must not modify its slices.
func (m *Manager) GetHeader() Header { return m.stored.Header }

// GetCatalog returns the durable catalog. The caller must not modify its slices.
func (m *Manager) GetCatalog() Catalog { return m.stored }

// GetVersions returns the number of changes made by this manager, and how many of them are
// durable. A command has taken effect once stored reaches the value that current had after it.
func (m *Manager) GetVersions() (current, stored uint64) { return m.version, m.storedVersion }

func (m *Manager) markChanged() { m.version++ }

// advance starts whatever the state now permits, and returns the pending actions.
func (m *Manager) advance() []Action {
	if m.isInCommand {
		return nil
	}
	m.advanceSchedule()
	m.advancePoints()
	m.advanceReplacedCuts()
	m.advanceSequence()
	m.advanceMerges()
	m.advanceRun()
	m.advanceCleanup()
	if m.version > m.storingVersion && m.storingVersion == m.storedVersion {
		m.catalog.trim()
		m.updateMergeList()
		m.storing, m.storingVersion = m.catalog.Clone(), m.version
		m.storingReports, m.reports = m.reports, nil
		m.actions = append(m.actions, Store{Catalog: m.storing})
	}
	actions := m.actions
	m.actions = nil
	return actions
}
