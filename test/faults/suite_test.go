// Package faults_test runs stock clients and snapshots against real server processes while
// injecting faults, records every request and reply, and checks the record against P1 to P9.
//
// A run consists of rounds. Each round injects every fault once, in random order, and ends with
// the checks and a restore. Flags make it longer; see test/README.md.
package faults_test

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

var (
	minDuration      = flag.Duration("duration", 0, "start rounds until this much time has passed")
	minSnapshotCount = flag.Int("snapshots", 0, "start rounds until this many snapshots are COMPLETE and checked")
	seed             = flag.Uint64("seed", 1, "seed of the fault schedule; 0 selects a random one")
	faultPattern     = flag.String("faults", "", "inject only the faults whose names match this regular expression")
	isSecured        = flag.Bool("secure", false, "turn on TLS, authentication, and snapshot signing and encryption")
	nodeCount        = flag.Int("nodes", 5, "number of servers")
	shardCount       = flag.Int("shards", 12, "number of shards")
	operationDelay   = flag.Duration("operation-delay", 20*time.Millisecond, "mean pause of each client between two operations")
)

// suite is the state that outlives a round.
type suite struct {
	t       *testing.T
	cluster *clustertest.Cluster
	random  *rand.Rand // for the fault schedule, in the test's goroutine
	start   time.Time
	// setupClient resends commands, so it only reads and deletes.
	setupClient *redis.ClusterClient

	// majorityLossCount is odd while a fault may leave a group without a majority.
	majorityLossCount atomic.Int64
	// failedIDs holds the attempts that were reported FAILED, and checkedIDs those that were checked.
	failedIDs, checkedIDs map[string]bool
	totals                totals
}

type totals struct {
	faultCount, operationCount, ambiguousCount, transferCount, resendCount int
	snapshotCount, attemptCount, failedRequestCount, restoreCount          int
}

// round is one period of load and faults. Its keys are distinct from those of other rounds.
type round struct {
	*suite
	name   string
	ledger *workload.Ledger
	log    *history.Log
	// initialState is the contents of the cluster when the round began. No client changes those keys.
	initialState map[string]string
	startTime    time.Duration
	// lastRequestTime is when the latest snapshot was requested.
	lastRequestTime atomic.Int64

	mutex      sync.Mutex
	registers  []history.RegisterOperation
	reads      []history.Read
	snapshots  []snapshotRecord
	errorCount map[string]int
}

func init() { redis.SetLogger(silentLogger{}) }

// startSuite starts a cluster for t, which then runs in parallel with the other test.
func startSuite(t *testing.T) *suite {
	if *seed == 0 {
		*seed = rand.Uint64()
	}
	t.Logf("seed %d", *seed)
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: *nodeCount, ShardCount: *shardCount, IsSecured: *isSecured, Environment: clustertest.WithRelief}, "faults")
	return &suite{
		t: t, cluster: cluster, random: rand.New(rand.NewPCG(*seed, 0)), start: time.Now(), setupClient: cluster.NewClient(),
		failedIDs: make(map[string]bool), checkedIDs: make(map[string]bool),
	}
}

func TestPromisesHoldUnderFaults(t *testing.T) {
	s := startSuite(t)
	for number := 1; !t.Failed(); number++ {
		s.runRound(number)
		s.logf("totals after round %d: %+v", number, s.totals)
		if s.getTime() >= *minDuration && s.totals.snapshotCount >= *minSnapshotCount {
			break
		}
	}
}

func (s *suite) runRound(number int) {
	name := fmt.Sprintf("round%d", number)
	r := &round{
		suite: s, name: name, log: new(history.Log), initialState: s.readCluster(), startTime: s.getTime(), errorCount: make(map[string]int),
		// Low balances make the guards fail often.
		ledger: &workload.Ledger{Ledger: history.Ledger{AccountCount: 24, OpeningBalance: 300}, Name: name, Seed: s.random.Uint64(), MerchantFraction: 0.5},
	}
	r.runLoad(r.injectFaults)
	s.logf("%s: errors by code: %v", name, r.errorCount)
	finalState := s.readCluster()
	r.checkRound(finalState)
	if !s.t.Failed() {
		clustertest.WaitUntil(s.t, func() error { return s.cluster.CheckReferences(s.t.Context()) })
		r.restoreAndCheck(finalState)
		r.deleteOlderData()
	}
}

// runLoad runs all clients during run, and returns when each has its last outcome.
func (r *round) runLoad(run func()) {
	r.openAccounts()
	ctx, stop := context.WithCancel(r.t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	r.startClients(ctx, &clients)
	clients.Go(func() { r.takeSnapshots(ctx) })
	run()
}

func (r *round) injectFaults() {
	pattern := regexp.MustCompile(*faultPattern)
	for _, index := range r.random.Perm(len(faults)) {
		if pattern.MatchString(faults[index].name) && !r.t.Failed() {
			r.logf("fault: %s", faults[index].name)
			faults[index].inject(r.suite)
			r.waitForRecovery()
			r.totals.faultCount++
			r.sleepUpTo(500 * time.Millisecond)
		}
	}
}

// waitForRecovery fails the test if a server ends by itself, or the cluster does not heal unaided.
func (s *suite) waitForRecovery() {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.t.Context(), clustertest.Timeout)
	defer cancel()
	for _, node := range s.cluster.Nodes() {
		if node.HasCrashed() {
			s.t.Fatalf("server %s crashed", node.ClientAddress)
		}
	}
	if err := s.cluster.WaitUntilHealthy(ctx); err != nil {
		s.t.Fatalf("the cluster did not recover: %v", err)
	}
}

func (s *suite) getTime() time.Duration { return time.Since(s.start) }

// logf prints the wall-clock time, as the servers' logs do, and the time in the history.
func (s *suite) logf(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%s (%.3fs) %s", time.Now().Format("15:04:05.000"), s.getTime().Seconds(), fmt.Sprintf(format, arguments...))
}

func (s *suite) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(s.random.Int64N(int64(limit))))
}

// saveEvidence writes lines into the cluster's directory, which KEEP_TEST_CLUSTERS=1 preserves.
func (s *suite) saveEvidence(name string, lines []string) {
	path := filepath.Join(s.cluster.Directory, name)
	s.cluster.Must(os.WriteFile(path, []byte(strings.Join(lines, "\n")+"\n"), 0o600))
	s.t.Logf("wrote %s", path)
}

// silentLogger drops go-redis's messages about the connections that the faults break.
type silentLogger struct{}

func (silentLogger) Printf(context.Context, string, ...any) {}
