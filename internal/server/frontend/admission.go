package frontend

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// maxUnchargedCost bounds the plain writes that follow an admitted one without a call of the controller.
	maxUnchargedCost = 16
	// maxSendBufferBytes is the default of Linux. A client whose writes a full receive buffer holds back blocks beyond it.
	maxSendBufferBytes = 4 << 20
	// markInterval, times the number of pending marks, is the least time between two marks of a stream.
	markInterval = 5 * time.Millisecond
)

// peerNetwork implements pace.Network.
type peerNetwork struct{ *transport.Transport }

// IsCongested checks the links of replication, which carry most of a node's packets.
func (n peerNetwork) IsCongested() bool { return n.IsNetworkCongested(transport.LaneRaft, 0) }

// IsSaturated reports whether writes have recently waited for the limit of this node. It may precede Attach.
func (s *Server) IsSaturated() bool {
	return s.router.isAttached.Load() && s.pacer.GetAdmission().IsSaturated()
}

// admissionState is the reader's part of a connection's flow control.
type admissionState struct {
	// client is nil until the first write. It has the share of user.
	client *pace.Client
	user   *auth.User
	// groups have admitted a plain write of the submitter's batch. Later ones only add to unchargedCost
	// and unchargedBytes, which the next admission includes.
	groups                        []base.GroupID
	unchargedCost, unchargedBytes int
	// requestCost is that of the last write.
	requestCost int
	// hasCredit is set from a wait for admission until the batch is submitted.
	hasCredit bool
	// hasWaited means that a write of the last socket read has waited for admission.
	hasWaited bool
	// hasGrownBuffer means that the receive buffer has room for the backlog of a closed loop.
	hasGrownBuffer bool
	// nextError, if not nil, refuses the next write of the last socket read.
	nextError error
	// backlogTime is when the requests of the last socket read may have arrived at the earliest.
	backlogTime time.Time
	// marks is in order of time and of bytes, and has only those that the reader has not passed.
	marks []streamMark
	// position is nil until the first wait.
	position atomic.Pointer[streamPosition]
}

// streamMark records that the client had sent at most byteCount bytes at time.
type streamMark struct {
	time      time.Time
	byteCount uint64
}

// streamPosition is that of the reader at its last wait.
type streamPosition struct {
	readBytes, unparsedBytes uint64
	costPerByte              float64
	hasFilledBuffer          bool
}

// publishPosition precedes a wait of the reader. It assumes that each later request has requestCost too.
func (c *connection) publishPosition(requestCost int) {
	unparsedBytes := min(uint64(c.reader.GetUnparsedBytes()), c.totalReadBytes)
	costPerByte := float64(requestCost) * float64(c.commandCount) / float64(max(c.totalReadBytes-unparsedBytes, 1))
	c.admission.position.Store(&streamPosition{c.totalReadBytes, unparsedBytes, costPerByte, c.hasFilledBuffer})
}

// measureBacklog may run on any goroutine.
func (c *connection) measureBacklog() pace.Backlog {
	position := c.admission.position.Load()
	if position == nil {
		return pace.Backlog{}
	}
	sentBytes, isKnown := getTotalSentBytes(c.tcpSocket)
	byteCount := max(sentBytes, position.readBytes) - position.readBytes + position.unparsedBytes
	backlog := pace.Backlog{Cost: int(float64(byteCount) * position.costPerByte), IsTruncated: !isKnown && (sentBytes > 0 || position.hasFilledBuffer)}
	if isKnown {
		backlog.QuietDuration = getQuietDuration(c.tcpSocket)
	}
	return backlog
}

// getAdmissionClient returns the client with the share of the connection's current user.
func (c *connection) getAdmissionClient() *pace.Client {
	state := &c.admission
	if state.client == nil {
		state.client = c.server.pacer.GetAdmission().NewClient()
		state.client.SetBacklogSource(c.measureBacklog)
	}
	if state.user != c.user {
		state.user = c.user
		state.client.SetUser(c.user.Name)
	}
	return state.client
}

// admitWrite decides whether call may start. It precedes all other work, so a refusal costs little
// more than parsing. While it waits, the connection is not read.
func (c *connection) admitWrite(call *call) error {
	if err := c.server.checkWritePause(c.user); err != nil {
		return err
	}
	if err := c.admission.nextError; err != nil {
		c.admission.nextError = nil
		return err
	}
	state, cost, isPlain := &c.admission, call.computeWriteCost(), call.kind != callTransaction
	state.requestCost = cost
	isGroupAdmitted := isPlain && slices.Contains(state.groups, call.request.Group)
	if isGroupAdmitted && state.unchargedCost+cost < maxUnchargedCost {
		state.unchargedCost += cost
		state.unchargedBytes += call.getArgumentBytes()
		return nil
	}
	write := c.server.describeWrite(call, cost+state.unchargedCost)
	write.ByteCount += state.unchargedBytes
	if !c.getAdmissionClient().TryAdmit(&call.permit, &write) {
		if err := c.waitForAdmission(call, &write, cost); err != nil {
			return err
		}
		isGroupAdmitted = false
	}
	state.unchargedCost, state.unchargedBytes = 0, 0
	if isPlain && !isGroupAdmitted {
		state.groups = append(state.groups, call.request.Group)
	}
	return nil
}

