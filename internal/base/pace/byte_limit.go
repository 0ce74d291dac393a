package pace

import (
	"math"
	"time"
)

// minByteLimitCost keeps room for several writes of any size.
const minByteLimitCost = 4 * maxCost

// queueCapacity is the part of the proposal queue that a bulk load may fill. Its zero value is no bound.
type queueCapacity struct {
	maxBytes int64
	// contention lifts the bound while more clients wait than in a bulk load. Their writes time out in either
	// place, but a wait for a window would start an overload sooner.
	contention *contention
}

// byteLimit bounds the bytes of the writes in progress in one window. The target delay alone would admit
// more large writes than the proposal queue takes, and the queue would refuse the excess.
type byteLimit struct {
	queueCapacity
	// cost and byteCount sum the started writes.
	cost, byteCount int64
}

func (b *byteLimit) addWrite(cost, byteCount int) {
	b.cost, b.byteCount = b.cost+int64(cost), b.byteCount+int64(byteCount)
}

// getCostLimit returns the cost at which writes like those in progress reach maxBytes.
func (b *byteLimit) getCostLimit(now time.Duration) float64 {
	if b.maxBytes == 0 || b.byteCount == 0 || b.contention.manyWaits.hasLasted(now, 0) {
		return math.Inf(1)
	}
	return max(float64(b.maxBytes)*float64(b.cost)/float64(b.byteCount), minByteLimitCost)
}

// SetQueueCapacity bounds the bytes of the writes in progress on one shard and on the node. It does nothing for nil.
func (a *AdmissionController) SetQueueCapacity(shardBytes, nodeBytes int64) {
	if a == nil {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.shardCapacity, a.node.bytes.queueCapacity = queueCapacity{shardBytes, &a.contention}, queueCapacity{nodeBytes, &a.contention}
}
