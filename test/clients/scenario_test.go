// Package clients tests unmodified client libraries and tools against real clusters.
package clients

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const initialBalance, roundsPerStep = 1_000_000_000, 4

var maxRecoveryTime = flag.Duration("max-recovery-time", 0, "fail if a client takes longer to complete a round after a leader has stopped; needs idle cores")

// roundFunc writes and reads key:ROUND, does the same in a pipeline, and transfers 1 from
// acct:payer to acct:payee with the transaction id pay:ROUND. It checks every reply.
type roundFunc func(ctx context.Context, round int) error

// faultFunc stops a leader, and returns when it did so. No round runs while betweenRounds is locked.
type faultFunc func(cluster *clustertest.Cluster, betweenRounds sync.Locker, getNextRound func() int64) time.Time

func killLeader(cluster *clustertest.Cluster, _ sync.Locker, _ func() int64) time.Time {
	cluster.FindLeader("acct:payee").Kill()
	return time.Now()
}

// freezeLeader freezes the node that receives the next transfer, for the rest of the test.
func freezeLeader(cluster *clustertest.Cluster, betweenRounds sync.Locker, getNextRound func() int64) time.Time {
	betweenRounds.Lock()
	defer betweenRounds.Unlock()
	cluster.FindLeader(fmt.Sprint("pay:", getNextRound())).Pause()
	return time.Now()
}

// restartLeaderIntoLoading makes the node that receives the next transfer answer LOADING for the rest of the test.
// Its start blocks in the opening of a FIFO, as it would on a hanging disk.
func restartLeaderIntoLoading(cluster *clustertest.Cluster, betweenRounds sync.Locker, getNextRound func() int64) time.Time {
	betweenRounds.Lock()
	defer betweenRounds.Unlock()
	leader := cluster.FindLeader(fmt.Sprint("pay:", getNextRound()))
	leader.Kill()
	path := filepath.Join(leader.DataDirectory, "current", "engine", "synced-manifest-length")
	cluster.Must(errors.Join(os.Remove(path), syscall.Mkfifo(path, 0o600), leader.Start()))
	client := redis.NewClient(&redis.Options{Addr: leader.ClientAddress, MaxRetries: -1})
	defer func() { _ = client.Close() }()
	for startTime := time.Now(); !redis.IsLoadingError(client.Get(context.Background(), "key").Err()); time.Sleep(10 * time.Millisecond) {
		if time.Since(startTime) > clustertest.Timeout {
			cluster.Must(errors.New("the restarted node does not answer LOADING"))
		}
	}
	return time.Now()
}

