package catalog

import (
	"errors"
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
	// MaxWallLead is how far Wall is ahead of the time that a majority of the clocks is proven to have reached.
	MaxWallLead time.Duration
}

// Cluster is the coordinator's view of the cluster at one time. Its first four fields are those of
// barrier.Plan.
type Cluster struct {
	Version      base.ClusterVersion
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
	// MayLackStatements is set until a re-formed system group has read the repository, and called AdoptStatements if it can.
	MayLackStatements bool
	// MayHavePartialTransactions and Timeline are copied to the manifest of each cut.
	MayHavePartialTransactions bool
	Timeline                   string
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
	// Target is that of a catalog that has none yet. Without a repository, it replaces that of another cluster.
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

// Manager runs snapshots for one coordinator term. It takes events and commands, and passes them to its parts. It is
// not safe for concurrent use.
type Manager struct {
	*termState
	sequence *publisher
	attempts *attemptRunner
	chains   *chainSet
	cleanup  *deleter
	// isInCommand postpones advance to the end of RunOnce.
	isInCommand bool
	// isObserving is that of the last Ownership.
	isObserving bool
}

func connectParts(state *termState) *Manager {
	now := state.now.Monotonic
	chains, cleanup := &chainSet{termState: state, planTime: barrier.Never, staged: newStagedUploads()}, &deleter{termState: state}
	attempts := &attemptRunner{
		termState: state, requests: requestQueue{state}, restores: restoreWatcher{termState: state}, chains: chains,
		retries: retryPolicy{termState: state, random: rand.New(rand.NewPCG(state.config.Seed, state.config.Term))},
		points:  pointSchedule{termState: state, lastAttemptTime: now, pointAttemptCount: maxPointAttemptCount},
	}
	sequence := &publisher{termState: state, statementState: statementState{commitDeadline: now + CommitTimeout}, attempts: attempts, chains: chains, cleanup: cleanup}
	attempts.dropStaging = func() { sequence.staging = nil }
	return &Manager{termState: state, sequence: sequence, attempts: attempts, chains: chains, cleanup: cleanup}
}

// NewManager takes over the stored catalog. It finishes a recorded decision and fails any other
// unfinished attempt. Call Tick next.
func NewManager(config Config, stored Catalog, now Clock) *Manager {
	m := connectParts(&termState{config: config, now: now, requestTime: barrier.Never})
	if config.Target.Repository == "" && stored.Series != config.Target.Series {
		// `node fork` has made this another cluster, which keeps only the settings.
		stored = Catalog{Header: Header{Settings: stored.Settings, LossCount: stored.LossCount}}
	}
	if !stored.KeepsPartialFlags || !stored.KeepsPointFlags {
		stored.KeepsPartialFlags, stored.KeepsPointFlags = true, true
		stored.MayLackPartialFlags = len(stored.Snapshots) > 0 || stored.Decision != nil
	}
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
	if c.LastNumber > 0 {
		m.attempts.retries.waitForHoldInterval(now.Monotonic) // The predecessor may just have held writes.
		m.attempts.points.pointAttemptCount = 0
		m.cleanup.scheduleReclaim()
	}
	m.updateRequestTime()
	m.chains.recoverMerges()
	m.attempts.recoverAttempt()
	return m
}

// GetDeadline returns the monotonic time at which Tick must next be called.
func (m *Manager) GetDeadline() time.Duration {
	deadline := min(m.attempts.requests.getScheduleDeadline(), m.attempts.restores.getRestoreCheckDeadline())
	switch {
	case !m.isSuspended():
		return min(deadline, m.attempts.getRunDeadline(), m.sequence.getSequenceDeadline(), m.chains.planTime, m.cleanup.getCleanupDeadline())
	case m.attempts.step == stepBarrier:
		return min(deadline, m.attempts.coordinator.GetDeadline())
	}
	return deadline
}

// Tick handles the timers that have expired.
func (m *Manager) Tick(now Clock) []Action {
	m.now = now
	if m.attempts.step == stepBarrier {
		m.attempts.handleBarrierResult(m.attempts.coordinator.Tick(now.Monotonic))
	}
	return m.advance()
}

// Receive handles a barrier message for which IsForCoordinator is true.
func (m *Manager) Receive(now Clock, message barrier.Message) []Action {
	if m.attempts.step != stepBarrier {
		return nil
	}
	m.now = now
	m.attempts.handleBarrierResult(m.attempts.coordinator.Receive(now.Monotonic, message))
	return m.advance()
}

// OnStored reports that the last Store is durable.
func (m *Manager) OnStored(now Clock) []Action {
	m.now, m.stored, m.storedVersion = now, m.storing, m.storingVersion
	m.actions, m.storingReports = append(m.actions, m.storingReports...), nil
	return m.advance()
}

// ListAttempts returns the recent attempts, oldest first.
func (m *Manager) ListAttempts(now Clock) []Attempt { return m.addProgress(now, m.stored.Attempts) }

// addProgress copies stored attempts, and adds the live figures of the one that is running.
func (m *Manager) addProgress(now Clock, stored []Attempt) []Attempt {
	attempts := slices.Clone(stored)
	if len(attempts) > 0 && m.attempts.coordinator != nil {
		if last := &attempts[len(attempts)-1]; last.ID == m.attempts.plan.ID && last.State == StateRunning {
			m.attempts.describeProgress(now, last)
		}
	}
	return attempts
}

// IsAttemptRunning reports whether an attempt has started and not ended.
func (m *Manager) IsAttemptRunning() bool { return m.attempts.step != stepIdle }

// GetHeader returns the durable header. The caller must not modify its slices.
func (m *Manager) GetHeader() Header { return m.stored.Header }

// GetCatalog returns the durable catalog. The caller must not modify its slices.
func (m *Manager) GetCatalog() Catalog { return m.stored }

// GetVersions returns the number of changes made by this manager, and how many of them are
// durable. A command has taken effect once stored reaches the value that current had after it.
func (m *Manager) GetVersions() (current, stored uint64) { return m.version, m.storedVersion }

// advance starts whatever the state now permits, and returns the pending actions.
func (m *Manager) advance() []Action {
	if m.isInCommand {
		return nil
	}
	m.attempts.requests.advanceSchedule()
	m.attempts.points.advancePoints()
	m.attempts.restores.advanceReplacedCuts()
	if !m.isSuspended() {
		m.advanceRepositoryWork()
	}
	m.chains.updateMergeList()
	return m.takeActions()
}

func (m *Manager) advanceRepositoryWork() {
	m.sequence.advanceSequence()
	if m.now.Monotonic >= m.chains.planTime {
		m.attempts.refreshCluster()
	}
	m.chains.advanceMerges()
	m.attempts.advanceRun()
	m.cleanup.advanceCleanup()
}
