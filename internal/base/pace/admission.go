package pace

import (
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrOverloaded means that a write was refused before it had any effect.
var ErrOverloaded = errors.New("the shard has more writes in progress than it can serve in time")

// ErrShareExceeded is the ErrOverloaded of a client that has more than its share of an overloaded node in progress.
var ErrShareExceeded = fmt.Errorf("%w", ErrOverloaded)

const (
	// TransferCost is the cost of a small transaction. That of a small plain write is 1.
	TransferCost = 4
	bytesPerCost = 256
	// maxCost lets several writes of any size run at once.
	maxCost = 256 * TransferCost

	// minNodeLimit is too little work to queue for a processor or a disk, so a lower limit would only
	// cost throughput. A network can be saturated by a few writes, and then minNetworkLimit applies.
	minNodeLimit, minNetworkLimit = 128 * TransferCost, 4 * TransferCost
	// minClusterLimit is the lowest sum of the limits that all nodes have for one other node or its shards.
	minClusterLimit = 4 * minNodeLimit
	// A queue that other nodes fill does not shorten with the limit of this one, and must not pass for a base delay.
	maxRemoteBaseDelay, maxNetworkBaseDelay = 200 * time.Millisecond, 50 * time.Millisecond
	// networkLimitRetention is how long the network counts as the bottleneck after TCP last showed that.
	networkLimitRetention = 30 * time.Second
	networkCheckInterval  = 100 * time.Millisecond
	// A node that finishes more than maxNetworkLimitedRate of cost a second does not lack packets, although its bursts
	// cause retransmissions. highRateRetention outlasts the time for which Network.IsCongested reports those.
	maxNetworkLimitedRate = 12_500 * TransferCost
	highRateRetention     = 6 * time.Second
	// saturationRetention is how long IsSaturated holds after a write was delayed.
	saturationRetention = 3 * time.Second
)

// Batching needs a queue, so a node aims at the delay at which batchingCost is in progress, but at no more than
// maxBatchingDelay, because a write is answered or refused within 100 ms. While a client within its share
// writes beside others that wait, lowLatencyBatchingCost applies. The queue of a network is only minQueueDelay,
// because a barrier has to pass it.
const (
	batchingCost, lowLatencyBatchingCost = 2048 * TransferCost, 2 * minNodeLimit
	maxBatchingDelay                     = 80 * time.Millisecond
	maxAdmittedBacklogDelay              = 200 * time.Millisecond
	minQueueDelay                        = 30 * time.Millisecond
)

var (
	refusedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_overload_refusals_total",
		Help: "Writes that were refused because a node or a shard was at its limit of writes in progress.",
	})
	delayedWritesCounter = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_admission_waits_total",
		Help: "Times that a connection waited because a node or a shard was at its limit of writes in progress.",
	})
)

// CountRefusals records writes that were refused together with one that got ErrShareExceeded.
func CountRefusals(writeCount int) { refusedWritesCounter.Add(float64(writeCount)) }

// ComputeWriteCost returns the cost of a write with operationCount operations and byteCount bytes of arguments.
func ComputeWriteCost(operationCount, byteCount int) int {
	return min(max(operationCount, 1)+byteCount/bytesPerCost, maxCost)
}

// Network is what an AdmissionController needs of the links to other nodes.
type Network interface {
	// IsCongested reports whether TCP has recently lost or queued packets.
	IsCongested() bool
	// CoalesceWrites makes the node send fewer and larger packets for duration.
	CoalesceWrites(duration time.Duration)
}

