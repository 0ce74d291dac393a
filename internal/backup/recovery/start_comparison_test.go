package recovery

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// findMismatches runs the comparison of each node, with all shards unchecked.
func (c *testCluster) findMismatches() (mismatched []base.ShardID) {
	for self := range c.nodes {
		run := newComparisonRun(&c.search, 1)
		run.getRecoveryTerm = func(base.ShardID) uint64 { return 0 }
		for shard := base.ShardID(1); int(shard) <= len(c.nodes); shard++ {
			c.mustSucceed(c.readShard(base.NewGroupID(1, shard), func(records record.Scanner) error {
				startSlot, _ := base.GetSlotRange(shard, len(c.nodes))
				votes, err := kv.ReadVotes(records, startSlot)
				run.addShard(base.NodeID(shard), shardVotes{Group: base.NewGroupID(1, shard), Votes: votes, IsUnchecked: true})
				return err
			}))
		}
		shards, err := run.findMismatches(c.t.Context(), base.NodeID(self+1))
		c.mustSucceed(err)
		mismatched = append(mismatched, shards...)
	}
	return mismatched
}

func TestStartComparisonFindsNoMismatchAfterAPowerLoss(t *testing.T) {
	for seed := range uint64(50) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, seed)
				c.sendRandomPayments(nil)
				c.restartFromCopies(func(node *testNode) int { return len(node.log) })
				if mismatched := c.findMismatches(); len(mismatched) > 0 {
					t.Errorf("mismatched shards = %v, expected none", mismatched)
				}
			})
		})
	}
}

func TestLateRedoOverwritesAKeyOnlyOnAShardThatHasNotServed(t *testing.T) {
	for name, test := range map[string]struct {
		isClosedUntilRedo, hasPassedEarlierCheck bool
		expected                                 string
	}{"closed": {true, false, "2"}, "open": {false, false, "1"}, "closed again": {true, true, "1"}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newRedoCluster(t, 0)
				c.mustCommit("{b}1 SET {c} 1 SET {d} 1")
				entryCount := len(c.nodes[2].log)
				c.mustCommit("{b}2 SET {c} 2 SET {d} 2")
				openMillis := c.nodes[2].GetTimeMillis(0)
				c.restartFromCopies(func(node *testNode) int {
					if node == c.nodes[2] {
						return entryCount
					}
					return len(node.log)
				})
				if mismatched := c.findMismatches(); len(mismatched) == 0 {
					t.Error("no shard is mismatched, expected those of the second transaction")
				}
				if c.isClosedUntilRedo = test.isClosedUntilRedo; test.hasPassedEarlierCheck {
					step := kv.RedoStep{Kind: kv.RedoSeal, Key: kv.AttemptKey{Coordinator: openTimeCoordinator, Sequence: uint64(openMillis)}}
					_, err := c.executeCommand(base.NewGroupID(1, 3), kv.EncodeRedoCommand([]kv.RedoStep{step}))
					c.mustSucceed(err)
				}
				c.runLateRedo()
				c.expectValues("{c}", "2", "{d}", test.expected)
			})
		})
	}
}
