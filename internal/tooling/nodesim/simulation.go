// Package nodesim runs whole servers in one process, on the devices of package device and the clock
// of testing/synctest. It draws faults and operator commands from a table, while clients send RESP
// commands, and checks the clients' record against the cluster and against every cut.
//
// A seed fixes the cluster and the list of actions, but not the order in which goroutines run. So a
// run does not replay exactly, and writes a trace.
package nodesim

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// Options configures a run.
type Options struct {
	Seed       uint64
	RoundCount int
	// Actions, unless empty, restricts the table to the actions with these names.
	Actions []string
	// Trace receives the actions, the servers' logs, and each request with its reply.
	Trace *slog.Logger
}

type simulation struct {
	Options
	// ctx ends at the first violation, which is its cause.
	ctx     context.Context
	fail    context.CancelCauseFunc
	network *device.Network
	store   *device.Store
	// minDatagramNodeCount is that of node.Environment.
	minDatagramNodeCount int
}

// Run returns the first violation of a promise, or nil. It must be called in a synctest bubble, once
// per process, and leaves goroutines behind.
func Run(options Options) error {
	table, err := selectActions(options.Actions)
	if err != nil {
		return err
	}
	s := &simulation{Options: options, network: device.NewNetwork(), store: device.NewStore()}
	s.ctx, s.fail = context.WithCancelCause(context.Background())
	if usesDatagrams(s.Seed, table) {
		s.minDatagramNodeCount = 1
	}
	go func() { s.fail(s.runRounds(table)) }()
	<-s.ctx.Done()
	if err := context.Cause(s.ctx); !errors.Is(err, context.Canceled) {
		s.Trace.Error("violation", "error", err)
		return err
	}
	return nil
}

func (s *simulation) runRounds(table []action) error {
	random := rand.New(rand.NewPCG(s.Seed, 0))
	production, err := s.formSite(random)
	if err != nil {
		return fmt.Errorf("form the cluster: %w", err)
	}
	var previous *round
	auditor := newAuditor(s.store, repositoryPath)
	for number := range s.RoundCount {
		current := &round{simulation: s, site: production, auditor: auditor, record: newRecord(fmt.Sprint("round", number), random.Uint64())}
		if err := current.run(previous, table, splitRandom(random)); err != nil {
			return fmt.Errorf("round %d: %w", number, err)
		}
		previous = current
	}
	return nil
}

func splitRandom(random *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(random.Uint64(), 0)) }

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

// drawDuration returns a duration from minimum to maximum whose logarithm is uniform.
func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return time.Duration(float64(minimum) * math.Pow(float64(maximum)/float64(minimum), random.Float64()))
}

// retryUntil calls try until it returns nil, and returns its last error after timeout.
func retryUntil(timeout time.Duration, try func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(500 * time.Millisecond) {
		if err := try(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func convertToError(result history.CheckResult) error {
	if result.ViolationCount == 0 {
		return nil
	}
	return errors.New(strings.Join(result.Examples, "\n"))
}