// AdmissionController decides which new writes a node starts. A write needs room in the window of this node, of each
// of its shards, and of each other node that leads one of them. Started work, reads and barriers never wait for it.
//
// The windows learn only from the delays of replies, so they need no message and no agreement between nodes.
type AdmissionController struct {
	origin time.Time
	// observeWrite receives a sample of the delays, for the pacing of background work.
	observeWrite func(delay time.Duration)
	// The apply gate last closed at gateCloseTime, and the writes of that hold may be queued until backlogEndTime.
	gateCloseTime, backlogEndTime atomic.Int64
	saturationEndTime             atomic.Int64

	mutex     sync.Mutex
	node      window
	peers     map[base.NodeID]*window
	shards    [base.SlotCount + 1]*window
	nodeCount int
	users     map[string]*user
	// activeUserCount is the number of users that have an active client.
	activeUserCount int
	// admittedCost sums all admitted writes.
	admittedCost   int
	nextSampleTime time.Duration

	network                                   Network
	nextNetworkCheckTime, networkLimitEndTime time.Duration
	// highRateEndTime is highRateRetention after a network check last found more than maxNetworkLimitedRate.
	highRateEndTime time.Duration
	// delayEndTime is limitRetention after any window last delayed a write.
	delayEndTime time.Duration
	// lightClientEndTime outlasts the last write of a light client by more than a brief backlog of that client does.
	lightClientEndTime time.Duration
	// clientBacklogEndTime is the latest backlogEndTime of any Client.
	clientBacklogEndTime time.Duration
	contention           contention
}

func newAdmissionController(observeWrite func(time.Duration)) *AdmissionController {
	return &AdmissionController{origin: time.Now(), observeWrite: observeWrite, node: window{isShared: true}, peers: map[base.NodeID]*window{}, users: map[string]*user{}}
}

// SetNetwork lets the controller recognize a network that is the bottleneck.
func (a *AdmissionController) SetNetwork(network Network) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.network = network
}

func (a *AdmissionController) getTime() time.Duration { return time.Since(a.origin) }

// IsSaturated reports whether the window of this node has recently delayed a write. It is false for nil.
func (a *AdmissionController) IsSaturated() bool {
	return a != nil && int64(a.getTime()) < a.saturationEndTime.Load()
}

// setGateClosed takes no mutex, because it runs inside a barrier.
func (a *AdmissionController) setGateClosed(isClosed bool) {
	now, wasClosed := int64(a.getTime()), a.backlogEndTime.Load() == math.MaxInt64
	switch {
	case isClosed && !wasClosed:
		a.gateCloseTime.Store(now)
		a.backlogEndTime.Store(math.MaxInt64)
	case !isClosed && wasClosed:
		a.backlogEndTime.Store(now + now - a.gateCloseTime.Load())
	}
}

// isBarrierBacklog reports whether a hold, or the writes that it has delayed, could still cause a queue at the given time.
func (a *AdmissionController) isBarrierBacklog(at time.Duration) bool {
	return int64(at) < a.backlogEndTime.Load()
}

// selectWindows lists the windows of write in permit. That of the node is last, because all writes share it.
func (a *AdmissionController) selectWindows(permit *Permit, write *Write) {
	a.nodeCount, permit.windowCount = write.NodeCount, 0
	for _, target := range write.targets[:write.targetCount] {
		if a.shards[target.shard] == nil {
			a.shards[target.shard] = new(window)
		}
		a.shards[target.shard].isRemote = target.peer != 0
		permit.addWindow(a.shards[target.shard])
		if target.peer != 0 {
			peer := a.peers[target.peer]
			if peer == nil {
				peer = &window{isRemote: true}
				a.peers[target.peer] = peer
			}
			permit.addWindow(peer)
		}
	}
	permit.addWindow(&a.node)
}

// getTargetDelays gives the other windows a higher target than that of the node, so that they limit only a
// shard or a node that is slower than the rest.
func (a *AdmissionController) getTargetDelays(now time.Duration) (nodeDelay, otherDelay time.Duration) {
	nodeDelay = a.node.baseDelay + max(a.node.baseDelay/2, minQueueDelay)
	switch {
	case now < a.networkLimitEndTime:
		return nodeDelay, nodeDelay * 3 / 2
	case now < a.lightClientEndTime:
		nodeDelay = max(nodeDelay, a.computeBatchingDelay(lowLatencyBatchingCost))
	default:
		// A bounded backlog waits as long in its sockets as in progress, where it makes the batches larger.
		nodeDelay = max(nodeDelay, a.computeBatchingDelay(batchingCost)) + min(a.contention.getBoundedBacklogDelay(now)/2, maxAdmittedBacklogDelay)
	}
	return nodeDelay, max(nodeDelay*3/2, min(2*a.node.lastDelay, 3*nodeDelay))
}

