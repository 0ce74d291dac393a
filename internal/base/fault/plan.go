// Package fault injects failures into a running process for tests.
//
// Without the build tag "faults", every hook is an empty function that the compiler removes. With
// it, a test sets a Plan through the environment variable named by PlanVariable, or at any time
// through the admin route admin.SetFaults.
package fault

import (
	"errors"
	"os"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// PlanVariable names the environment variable that holds the initial Plan as JSON.
const PlanVariable = "STILLPOINT_TEST_FAULTS"

// KeepLeadersVariable names the environment variable that sets KeepsLeaders, unless it is empty.
const KeepLeadersVariable = "STILLPOINT_TEST_KEEP_LEADERS"

// KeepsLeaders keeps this node from ever counting as slow. A test that aims a fault at a leader needs
// that node to stay the leader, whatever the fault or the other tests on the machine do to its speed.
var KeepsLeaders = IsEnabled && os.Getenv(KeepLeadersVariable) != ""

// ErrInjected is wrapped by the error that Inject returns for ActionFail.
var ErrInjected = errors.New("injected fault")

// Action is what happens when the process reaches a Point.
type Action string

// The actions of a Point.
const (
	// ActionFreeze stops the whole process with SIGSTOP for Duration, or until SIGCONT if Duration is 0.
	ActionFreeze Action = "freeze"
	// ActionSleep blocks the calling goroutine for Duration, or until the plan is replaced.
	ActionSleep Action = "sleep"
	// ActionKill ends the process with SIGKILL.
	ActionKill Action = "kill"
	// ActionFail makes Inject return an error that wraps ErrInjected.
	ActionFail Action = "fail"
)

// Point applies Action to calls of Inject(Name).
type Point struct {
	Name     string        `json:"name"`
	Action   Action        `json:"action"`
	Duration time.Duration `json:"duration,omitempty"`
	// SkipCount is the number of calls that pass before the first one that triggers.
	SkipCount int `json:"skip_count,omitempty"`
	// TriggerLimit is the number of calls that trigger. Zero means all.
	TriggerLimit int `json:"trigger_limit,omitempty"`
}

// Direction selects traffic relative to this process.
type Direction string

// The directions of a Link. The empty direction selects both.
const (
	Inbound  Direction = "inbound"
	Outbound Direction = "outbound"
)

// Link degrades the peer traffic between this process and Peer. The first matching Link applies.
type Link struct {
	// Peer 0 matches every peer.
	Peer      base.NodeID `json:"peer,omitempty"`
	Direction Direction   `json:"direction,omitempty"`
	// DropPercent is the share of lane messages that are lost. At 100, streams and calls block too.
	DropPercent int           `json:"drop_percent,omitempty"`
	Delay       time.Duration `json:"delay,omitempty"`
}

// Plan is the complete set of active faults. The zero Plan has none.
type Plan struct {
	Points []Point `json:"points,omitempty"`
	Links  []Link  `json:"links,omitempty"`
	// ClockOffset is added to the result of Now.
	ClockOffset time.Duration `json:"clock_offset,omitempty"`
}

// Report counts, by point name, the actions triggered since the plan was set.
type Report struct {
	TriggerCounts map[string]int `json:"trigger_counts"`
}
