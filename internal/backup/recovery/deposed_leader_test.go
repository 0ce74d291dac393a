package recovery

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// The survivors are deposed leaders, whose last entries their successors have replaced.
func TestRedoFromDeposedLeadersAppliesEveryTransactionOnce(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { checkRandomDeposedLeaders(newRedoCluster(t, seed)) })
		})
	}
}

func checkRandomDeposedLeaders(c *testCluster) {
	var payments []*payment
	c.allowsReverts = true
	sendPayments := func() {
		for range c.random.IntN(12) {
			payments = append(payments, c.newPayment(len(payments)))
			c.sendPayment(payments[len(payments)-1])
			c.runEvents(c.random.IntN(15))
		}
		c.runFor(time.Duration(c.random.IntN(1<<c.random.IntN(8))) * txn.TickInterval)
	}
	sendPayments()
	var survivors []*testNode
	for _, index := range c.random.Perm(len(c.nodes))[:1+c.random.IntN(2)] {
		c.nodes[index].isDeposed, survivors = true, append(survivors, c.nodes[index])
	}
	sendPayments()
	for _, survivor := range survivors {
		replicatedCount := c.random.IntN(2) * c.random.IntN(len(survivor.uncommitted)+1)
		survivor.isLost = true
		c.startNode(survivor.id, survivor.term+1, slices.Concat(survivor.log, survivor.uncommitted[:replicatedCount]))
	}
	for range c.random.IntN(4) {
		c.resendRandomPayments(payments)
	}
	sendPayments()
	for _, survivor := range survivors {
		c.nodes[survivor.id-1].isLost = true
	}
	c.runFor(5 * time.Second)
	report := Report{Generation: 1}
	for _, survivor := range survivors {
		commitIndex := uint64(len(survivor.log))
		report.Shards = append(report.Shards, reform.ShardRecovery{
			ID: base.ShardID(survivor.id), CompleteIndex: commitIndex, CommitIndex: commitIndex, LastIndex: commitIndex + uint64(len(survivor.uncommitted)), Term: 1 << 21,
		})
		c.startNode(survivor.id, survivor.term, survivor.log).isLost = true
	}
	c.mustSucceed(c.search.searchAllShards(c.t.Context(), &report, testReaders))
	for _, survivor := range survivors {
		c.startNode(survivor.id, 1<<21, slices.Concat(survivor.log, survivor.uncommitted))
	}
	c.beginRedo(report)
	if c.remainingCallCount = c.random.IntN(40); c.runRedo(&report, math.MaxInt) != nil {
		c.mustSucceed(c.runRedo(&report, math.MaxInt))
	}
	c.runFor(8 * time.Second)
	// A refused direct write cannot be reverted if it has set a key.
	c.expectAtomicReplay(slices.DeleteFunc(payments, func(sent *payment) bool {
		return len(sent.operations) > len(c.readCounters(sent)) &&
			slices.ContainsFunc(report.Transactions, func(suspect Suspect) bool { return string(suspect.ID) == string(sent.id) })
	}))
}
