// Package clients tests unmodified client libraries and tools against real clusters.
package clients

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const initialBalance, roundsPerStep = 1_000_000_000, 4

// roundFunc writes and reads key:ROUND, does the same in a pipeline, and transfers 1 from
// acct:payer to acct:payee with the transaction id pay:ROUND. It checks every reply.
type roundFunc func(ctx context.Context, round int) error

// runScenario runs rounds through snapshots, during which none may fail, and through the kill of
// a leader, after which a failed round is repeated. It returns the final balance of acct:payee and
// the number of rounds.
func runScenario(t *testing.T, connect func(*clustertest.Cluster) roundFunc) (balance, roundCount int64) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 4, ShardCount: 16})
	cluster.Must(cluster.NewClient().Set(t.Context(), "acct:payer", initialBalance, 0).Err())
	runRound := connect(cluster)

	var completedCount, failedCount atomic.Int64
	var isKilled, isStopping atomic.Bool
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	defer func() { cancel(); <-done }()
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			if err := runRound(ctx, int(completedCount.Load())); err == nil {
				if completedCount.Add(1); isStopping.Load() {
					return
				}
			} else if failedCount.Add(1); !isKilled.Load() || strings.Contains(err.Error(), "wrong reply") {
				t.Errorf("round %d: %v", completedCount.Load(), err)
				return
			} else {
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
	leader := cluster.FindLeader("acct:payee")
	isKilled.Store(true)
	killTime := time.Now()
	leader.Kill()
	waitForRounds(5 * roundsPerStep)
	t.Logf("%d rounds completed within %v of the kill; %d failed", 5*roundsPerStep, time.Since(killTime).Round(time.Millisecond), failedCount.Load())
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

// checkClient runs the scenario and checks that each round transferred exactly once.
func checkClient(t *testing.T, connect func(*clustertest.Cluster) roundFunc) {
	if balance, roundCount := runScenario(t, connect); balance != roundCount {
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
	for _, path := range append(paths, "python/example.py", "node/example.js") {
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
	if len(examples) != 4 {
		t.Errorf("docs/clients.md has %d examples, expected 4", len(examples))
	}
	for _, example := range examples {
		if !strings.Contains(sources.String(), example[1]) {
			t.Errorf("this example of docs/clients.md is in no file of test/clients:\n%s", example[1])
		}
	}
}
