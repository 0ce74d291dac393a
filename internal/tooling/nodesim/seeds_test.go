//go:build nodesim

package nodesim

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

var seedCount = flag.Uint64("seeds", 0, "the number of seeds that TestRandomActions runs, from -seed on")

// scenarios is the short run, of one round each. Runs do not replay exactly, so add only one that has passed with -count=80.
var scenarios = []struct {
	name, actions string
	seed          uint64
}{
	{"crashes", "kill,restart,power-loss,power-loss-all,power-loss-at-upload,snapshot,move-shard,large-values,snapshot-without-node", 1},
	{"partitions", "partition,dead-link,slow-network,reset-connections,snapshot,drain,replace-node,pause-writes,session,straggler", 2},
	{"late-leaders", "late-leader,snapshot", 5},
	{"repository", "fail-repository,slow-repository,kill,snapshot,cancel-snapshot,delete-snapshot,prune,scrub,settings,damage-pack", 3},
	{"disks", "stall-disk,fill-disk,copy-files,snapshot,roll-back-disk", 4},
	{"restore", "kill,partition,snapshot,upgrade,move-shard,restore", 74},
	{"recovery", "snapshot,recover", 30},
	{"clone", "kill,snapshot,clone", 7},
	{"fork", "kill,snapshot,fork", 8},
}

func TestScenarios(t *testing.T) {
	for _, scenario := range scenarios {
		t.Run(scenario.name, func(t *testing.T) { runSeed(t, scenario.seed, 1, scenario.actions) })
	}
}

func TestRandomActions(t *testing.T) {
	for offset := range *seedCount {
		t.Run(fmt.Sprint(*seed+offset), func(t *testing.T) { runSeed(t, *seed+offset, *roundCount, *actionNames) })
	}
}

func runSeed(t *testing.T, seed uint64, roundCount int, actions string) {
	runProcess(t, "TestSeed", seed, roundCount, actions)
}

// runProcess runs the test testName in a process of its own, and keeps the trace if it fails.
func runProcess(t *testing.T, testName string, seed uint64, roundCount int, actions string) {
	t.Parallel()
	if hasFailed.Load() && flag.Lookup("test.failfast").Value.String() == "true" {
		t.Skip("another seed has failed")
	}
	trace, err := os.CreateTemp("", fmt.Sprintf("stillpoint-trace-%d-*.log", seed))
	if err != nil {
		t.Fatal(err)
	}
	defer trace.Close()
	arguments := []string{fmt.Sprint("-seed=", seed), fmt.Sprint("-rounds=", roundCount), "-actions=" + actions}
	command := exec.CommandContext(t.Context(), os.Args[0], append(arguments,
		"-in-process", "-test.run=^"+strings.ReplaceAll(testName, "/", "$/^")+"$", fmt.Sprintf("-test.timeout=%dm", 3+roundCount), "-test.gocoverdir="+flag.Lookup("test.gocoverdir").Value.String())...)
	// The simulated clock advances only when all goroutines wait, so further processors gain nothing.
	command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=1"), trace
	output, err := command.Output()
	if err == nil {
		_ = os.Remove(trace.Name())
		return
	}
	hasFailed.Store(true)
	text, _ := os.ReadFile(trace.Name()) // The test fails anyway.
	lines := slices.DeleteFunc(strings.Split(string(text), "\n"), func(line string) bool { return strings.Contains(line, "level=DEBUG") })
	t.Errorf("%v: %v\n%s\nThe trace is %s, and its events end with:\n%s", arguments, err, output, trace.Name(), strings.Join(lines[max(0, len(lines)-40):], "\n"))
}

// hasFailed implements -failfast, which does not stop parallel tests that are already queued.
var hasFailed atomic.Bool
