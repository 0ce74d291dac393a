package promises

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"time"
)

var hasHeavyLoad = flag.Bool("heavy-load", false, "keep one shard hot, so that leaderships move, and add the activity overload")

// writeHotKey is unchecked load on one shard, which changes every 25 s.
func writeHotKey(c *client) {
	key := "hot:" + strconv.Itoa(int(getTime()/(25*time.Second)))
	c.send(key, slices.Repeat([][]string{{"SET", key, "hot"}}, 500)...)
}

// overloadNode pipelines more transactions to one node than it admits. Each connection increments two counters of its own.
func overloadNode(c *cluster, w *workload) {
	var senders sync.WaitGroup
	defer senders.Wait()
	tag, endTime := createHashTag(), getTime()+time.Second+rand.N(2*time.Second)
	for range 32 {
		senders.Go(func() {
			sender, first, second := c.createClient(4*time.Second), "mixed:"+createHashTag(), "mixed:"+createHashTag()
			defer sender.closeConnections()
			var operations []operation
			for ; getTime() < endTime; time.Sleep(50 * time.Millisecond) {
				commands := make([][]string, 500)
				for index := range commands {
					commands[index] = []string{"TXN", tag + w.createToken(), "INCRBY", first, "1", "INCRBY", second, "1"}
				}
				sender.send(tag, []string{"GET", tag}) // It finds the leader.
				operations = append(operations, w.sendPipeline(sender, tag, commands...)...)
			}
			w.checkCounters(operations, sender.sendUntilFinal("TXN", tag, "GET", first, "GET", second))
		})
	}
}

// checkCounters checks one read of two counters that each of operations increments.
func (r *record) checkCounters(operations []operation, read reply) {
	committedCount, unknownCount := uint64(0), uint64(0)
	for _, sent := range operations {
		if sent.Reply.Text == "OK" {
			committedCount++
		} else if sent.Reply.isUnknown() {
			unknownCount++
		}
	}
	isValid := len(read.Elements) == 2 && read.Elements[0].Text == read.Elements[1].Text
	if isValid {
		appliedCount, _ := strconv.ParseUint(read.Elements[0].Text, 10, 64)
		isValid = appliedCount >= committedCount && appliedCount <= committedCount+unknownCount
	}
	if !isValid {
		r.addViolation("overload", "the counters are %+v at %s, after %d committed and %d unknown transactions", read, formatTime(getTime()), committedCount, unknownCount)
	}
}
