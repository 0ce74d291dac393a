package recovery

import (
	"context"
	"fmt"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Transactions start and commit between the reads of any two shards.
func TestSettledTotalIsExactUnderLoad(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, expected, paymentCount := newRedoCluster(t, seed), record.Checksum(seed%2*7), 0
				c.nodes[0].Propose(base.NewGroupID(1, 1), kv.EncodeShareCommand(1, expected), true, func(kv.Result, error) {})
				c.runFor(time.Second)
				total, err := computeSettledTotal(t.Context(), func(lastAttempts map[base.ShardID]record.Attempt) (sums []shardSum, err error) {
					c.runFor(pollInterval)
					for shard := base.ShardID(1); int(shard) <= len(c.nodes); shard++ {
						if paymentCount++; paymentCount > 400 {
							return nil, fmt.Errorf("the sums still change after %d payments", paymentCount)
						}
						c.sendPayment(c.newPayment(paymentCount))
						c.runEvents(c.random.IntN(30))
						c.mustSucceed(c.readShard(base.NewGroupID(1, shard), func(records record.Scanner) error {
							sum, err := readShardSum(records, shard, len(c.nodes), lastAttempts)
							sum.EvidenceEnd = math.MaxUint64
							sums = append(sums, sum)
							return err
						}))
					}
					return sums, nil
				})
				if total != expected || err != nil {
					t.Errorf("total = %v with error %v, expected %v", total, err, expected)
				}
			})
		})
	}
}

// The load ends after seed payments, the last of which are undecided during the first passes. Odd seeds have a loss.
func TestIdleTotalMatchesOnlyWithoutALoss(t *testing.T) {
	for seed := range uint64(12) {
		synctest.Test(t, func(t *testing.T) {
			c, lostTotal, paymentCount := newRedoCluster(t, seed), record.Checksum(seed%2*7), 0
			c.nodes[0].Propose(base.NewGroupID(1, 1), kv.EncodeShareCommand(1, lostTotal), true, func(kv.Result, error) {})
			isMatch := waitForIdleTotal(t.Context(), 0, func() (sums []shardSum, err error) {
				c.runFor(time.Second)
				for shard := base.ShardID(1); int(shard) <= len(c.nodes); shard++ {
					if paymentCount++; paymentCount <= int(seed) {
						c.sendPayment(c.newPayment(paymentCount))
						c.runEvents(c.random.IntN(30))
					}
					c.mustSucceed(c.readShard(base.NewGroupID(1, shard), func(records record.Scanner) error {
						sum, err := readStoredSum(records, shard, len(c.nodes))
						sums = append(sums, sum)
						return err
					}))
				}
				return sums, nil
			})
			if isMatch != (lostTotal == 0) {
				t.Errorf("seed %d: isMatch = %t with the lost total %v", seed, isMatch, lostTotal)
			}
		})
	}
}

func TestAwaitedRoundDoesNotWaitForAFailingBarrier(t *testing.T) {
	for isAwaited, expectedDuration := range map[bool]time.Duration{true: awaitedBarrierTimeout, false: checksumTimeout} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			total, err := computeWithFallback(t.Context(), func() bool { return isAwaited }, func(ctx context.Context) (record.Checksum, error) {
				_ = syncutil.Sleep(ctx, checksumTimeout)
				return 0, context.DeadlineExceeded
			}, func(context.Context) (record.Checksum, error) { return 7, nil })
			if duration := time.Since(startTime); total != 7 || err != nil || duration != expectedDuration {
				t.Errorf("isAwaited = %t: total = %v with error %v after %v, expected 7 after %v", isAwaited, total, err, duration, expectedDuration)
			}
		})
	}
}
