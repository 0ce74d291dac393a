package kv

import (
	"slices"
	"sync"
)

// watchClaims finds the watches of one shard that committed after their call of Service.AddWatch had timed out,
// so that no client can release them. A watch is abandoned if it is unclaimed when all calls that began before it have finished.
type watchClaims struct {
	mutex          sync.Mutex
	lastCallNumber uint64
	// Both lists are in ascending order.
	runningCalls []uint64
	unclaimed    []unclaimedWatch
}

type unclaimedWatch struct{ sequence, lastCallNumber uint64 }

func (c *watchClaims) beginCall() (callNumber uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastCallNumber++
	c.runningCalls = append(c.runningCalls, c.lastCallNumber)
	return c.lastCallNumber
}

// addWatches must precede the completion of the proposals that created the watches with sequences.
func (c *watchClaims) addWatches(sequences []uint64) (abandoned []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, sequence := range sequences {
		c.unclaimed = append(c.unclaimed, unclaimedWatch{sequence, c.lastCallNumber})
	}
	return c.takeAbandonedLocked()
}

// finishCall claims the watch with sequence, which is 0 if the call has failed.
func (c *watchClaims) finishCall(callNumber, sequence uint64) (abandoned []uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.runningCalls = slices.DeleteFunc(c.runningCalls, func(number uint64) bool { return number == callNumber })
	c.unclaimed = slices.DeleteFunc(c.unclaimed, func(added unclaimedWatch) bool { return added.sequence == sequence })
	return c.takeAbandonedLocked()
}

func (c *watchClaims) takeAbandonedLocked() (abandoned []uint64) {
	for len(c.unclaimed) > 0 && (len(c.runningCalls) == 0 || c.unclaimed[0].lastCallNumber < c.runningCalls[0]) {
		abandoned, c.unclaimed = append(abandoned, c.unclaimed[0].sequence), c.unclaimed[1:]
	}
	return abandoned
}

func (s *shard) releaseWatches(sequences []uint64) {
	for _, sequence := range sequences {
		s.service.releaseWatch(s.group, sequence)
	}
}
