//go:build nodesim

package nodesim

import (
	"flag"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	_ "unsafe" // for go:linkname
)

var (
	seed        = flag.Uint64("seed", 1, "the seed of the run")
	roundCount  = flag.Int("rounds", 3, "the number of rounds")
	isInProcess = flag.Bool("in-process", false, "run TestSeed")
	actionNames = flag.String("actions", "", "comma-separated names of the only actions to draw")
)

// The runtime's tables are indexed by wait reason. They are at least this long, and need -ldflags=-checklinkname=0.
const waitReasonCount = 32

//go:linkname waitReasonNames runtime.waitReasonStrings
var waitReasonNames [waitReasonCount]string

//go:linkname isIdleInSynctest runtime.isIdleInSynctest
var isIdleInSynctest [waitReasonCount]bool

// treatMutexWaitsAsIdle lets the simulated clock advance while a goroutine waits for a mutex. Servers hold
// mutexes across syncs and calls, which take simulated time, so the clock would otherwise stop for ever.
func treatMutexWaitsAsIdle(t *testing.T) {
	for _, name := range []string{"sync.Mutex.Lock", "sync.RWMutex.RLock", "sync.RWMutex.Lock"} {
		index := slices.Index(waitReasonNames[:], name)
		if index < 0 {
			t.Fatalf("the runtime has no wait reason %q", name)
		}
		isIdleInSynctest[index] = true
	}
}

// TestSeed runs one seed, and writes its trace to standard error.
func TestSeed(t *testing.T) {
	if !*isInProcess {
		t.Skip("it needs a process of its own, which runSeed starts")
	}
	options := Options{Seed: *seed, RoundCount: *roundCount, Actions: strings.FieldsFunc(*actionNames, func(r rune) bool { return r == ',' })}
	if err := runInBubble(t, options, Run); err != nil {
		t.Fatal(err)
	}
}

// runInBubble returns the result of run, whose options have a trace to standard error. A process can call it once.
func runInBubble(t *testing.T, options Options, run func(Options) error) error {
	treatMutexWaitsAsIdle(t)
	options.Trace = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelDebug}))
	slog.SetDefault(slog.New(leveledHandler{options.Trace.Handler(), slog.LevelInfo}))
	// Some package variables hold the real time of the process's start, which the simulated time must follow.
	startTime, results := time.Now().Truncate(24*time.Hour).Add(48*time.Hour), make(chan error)
	go synctest.Test(t, func(*testing.T) {
		time.Sleep(time.Until(startTime))
		results <- run(options)
		<-results // A wait on a channel from outside the bubble stops its clock until the process exits.
	})
	return <-results
}
