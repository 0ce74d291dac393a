//go:build linux

// Command slowmachines runs the payment workload on a local cluster whose servers behave like virtual machines that lose
// CPU time to other tenants, and prints one row for each case. It needs about 7 cores, and no privilege.
//
//	go run ./benchmarks/slowmachines control one three-control three disk
//
// A machine has -cores while it runs, and is stalled for its stolen share of the time. Its network stack takes
// -network-share of those cores in any case. So the server gets cores * (1 - stolen share - network share).
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

var (
	binary          = flag.String("binary", "", "stillpoint `executable` with the build tag faults (default: build this checkout)")
	outputDirectory = flag.String("output", "slowmachines-results", "`directory` for the reports and the logs")
	basePort        = flag.Int("base-port", 0, "first of three ports for each node (default: free ports)")
	nodeCount       = flag.Int("nodes", 18, "number of servers, each with 30 shards")
	rate            = flag.Int("rate", 3500, "transfers a second, and as many reads; choose it so that the control is 20 to 33% idle")
	duration        = flag.Duration("duration", 50*time.Second, "measured time of each case")
	cores           = flag.Float64("cores", 0.75, "CPU allowance of each machine, before its stolen share and -network-share")
	networkShare    = flag.Float64("network-share", 0.14, "share of -cores for the packets of a cloud machine, which cost less on loopback")
	worstShare      = flag.Float64("worst-share", 0.78, "stolen share of the slowest servers")
	seed            = flag.Uint64("seed", 1, "seed of the assignment of shares and of the stalls")
)

// benchmarkCase describes which servers are slow.
type benchmarkCase struct {
	// worstCount servers lose -worst-share. With isUniform, all lose the mean share instead.
	worstCount int
	isUniform  bool
	// The shares are reassigned after minEpoch to maxEpoch.
	minEpoch, maxEpoch time.Duration
	// selectWorst, unless nil, returns the indexes of the slowest servers of the first epoch.
	selectWorst func(context.Context, *run) ([]int, error)
	// syncDelay is added to each sync of one server's log.
	syncDelay time.Duration
}

var cases = map[string]benchmarkCase{
	"control":       {worstCount: 1, isUniform: true, minEpoch: time.Hour, maxEpoch: time.Hour},
	"one":           {worstCount: 1, minEpoch: 20 * time.Second, maxEpoch: time.Minute},
	"three-control": {worstCount: 3, isUniform: true, minEpoch: time.Hour, maxEpoch: time.Hour},
	"three":         {worstCount: 3, minEpoch: 20 * time.Second, maxEpoch: time.Minute, selectWorst: selectUnrelatedNodes},
	"three-moving":  {worstCount: 3, minEpoch: 10 * time.Second, maxEpoch: 20 * time.Second},
	"pair":          {worstCount: 2, minEpoch: time.Hour, maxEpoch: time.Hour, selectWorst: selectTwoReplicas},
	"hot":           {worstCount: 1, minEpoch: time.Hour, maxEpoch: time.Hour, selectWorst: selectHotLeader},
	"disk":          {worstCount: 1, isUniform: true, minEpoch: time.Hour, maxEpoch: time.Hour, syncDelay: 100 * time.Millisecond},
}

func main() {
	log.SetFlags(0)
	flag.Parse()
	if err := runCases(flag.Args()); err != nil {
		log.Fatal("slowmachines: ", err)
	}
}

func validateArguments(names []string) error {
	isUnknown := func(name string) bool { return cases[name].worstCount == 0 }
	switch {
	case len(names) == 0 || slices.ContainsFunc(names, isUnknown):
		return fmt.Errorf("the cases are %q, expected some of %s", names, strings.Join(slices.Sorted(maps.Keys(cases)), ", "))
	case *nodeCount < 9:
		return fmt.Errorf("-nodes is %d, expected at least 9", *nodeCount)
	case *cores <= 0:
		return fmt.Errorf("-cores is %v, expected a positive number", *cores)
	case *worstShare <= 0 || *networkShare < 0 || *worstShare+*networkShare >= 1:
		return fmt.Errorf("-worst-share is %v and -network-share is %v, expected positive numbers whose sum is below 1", *worstShare, *networkShare)
	}
	return nil
}

func runCases(names []string) error {
	if err := errors.Join(validateArguments(names), os.MkdirAll(*outputDirectory, 0o750)); err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if *binary == "" {
		*binary = filepath.Join(*outputDirectory, "stillpoint")
		if output, err := exec.CommandContext(ctx, "go", "build", "-tags", "faults", "-o", *binary, "./cmd/stillpoint").CombinedOutput(); err != nil {
			return fmt.Errorf("build ./cmd/stillpoint: %w: %s", err, output)
		}
	}
	fmt.Println(tableHeader)
	for _, name := range names {
		row, err := runCase(ctx, name)
		if err != nil {
			return fmt.Errorf("case %s: %w", name, err)
		}
		fmt.Println(row)
	}
	return nil
}
