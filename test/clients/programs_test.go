//go:build external

package clients

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func checkDriver(t *testing.T, program string, arguments ...string) {
	checkClient(t, func(cluster *clustertest.Cluster) roundFunc { return startDriver(t, cluster, program, arguments...) })
}

// startDriver starts a program that reads round numbers and answers each with "ok" or an error.
func startDriver(t *testing.T, cluster *clustertest.Cluster, program string, arguments ...string) roundFunc {
	command := exec.Command(program, append(arguments, cluster.ListClientAddresses()...)...)
	command.Stderr = os.Stderr
	input, err := command.StdinPipe()
	cluster.Must(err)
	output, err := command.StdoutPipe()
	cluster.Must(err)
	cluster.Must(devcluster.StartProcess(command))
	kill := func() { _ = command.Process.Kill() }
	t.Cleanup(func() { kill(); _ = command.Wait() })
	lines := bufio.NewScanner(output)
	return func(ctx context.Context, round int) error {
		defer context.AfterFunc(ctx, kill)()
		if _, err := fmt.Fprintln(input, round); err != nil || !lines.Scan() {
			return fmt.Errorf("%s exited; see its stderr", program)
		}
		if lines.Text() != "ok" {
			return errors.New(lines.Text())
		}
		return nil
	}
}

func TestRedisPy(t *testing.T) {
	checkDriver(t, findPython(), "-B", "python/rounds.py")
}

func findPython() string { return cmp.Or(os.Getenv("STILLPOINT_TEST_PYTHON"), "python3") }

func checkNodeDriver(t *testing.T, example string) {
	if _, err := os.Stat("node/node_modules/@valkey/valkey-glide"); err != nil {
		t.Fatalf("run npm ci --prefix test/clients/node: %v", err)
	}
	checkDriver(t, "node", "node/rounds.js", example)
}

func TestIORedis(t *testing.T)     { checkNodeDriver(t, "ioredis") }
func TestNodeRedis(t *testing.T)   { checkNodeDriver(t, "node_redis") }
func TestValkeyGlide(t *testing.T) { checkNodeDriver(t, "glide") }

// node-redis connects to a node only for its first command, so no broken connection makes it reload the slot map.
func TestIdleNodeRedisLeavesANodeThatStaysInItsStart(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	clustertest.WaitUntil(t, func() error { return cluster.NewClient().Set(t.Context(), "acct:payer", initialBalance, 0).Err() })
	cluster.Must(cluster.WaitForStatus(clustertest.NewContext(t), func(status devcluster.Status) bool { return status.MisplacedLeaderCount == 0 }))
	runRound := startDriver(t, cluster, "node", "node/rounds.js", "node_redis")
	cluster.Must(runRound(t.Context(), -1))
	restartLeaderIntoLoading(cluster, &sync.Mutex{}, func() int64 { return 0 })
	clustertest.WaitUntil(t, func() error { return runRound(t.Context(), 0) })
}

func TestIORedisRoutesTransactionsDirectly(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	runRound, round := startDriver(t, cluster, "node", "node/rounds.js", "ioredis"), 0
	clustertest.WaitUntil(t, func() error { return cluster.NewClient().Set(t.Context(), "acct:payer", initialBalance, 0).Err() })
	countRedirects := func() (count float64) {
		for _, node := range cluster.Nodes() {
			count += cluster.MustReadMetric(node, `stillpoint_client_errors_total{code="MOVED"}`)
		}
		return count
	}
	// A change of leader also causes redirects, so one series without any is enough.
	clustertest.WaitUntil(t, func() error {
		initialCount := countRedirects()
		for range 20 {
			round++
			cluster.Must(runRound(t.Context(), round))
		}
		if count := countRedirects() - initialCount; count > 0 {
			return fmt.Errorf("20 rounds caused %v redirects", count)
		}
		return nil
	})
}

// runTool runs valkey-cli or valkey-benchmark against address.
func runTool(ctx context.Context, program, address, input string, arguments ...string) (string, error) {
	host, port, _ := net.SplitHostPort(address)
	command := exec.CommandContext(ctx, program, append([]string{"-h", host, "-p", port}, arguments...)...)
	command.Stdin = strings.NewReader(input)
	output, err := command.CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, output)
	}
	return string(output), nil
}

func findRunningAddress(cluster *clustertest.Cluster) (address string) {
	for _, node := range cluster.Nodes() {
		if node.IsRunning() {
			address = node.ClientAddress
		}
	}
	return address
}

func TestValkeyCLI(t *testing.T) {
	checkScenario(t, killLeader, func(cluster *clustertest.Cluster) roundFunc {
		return func(ctx context.Context, round int) error {
			address, key, value := findRunningAddress(cluster), fmt.Sprint("key:", round), fmt.Sprint(round)
			for _, step := range [][2]string{
				{"TXN pay:" + value + " IFGE acct:payer 1 INCRBY acct:payer -1 INCRBY acct:payee 1", "OK\n"},
				{"SET " + key + " " + value, "OK\n"},
				{"GET " + key, value + "\n"},
			} {
				output, err := runTool(ctx, "valkey-cli", address, "", append([]string{"-c", "-e"}, strings.Fields(step[0])...)...)
				if err := compareReply(output, err, step[1]); err != nil {
					return err
				}
			}
			// --pipe does not follow redirects, so it is sent to the leader of key.
			output, err := runTool(ctx, "valkey-cli", address, "", "EXISTS", key)
			if err != nil {
				return err
			}
			if words := strings.Fields(output); words[0] == "MOVED" {
				address = words[2]
			}
			pipeline := resp.AppendCommand(resp.AppendCommand(nil, "APPEND", key, "x"), "GET", key)
			if output, err = runTool(ctx, "valkey-cli", address, string(pipeline), "--pipe"); err == nil && !strings.Contains(output, "errors: 0, replies: 2") {
				return fmt.Errorf("wrong reply %q, expected 2 replies without errors", output)
			}
			return err
		}
	})
}

func TestValkeyBenchmark(t *testing.T) {
	// A round takes seconds, because the tool checks for its end only four times a second.
	balance, roundCount := runScenario(t, killLeader, func(cluster *clustertest.Cluster) roundFunc {
		return func(ctx context.Context, round int) error {
			// If a server dies during a run, the tool waits for its replies forever.
			ctx, cancel := context.WithTimeout(ctx, 15*time.Second)
			defer cancel()
			for _, workload := range []string{
				"-n 400 -P 8 -r 1000 -t set,get,incr,mset",
				fmt.Sprintf("-n 20 TXN pay:%d:{tag} IFGE acct:payer 1 INCRBY acct:payer -1 INCRBY acct:payee 1", round),
			} {
				output, err := runTool(ctx, "valkey-benchmark", findRunningAddress(cluster), "", strings.Fields("--cluster -q -c 4 "+workload)...)
				if err != nil {
					return err
				}
				// In cluster mode, the tool reports some error replies without failing.
				if strings.Contains(output, "Error") || !strings.Contains(output, "requests per second") {
					return fmt.Errorf("valkey-benchmark: %s", output)
				}
			}
			return nil
		}
	})
	// The tool replaces {tag} with random tags, so a round has several transaction ids.
	if balance < roundCount {
		t.Fatalf("balance of acct:payee = %d, expected at least one transfer in each of %d rounds", balance, roundCount)
	}
}