func (a *AdmissionController) computeBatchingDelay(cost float64) time.Duration {
	return min(time.Duration(cost/max(a.node.meanRate, 1)*float64(time.Second)), maxBatchingDelay)
}

func (a *AdmissionController) getBounds(now time.Duration, w *window) bounds {
	switch lacksPackets, nodeCount := now < a.networkLimitEndTime, float64(max(a.nodeCount, 1)); {
	case lacksPackets && w.isRemote:
		return bounds{minNetworkLimit / nodeCount, maxNetworkBaseDelay}
	case lacksPackets:
		return bounds{minNetworkLimit, maxRemoteBaseDelay}
	case w.isRemote:
		return bounds{min(max(minClusterLimit/nodeCount, 2*TransferCost), minNodeLimit), maxRemoteBaseDelay}
	default:
		return bounds{minNodeLimit, math.MaxInt64}
	}
}

func (a *AdmissionController) noteDelayedWrite(now time.Duration, w *window) {
	w.noteDelayedWrite(now)
	a.delayEndTime = now + limitRetention
	if w == &a.node {
		a.saturationEndTime.Store(int64(now + saturationRetention))
	}
}

// observeDelay passes the delay of a finished write to its windows.
func (a *AdmissionController) observeDelay(now time.Duration, permit *Permit, isDecided bool) {
	delay, hasMetBarrier := now-permit.startTime, a.isBarrierBacklog(permit.startTime)
	if hasMetBarrier {
		delay -= min(now, time.Duration(a.backlogEndTime.Load())) - max(permit.startTime, time.Duration(a.gateCloseTime.Load()))
	}
	nodeDelay, otherDelay := a.getTargetDelays(now)
	for _, w := range permit.listWindows() {
		targetDelay := nodeDelay
		if w != &a.node {
			targetDelay = max(otherDelay, w.baseDelay*3/2)
		}
		if isDecided {
			w.progressTime = now
			w.round.finishedCost += permit.cost
		}
		// The delay of a failed write, or of one that has met a barrier, is only a lower bound.
		isLowerBound := hasMetBarrier || !isDecided
		if isLowerBound && delay <= targetDelay {
			continue
		}
		w.addSample(now, delay, targetDelay)
		if now-w.round.startTime >= minRoundDuration {
			w.endRound(now, targetDelay, a.getBounds(now, w))
		}
	}
}

// tryStartNetworkCheck reports whether the caller must call checkNetwork, after a write that took delay.
func (a *AdmissionController) tryStartNetworkCheck(now, delay time.Duration) bool {
	if a.network == nil || delay < minQueueDelay || now < a.nextNetworkCheckTime {
		return false
	}
	a.nextNetworkCheckTime = now + networkCheckInterval
	return true
}

// checkNetwork makes system calls, so the caller must not hold the mutex.
func (a *AdmissionController) checkNetwork(now time.Duration) {
	isCongested := a.network.IsCongested()
	a.mutex.Lock()
	if a.node.meanRate > maxNetworkLimitedRate {
		a.highRateEndTime, a.networkLimitEndTime = now+highRateRetention, 0
	}
	if isCongested && now >= a.highRateEndTime {
		a.networkLimitEndTime = now + networkLimitRetention
	}
	lacksPackets := now < min(a.networkLimitEndTime, a.delayEndTime)
	a.mutex.Unlock()
	if lacksPackets {
		a.network.CoalesceWrites(saturationRetention)
	}
}
