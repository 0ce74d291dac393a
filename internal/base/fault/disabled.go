//go:build !faults

package fault

import (
	"net"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// IsEnabled reports whether this build has the fault hooks.
const IsEnabled = false

// Inject marks a named point, such as "barrier.member.acquire", and applies the plan's action to it.
func Inject(string) error { return nil }

// Now returns the wall-clock time. Use it for timestamps, and time.Now for durations.
func Now() time.Time { return time.Now() }

// InterceptMessage reports whether the plan drops or delays a message. It calls deliver for a delayed one.
func InterceptMessage(base.NodeID, Direction, func()) bool { return false }

// IsPartitioned reports whether the plan drops all traffic to or from the peer.
func IsPartitioned(base.NodeID) bool { return false }

// WrapConnection applies the plan's links to a byte stream.
func WrapConnection(connection net.Conn, _ base.NodeID) net.Conn { return connection }