// runScenario runs rounds through snapshots, during which none may fail, and through stopLeader,
// after which a failed round is repeated. It returns the final balance of acct:payee and the number
// of rounds.
func runScenario(t *testing.T, stopLeader faultFunc, connect func(*clustertest.Cluster) roundFunc) (balance, roundCount int64) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 16})
	cluster.Must(cluster.NewClient().Set(t.Context(), "acct:payer", initialBalance, 0).Err())
	runRound := connect(cluster)

	var completedCount, failedCount atomic.Int64
	var isLeaderStopped, isStopping atomic.Bool
	var betweenRounds sync.Mutex
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			betweenRounds.Lock()
			err := runRound(ctx, int(completedCount.Load()))
			if err == nil {
				completedCount.Add(1)
			}
			betweenRounds.Unlock()
			switch {
			case err == nil && isStopping.Load():
				return
			case err == nil:
			case !isLeaderStopped.Load() || strings.Contains(err.Error(), "wrong reply"):
				t.Errorf("round %d: %v", completedCount.Load(), err)
				return
			default:
				failedCount.Add(1)
				t.Logf("round %d is repeated: %.200v", completedCount.Load(), err)
				time.Sleep(50 * time.Millisecond)
			}
		}
	}()
	waitForRounds := func(count int64) {
		target := completedCount.Load() + count
		clustertest.WaitUntil(t, func() error {
			if completedCount.Load() < target && !t.Failed() {
				return fmt.Errorf("%d rounds completed, expected %d", completedCount.Load(), target)
			}
			return nil
		})
		if t.Failed() {
			t.FailNow()
		}
	}
	for range 3 {
		waitForRounds(roundsPerStep)
		cluster.MustCreateSnapshot()
	}
	waitForRounds(roundsPerStep)
	isLeaderStopped.Store(true)
	stopTime := stopLeader(cluster, &betweenRounds, completedCount.Load)
	waitForRounds(1)
	recoveryTime := time.Since(stopTime)
	waitForRounds(5 * roundsPerStep)
	t.Logf("after the fault, one round took %v and %d more %v; %d failed", recoveryTime.Round(time.Millisecond),
		5*roundsPerStep, (time.Since(stopTime) - recoveryTime).Round(time.Millisecond), failedCount.Load())
	if *maxRecoveryTime > 0 && recoveryTime > *maxRecoveryTime {
		t.Errorf("recovery time = %v, expected at most %v", recoveryTime, *maxRecoveryTime)
	}
	isStopping.Store(true)
	select {
	case <-done:
	case <-time.After(clustertest.Timeout):
		t.Fatal("the last round did not complete")
	}

	client := cluster.NewClient(func(options *redis.ClusterOptions) { options.ClusterStateReloadInterval = time.Second })
	var payerBalance int64
	clustertest.WaitUntil(t, func() (err error) {
		if payerBalance, err = client.Get(ctx, "acct:payer").Int64(); err == nil {
			balance, err = client.Get(ctx, "acct:payee").Int64()
		}
		return err
	})
	if payerBalance+balance != initialBalance {
		t.Fatalf("balances = %d and %d, expected a total of %d", payerBalance, balance, initialBalance)
	}
	return balance, completedCount.Load()
}

// checkClient runs the scenario with each fault.
func checkClient(t *testing.T, connect func(*clustertest.Cluster) roundFunc) {
	t.Parallel()
	t.Run("kill", func(t *testing.T) { checkScenario(t, killLeader, connect) })
	t.Run("freeze", func(t *testing.T) { checkScenario(t, freezeLeader, connect) })
	t.Run("loading", func(t *testing.T) { checkScenario(t, restartLeaderIntoLoading, connect) })
}

// checkScenario checks that each round transferred exactly once.
func checkScenario(t *testing.T, stopLeader faultFunc, connect func(*clustertest.Cluster) roundFunc) {
	if balance, roundCount := runScenario(t, stopLeader, connect); balance != roundCount {
		t.Fatalf("balance of acct:payee = %d, expected one transfer in each of %d rounds", balance, roundCount)
	}
}

func compareReply(actual string, err error, expected string) error {
	if err == nil && actual != expected {
		return fmt.Errorf("wrong reply %q, expected %q", actual, expected)
	}
	return err
}

func TestDocumentedExamplesAreTheTestedOnes(t *testing.T) {
	var sources strings.Builder
	paths, _ := filepath.Glob("*_test.go")
	for _, path := range append(paths, "python/example.py", "node/retry.js", "node/ioredis.js", "node/node_redis.js", "node/glide.js", "node/replaceable_client.js") {
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		sources.Write(source)
	}
	page, err := fs.ReadFile(os.DirFS(clustertest.FindModuleRoot(t)), "docs/clients.md")
	if err != nil {
		t.Fatal(err)
	}
	examples := regexp.MustCompile("(?s)```(?:go|python|js)\n(.*?)```").FindAllStringSubmatch(string(page), -1)
	if len(examples) != 8 {
		t.Errorf("docs/clients.md has %d examples, expected 8", len(examples))
	}
	for _, example := range examples {
		if !strings.Contains(sources.String(), example[1]) {
			t.Errorf("this example of docs/clients.md is in no file of test/clients:\n%s", example[1])
		}
	}
}
