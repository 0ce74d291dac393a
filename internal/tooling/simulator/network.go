package simulator

import (
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

type link struct{ from, to base.NodeID }

type linkState struct {
	lossPercent int
	extraDelay  time.Duration
	// lastArrival keeps the ordered messages of the link in order.
	lastArrival time.Duration
}

type network map[link]*linkState

func (n network) getLink(from, to base.NodeID) *linkState {
	state := n[link{from, to}]
	if state == nil {
		state = &linkState{}
		n[link{from, to}] = state
	}
	return state
}

// send runs deliver in the process that the destination has now, unless the message is lost.
func (p *process) send(to base.NodeID, isOrdered bool, deliver func(receiver *process)) {
	s := p.simulation
	receiver, state := s.getNode(to).process, s.network.getLink(p.node.id, to)
	if receiver == nil || state.lossPercent > 0 && s.drawChance(state.lossPercent) {
		return
	}
	arrival := s.now + s.drawDuration(100*time.Microsecond, time.Millisecond+state.extraDelay)
	if isOrdered {
		arrival = max(arrival, state.lastArrival)
		state.lastArrival = arrival
	}
	receiver.schedule(arrival-s.now, func() { deliver(receiver) })
}