// waitForAdmission assumes that each unparsed request has requestCost too.
func (c *connection) waitForAdmission(call *call, write *pace.Write, requestCost int) error {
	state := &c.admission
	c.submitBatch()
	c.publishPosition(requestCost)
	// The encoding of a request is at least a third as large as its arguments in memory.
	maxUnparsedCount := 3 * c.reader.GetUnparsedBytes() / max(call.byteCount-callOverheadBytes, 1)
	err := state.client.Admit(&call.permit, write, state.backlogTime, requestCost*maxUnparsedCount)
	state.hasWaited, state.hasCredit = true, err == nil
	return err
}

// waitForCapacity blocks while the pipeline is full. isAdmitted means that an admitted write has filled it.
func (c *connection) waitForCapacity(isAdmitted bool) {
	state := &c.admission
	if isAdmitted && c.pipeline.isAtMaxDepth() {
		c.publishPosition(state.requestCost)
		state.hasWaited, state.nextError = true, state.client.WaitForPipeline(state.backlogTime, c.pipeline.waitForCapacity)
		return
	}
	c.pipeline.waitForCapacity()
	state.resume()
}

// admitDeferred admits a TXN again, after it has waited for earlier calls of its connection.
func (c *connection) admitDeferred(call *call, batch *submitter) error {
	write := c.server.describeWrite(call, call.computeWriteCost())
	if c.admission.client.TryAdmit(&call.permit, &write) {
		return nil
	}
	batch.flush()
	return c.admission.client.Admit(&call.permit, &write, time.Now(), 0)
}

// endBatch follows the submission of the admitted calls.
func (s *admissionState) endBatch() {
	s.groups = s.groups[:0]
	if s.hasCredit {
		s.hasCredit = false
		s.client.ReleaseCredit()
	}
}

// resume follows a wait for the connection's own calls, which counts toward the timeout only during an overload.
func (s *admissionState) resume() {
	if !s.hasWaited {
		s.backlogTime = time.Now()
	}
}

// findBacklogTime precedes a socket read. It returns the earliest arrival of the input that has accumulated
// while writes waited for admission, or zero if there is none. Otherwise an excess would stay in the socket
// without bound, because each part of it is admitted soon after it is read.
func (c *connection) findBacklogTime() time.Time {
	c.admission.nextError = nil
	if c.hasFilledBuffer && c.admission.client != nil && !c.admission.hasGrownBuffer {
		c.admission.hasGrownBuffer = true
		growReceiveBuffer(c.tcpSocket) // The sender learns of the room only from a read.
	}
	switch {
	case !c.admission.hasWaited:
		return time.Time{}
	case c.hasFilledBuffer:
		c.advanceBacklogTime()
		return c.admission.backlogTime
	}
	c.admission.hasWaited = false
	if getTotalReceivedBytes(c.tcpSocket) > c.totalReadBytes {
		return c.arrivalTime
	}
	return time.Time{}
}

// advanceBacklogTime bounds the age of a backlog that never ends but does not grow, as that of a closed loop.
func (c *connection) advanceBacklogTime() {
	state := &c.admission
	for len(state.marks) > 0 && state.marks[0].byteCount <= c.totalReadBytes {
		if state.marks[0].time.After(state.backlogTime) {
			state.backlogTime = state.marks[0].time
		}
		state.marks = state.marks[1:]
	}
	now := time.Now()
	if count := len(state.marks); count > 0 && now.Sub(state.marks[count-1].time) < time.Duration(count)*markInterval {
		return
	}
	sentBytes, isKnown := getTotalSentBytes(c.tcpSocket)
	if sentBytes == 0 {
		return // The socket has no statistics.
	}
	if !isKnown {
		sentBytes += maxSendBufferBytes
	}
	state.marks = slices.DeleteFunc(state.marks, func(earlier streamMark) bool { return earlier.byteCount >= sentBytes })
	state.marks = append(state.marks, streamMark{now, sentBytes})
}

func (c *call) getArgumentBytes() int { return c.byteCount - callOverheadBytes }

func (c *call) computeWriteCost() int {
	argumentBytes := c.getArgumentBytes()
	if c.kind == callTransaction {
		return pace.ComputeWriteCost(max(len(c.transaction.Steps), pace.TransferCost), argumentBytes)
	}
	return pace.ComputeWriteCost(c.countRequestKeys(), argumentBytes)
}

func (s *Server) describeWrite(call *call, cost int) pace.Write {
	current := s.Membership.GetTopology()
	write := pace.Write{Cost: cost, ByteCount: call.getArgumentBytes(), IsPlain: call.kind != callTransaction, NodeCount: len(current.Nodes)}
	if call.kind != callTransaction {
		write.AddShard(call.request.Group.Shard(), 0)
		return write
	}
	write.AddShard(call.transaction.Group.Shard(), 0)
	call.collectKeyUses()
	for _, use := range call.keyUses {
		shard := base.FindShard(use.slot, current.GetShardCount())
		if !use.hasSlot || shard == call.transaction.Group.Shard() {
			continue
		}
		peer := current.GetLeader(shard)
		if peer == s.router.self {
			peer = 0
		}
		write.AddShard(shard, peer)
	}
	return write
}
