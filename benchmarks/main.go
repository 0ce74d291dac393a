// Command benchmarks runs the measurements of docs/performance.md on local clusters.
//
//	go run ./benchmarks [flags] PATTERN
//
// It runs the scenarios whose names match the regular expression PATTERN in turn, repeats that,
// and prints the median and the range of each figure. Without PATTERN it lists the scenarios.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"
)

var (
	repeatCount    = flag.Int("repeats", 3, "runs of each scenario")
	binaryList     = flag.String("binaries", "", "comma-separated stillpoint executables to compare (default: build ./cmd/stillpoint)")
	imageDirectory = flag.String("images", "docs/images", "output directory of the plots/ scenarios")
	trialTimeout   = flag.Duration("trial-timeout", 15*time.Minute, "time limit of one run of a scenario")
	isBrief        = flag.Bool("brief", false, "print one line per scenario instead of a table")
)

// scenario is one measurement. It starts its own servers, and records figures in its trial.
type scenario struct {
	name string
	run  func(*trial) error
}

// trial is one run of a scenario.
type trial struct {
	ctx       context.Context
	binary    string
	directory string // empty at the start, and removed at the end
	result    *result
}

// result holds the figures of all trials of one scenario with one binary.
type result struct {
	title  string
	names  []string
	values map[string][]float64
}

func (t *trial) record(name string, value float64) {
	if t.result.values[name] == nil {
		t.result.names = append(t.result.names, name)
	}
	t.result.values[name] = append(t.result.values[name], value)
	fmt.Fprintf(os.Stderr, "  %s = %s\n", name, formatNumber(value))
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "benchmarks:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	scenarios := slices.Concat(listSnapshotScenarios(), listPeerScenarios(), listPaymentScenarios(), listWorkloadScenarios(), listFailureScenarios(),
		listOverloadScenarios(), listPlacementScenarios(), listIsolationScenarios(), listRestoreScenarios(), listChangeScenarios(),
		listLargeDataScenarios(), listMemoryScenarios(), listPlotScenarios())
	if flag.NArg() != 1 {
		for _, listed := range scenarios {
			fmt.Println(listed.name)
		}
		return nil
	}
	pattern, err := regexp.Compile(flag.Arg(0))
	if err != nil {
		return err
	}
	scenarios = slices.DeleteFunc(scenarios, func(s scenario) bool { return !pattern.MatchString(s.name) })
	if len(scenarios) == 0 {
		return fmt.Errorf("no scenario matches %q; run without arguments to list them", pattern)
	}
	directory, err := os.MkdirTemp("", "stillpoint-benchmarks-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(directory)) }()
	binaries := strings.Split(*binaryList, ",")
	if *binaryList == "" {
		binaries[0] = filepath.Join(directory, "stillpoint")
		build := exec.CommandContext(ctx, "go", "build", "-o", binaries[0], "./cmd/stillpoint")
		build.Env = append(os.Environ(), "CGO_ENABLED=0") // as in a release
		if output, err := build.CombinedOutput(); err != nil {
			return fmt.Errorf("build ./cmd/stillpoint: %w\n%s", err, output)
		}
	}
	results := make([]result, len(scenarios)*len(binaries))
	var errs []error
	for index := 0; index < *repeatCount*len(results) && ctx.Err() == nil; index++ {
		current, binary := &results[index%len(results)], binaries[index%len(binaries)]
		selected := scenarios[index%len(results)/len(binaries)]
		if current.values == nil {
			*current = result{title: selected.name, values: make(map[string][]float64)}
			if len(binaries) > 1 {
				current.title += " " + filepath.Base(binary)
			}
		}
		fmt.Fprintf(os.Stderr, "%s %s\n", time.Now().Format(time.TimeOnly), current.title)
		if err := runTrial(&trial{ctx, binary, filepath.Join(directory, "trial"), current}, selected); err != nil {
			fmt.Fprintln(os.Stderr, "  failed:", err)
			errs = append(errs, fmt.Errorf("%s: %w", current.title, err))
		}
	}
	printResults(results)
	return errors.Join(errs...)
}

func runTrial(t *trial, selected scenario) error {
	if err := os.Mkdir(t.directory, 0o700); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(t.ctx, *trialTimeout)
	defer cancel()
	t.ctx = ctx
	err := errors.Join(selected.run(t), os.RemoveAll(t.directory))
	syscall.Sync() // the next trial does not pay for this one's dirty pages
	return err
}

func printResults(results []result) {
	if !*isBrief {
		fmt.Println("| Scenario | Figure | Median | Range |\n|---|---|---|---|")
	}
	for _, current := range results {
		var figures []string
		for _, name := range current.names {
			values := slices.Sorted(slices.Values(current.values[name]))
			median := formatNumber(values[len(values)/2])
			figures = append(figures, name+"="+median)
			if !*isBrief {
				fmt.Printf("| %s | %s | %s | %s to %s |\n", current.title, name, median, formatNumber(values[0]), formatNumber(values[len(values)-1]))
			}
		}
		if *isBrief {
			fmt.Println(current.title, strings.Join(figures, " "))
		}
	}
}

// formatNumber keeps three significant digits, or all digits before the decimal point.
func formatNumber(value float64) string {
	if math.Abs(value) >= 100 {
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'g', 3, 64)
}
