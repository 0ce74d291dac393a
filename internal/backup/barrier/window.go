package barrier

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// computeHoldWindow returns the length of the hold window for the configured holdTimeout.
func computeHoldWindow(holdTimeout time.Duration) time.Duration { return 2 * holdTimeout }

// computeWindowStart backdates the hold window of a raised holdTimeout, so that it ends within
// MaxHoldTimeout of now, unless roundTrip needs more.
func computeWindowStart(now, holdTimeout, roundTrip time.Duration) time.Duration {
	return now - max(computeHoldWindow(holdTimeout)-max(MaxHoldTimeout, holdTimeoutPerRoundTrip*roundTrip), 0)
}

// clockOffsets holds, for each child, a lower bound of its monotonic time less this node's. The
// error is the transit time of the child's fastest KindReady. It can only shorten a hold.
type clockOffsets map[base.NodeID]time.Duration

func (c clockOffsets) observe(now time.Duration, ready *Message) {
	if offset, isKnown := c[ready.Origin]; !isKnown || ready.Time-now > offset {
		c[ready.Origin] = ready.Time - now
	}
}

// addressAcquire returns request for child, with the start of the hold window in the child's time.
func (c clockOffsets) addressAcquire(child base.NodeID, request Message, windowStartTime time.Duration) Send {
	request.Time = windowStartTime + c[child]
	return Send{To: child, Message: request}
}
