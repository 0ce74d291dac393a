//go:build faults

package fault

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// IsEnabled reports whether this build has the fault hooks.
const IsEnabled = true

type activePlan struct {
	Plan
	replaced chan struct{}

	mu            sync.Mutex
	callCounts    []int // by index in Points
	triggerCounts map[string]int
}

var current atomic.Pointer[activePlan]

func init() {
	var plan Plan
	if text := os.Getenv(PlanVariable); text != "" {
		if err := json.Unmarshal([]byte(text), &plan); err != nil {
			panic(fmt.Sprintf("parse %s: %v", PlanVariable, err))
		}
	}
	if err := SetPlan(plan); err != nil {
		panic(err)
	}
}

// SetPlan replaces the active plan and wakes every goroutine in ActionSleep.
func SetPlan(plan Plan) error {
	for _, point := range plan.Points {
		switch point.Action {
		case ActionFreeze, ActionSleep, ActionKill, ActionFail:
		default:
			return fmt.Errorf("fault point %q has unknown action %q", point.Name, point.Action)
		}
	}
	previous := current.Swap(&activePlan{
		Plan:          plan,
		replaced:      make(chan struct{}),
		callCounts:    make([]int, len(plan.Points)),
		triggerCounts: map[string]int{},
	})
	if previous != nil {
		close(previous.replaced)
	}
	return nil
}

// GetReport returns the trigger counts of the active plan.
func GetReport() Report {
	plan := current.Load()
	plan.mu.Lock()
	defer plan.mu.Unlock()
	return Report{TriggerCounts: maps.Clone(plan.triggerCounts)}
}

// Now returns the wall-clock time. Use it for timestamps, and time.Now for durations.
func Now() time.Time { return time.Now().Round(0).Add(current.Load().ClockOffset) }

// Inject marks a named point, such as "barrier.member.acquire", and applies the plan's action to it.
func Inject(name string) error {
	plan := current.Load()
	for index, point := range plan.Points {
		if point.Name != name || !plan.countCall(index) {
			continue
		}
		slog.Warn("fault triggered", "point", name, "action", point.Action, "duration", point.Duration)
		switch point.Action {
		case ActionFail:
			return fmt.Errorf("%s: %w", name, ErrInjected)
		case ActionKill:
			signalProcess(syscall.SIGKILL)
			select {}
		case ActionFreeze:
			freezeProcess(point.Duration)
		case ActionSleep:
			var expired <-chan time.Time
			if point.Duration > 0 {
				expired = time.After(point.Duration)
			}
			select {
			case <-expired:
			case <-plan.replaced:
			}
		}
	}
	return nil
}

// countCall reports whether this call triggers the point at index.
func (p *activePlan) countCall(index int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	point := p.Points[index]
	p.callCounts[index]++
	ordinal := p.callCounts[index] - point.SkipCount
	if ordinal < 1 || (point.TriggerLimit > 0 && ordinal > point.TriggerLimit) {
		return false
	}
	p.triggerCounts[point.Name]++
	return true
}

// freezeProcess stops the process. A child process sends SIGCONT after duration, and repeats it
// until this process has resumed, so the signal cannot be lost by arriving before SIGSTOP.
func freezeProcess(duration time.Duration) {
	if duration > 0 {
		resumer := exec.Command("sh", "-c", `sleep "$1"; while kill -CONT "$2"; do sleep 0.05; done`, "sh",
			strconv.FormatFloat(duration.Seconds(), 'f', 3, 64), strconv.Itoa(os.Getpid()))
		if err := resumer.Start(); err != nil {
			panic(fmt.Sprintf("start the process that sends SIGCONT: %v", err))
		}
		defer func() {
			_ = resumer.Process.Kill()
			_ = resumer.Wait()
		}()
	}
	signalProcess(syscall.SIGSTOP)
}

// signalProcess directs the signal at the calling thread, so the caller runs no further instruction first.
func signalProcess(signal syscall.Signal) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := syscall.Tgkill(os.Getpid(), syscall.Gettid(), signal); err != nil {
		panic(fmt.Sprintf("send %v to this process: %v", signal, err))
	}
}
