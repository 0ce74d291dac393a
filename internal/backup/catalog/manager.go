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
	// DefaultMaxAttempts limits a request that sets no limit.
	DefaultMaxAttempts = 20
	// MaxAttemptsLimit is the highest limit that a request can set.
	MaxAttemptsLimit = 100
	// defaultMaxRepositoryFailures ends such a request sooner if the repository is at fault.
	defaultMaxRepositoryFailures = 3
	// DefaultMinReusedBytes is the default of Config.MinReusedBytes.
	DefaultMinReusedBytes = 64 << 20
)

// Errors for commands that the manager refuses.
var (
	ErrInvalid  = errors.New("invalid argument")
	ErrConflict = errors.New("conflict")
)

// Clock is one reading of the coordinator's clocks. Wall may jump; it labels times and drives the
// schedule, and nothing else depends on it.
type Clock struct {
	Monotonic time.Duration
	Wall      time.Time
}

// Cluster is the coordinator's view of the cluster at the start of an attempt. Its fields are
// those of barrier.Plan.
type Cluster struct {
	Generation   base.Generation
	ShardCount   int
	Candidates   []base.NodeID
	KnownLeaders []base.NodeID
}

// Config holds what is constant during one coordinator term.
type Config struct {
	Node base.NodeID
	// Term is higher than that of every earlier manager.
	Term uint64
	// Seed determines the jitter of retries.
	Seed uint64
	// FormatID returns the snapshot id of an attempt number.
	FormatID   func(number uint64) string
	GetCluster func() Cluster
	// MinReusedBytes is the export progress from which a retry builds on a failed attempt's pieces.
	// Below it, repeating the export is cheap and the attempt's objects are reclaimed at once.
	MinReusedBytes int64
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

	run
	retry
	cleanup
}

// NewManager takes over the stored catalog. It finishes a recorded decision and fails any other
// unfinished attempt. Call Tick next.
func NewManager(config Config, stored Catalog, now Clock) *Manager {
	m := &Manager{config: config, random: rand.New(rand.NewPCG(config.Seed, config.Term)), now: now}
	m.catalog, m.stored = stored.Clone(), stored.Clone()
	if m.catalog.Settings.HoldTimeout == 0 {
		m.catalog.Settings, m.stored.Settings = NewDefaultSettings(), NewDefaultSettings()
		m.markChanged()
	}
	for _, id := range m.catalog.Garbage {
		m.scheduleReclaim(id)
	}
	if m.catalog.LastNumber > 0 {
		m.nextStartTime = now.Monotonic + barrier.MinHoldInterval // The predecessor may just have held writes.
		m.restartResweeps()
	}
	m.recoverAttempt()
	return m
}

// GetDeadline returns the monotonic time at which Tick must next be called.
func (m *Manager) GetDeadline() time.Duration {
	return min(m.getRunDeadline(), m.getCleanupDeadline(), m.getScheduleDeadline())
}

// Tick handles the timers that have expired.
func (m *Manager) Tick(now Clock) []Action {
	m.now = now
	m.tickRun()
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
	m.catalog.Requests = append(m.catalog.Requests, Request{ID: requestID, MaxAttempts: maxAttempts, State: StateRunning})
	return m.advance(), nil
}

// GetOutcome returns the state of a request. A state other than StateRunning is final and durable.
func (m *Manager) GetOutcome(now Clock, requestID string) Outcome {
	request := m.stored.findRequest(requestID)
	if request == nil {
		return NewOutcome(StateRunning, "", nil)
	}
	return NewOutcome(request.State, request.Reason, m.addProgress(now, m.stored.listAttemptsOf(request)))
}

// ListAttempts returns the recent attempts, oldest first.
func (m *Manager) ListAttempts(now Clock) []Attempt { return m.addProgress(now, m.stored.Attempts) }

// addProgress copies stored attempts, and adds the live figures of the one that is running.
func (m *Manager) addProgress(now Clock, stored []Attempt) []Attempt {
	attempts := slices.Clone(stored)
	if len(attempts) > 0 && m.coordinator != nil {
		if last := &attempts[len(attempts)-1]; last.Number == m.catalog.LastNumber && last.State == StateRunning {
			m.describeProgress(now, last)
		}
	}
	return attempts
}

// GetHeader returns the durable header. The caller must not modify its slices.
func (m *Manager) GetHeader() Header { return m.stored.Header }

// GetVersions returns the number of changes made by this manager, and how many of them are
// durable. A command has taken effect once stored reaches the value that current had after it.
func (m *Manager) GetVersions() (current, stored uint64) { return m.version, m.storedVersion }

// UpdateSettings applies change, which must replace the settings' slices and not modify them.
func (m *Manager) UpdateSettings(now Clock, change func(*Settings)) ([]Action, error) {
	previous, settings := m.catalog.Settings, m.catalog.Settings
	change(&settings)
	if err := settings.validateChange(&previous); err != nil {
		return nil, fmt.Errorf("%w: %w", err, ErrInvalid)
	}
	m.now, m.catalog.Settings = now, settings
	m.markChanged()
	if settings.Interval != previous.Interval {
		m.catalog.Schedule.NextTime, m.catalog.Schedule.IsMissed = time.Time{}, false
	}
	if !slices.Equal(settings.Recipients, previous.Recipients) {
		m.cancelAttempt("the encryption keys were changed during the attempt")
	}
	return m.advance(), nil
}

// RecordScrub stores the progress of the scrub.
func (m *Manager) RecordScrub(now Clock, state ScrubState) []Action {
	m.now, m.catalog.Scrub = now, state
	m.markChanged()
	return m.advance()
}

func (m *Manager) markChanged() { m.version++ }

// advance starts whatever the state now permits, and returns the pending actions.
func (m *Manager) advance() []Action {
	m.advanceSchedule()
	m.advanceRun()
	m.advanceCleanup()
	if m.version > m.storingVersion && m.storingVersion == m.storedVersion {
		m.catalog.trim()
		m.storing, m.storingVersion = m.catalog.Clone(), m.version
		m.storingReports, m.reports = m.reports, nil
		m.actions = append(m.actions, Store{Catalog: m.storing})
	}
	actions := m.actions
	m.actions = nil
	return actions
}
