package pace

import "math"

// minByteLimitCost keeps room for several writes of any size.
const minByteLimitCost = 4 * maxCost

// byteLimit bounds the bytes of the writes in progress in one window. The target delay alone would admit
// more large writes than the proposal queue takes, and the queue would refuse the excess.
type byteLimit struct {
	// maxBytes is 0 if there is no bound.
	maxBytes int64
	// cost and byteCount sum the started writes.
	cost, byteCount int64
}

func (b *byteLimit) addWrite(cost, byteCount int) {
	b.cost, b.byteCount = b.cost+int64(cost), b.byteCount+int64(byteCount)
}

// getCostLimit returns the cost at which writes like those in progress reach maxBytes.
func (b *byteLimit) getCostLimit() float64 {
	if b.maxBytes == 0 || b.byteCount == 0 {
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
	a.maxShardBytes, a.node.bytes.maxBytes = shardBytes, nodeBytes
}
