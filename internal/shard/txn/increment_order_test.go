package txn

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// executeOperation applies a plain command, and returns its reply.
func (c *testCluster) executeOperation(operation kv.Operation) (reply kv.Reply) {
	n := c.findNode(operation.Key)
	n.Propose(n.machine.GetGroup(), kv.AppendOperationsCommand(nil, n.GetTimeMillis(0), []kv.Operation{operation}, nil), false, func(result kv.Result, err error) {
		c.mustSucceed(err)
		replies, err := kv.DecodeReplies(nil, result.Payload)
		c.mustSucceed(err)
		reply = replies[0]
	})
	c.runFor(0)
	return reply
}

// Transaction i adds 2^i to the key "a", so the final value lists the increments that followed its
// expiry. They must be a suffix of the applied ones. The key "{a}count" has no expiry, and its guards
// are true only in request order.
func TestPipelinedIncrementsKeepTheirOrderAcrossAnExpiry(t *testing.T) {
	const transactionCount = 8
	newOperation := func(code kv.Code, key string, integer int64) kv.Operation {
		return kv.Operation{Code: code, Key: []byte(key), Integer: integer}
	}
	splitCount := 0
	for seed := range uint64(3000) {
		c := newTestCluster(t, seed, 4)
		c.prefersLinear = seed%2 == 0
		ttl := time.Duration(1+c.random.IntN(3)) * TickInterval
		c.executeOperation(kv.Operation{Code: kv.CodeSet, Key: []byte("a"), Value: []byte("0"), Flags: kv.FlagExpireAfter, Integer: ttl.Milliseconds()})
		var connection testConnection
		var appliedCount, appliedSum int64
		var prefixSums []int64
		var sentCount, replyCount int
		for replyCount < transactionCount || c.hasVotes() {
			switch {
			case sentCount < transactionCount && c.random.IntN(3) == 0:
				operations := []kv.Operation{newOperation(kv.CodeIncrement, "a", 1<<sentCount), newOperation(kv.CodeIncrement, "{a}count", 1)}
				expectedKind := kv.ReplyStatus
				switch c.random.IntN(8) {
				case 0:
					operations, expectedKind = append(operations, newOperation(kv.CodeIfAtLeast, "{b}absent", 1)), kv.ReplyError
				case 1:
					operations = slices.Insert(operations, 0, newOperation(kv.CodeIfAtLeast, "a", 0))
				case 2:
					operations[0] = newOperation(kv.CodeIfAtLeast, "{a}count", appliedCount)
				}
				for _, key := range []string{"b", "c"}[:c.random.IntN(3)] {
					operations = append(operations, newOperation(kv.CodeIncrement, key, 1))
				}
				if expectedKind == kv.ReplyStatus {
					appliedCount++
					if string(operations[0].Key) == "a" {
						prefixSums, appliedSum = append(prefixSums, appliedSum), appliedSum+1<<sentCount
					}
				}
				// A connection has one coordinator, which here leads one shard.
				c.begin(&connection, fmt.Sprint([]string{"{a}", "{d}"}[seed/2%2], sentCount), operations, func(reply kv.Reply, err error) {
					if err != nil || reply.Kind != expectedKind {
						t.Fatalf("seed %d: reply = %q, %v, expected kind %v", seed, reply.Bytes, err, expectedKind)
					}
					replyCount++
				})
				sentCount++
			case !c.runRandomEvent() || c.random.IntN(16) == 0:
				c.tick()
				if c.now > time.Minute {
					t.Fatalf("seed %d: transactions are unfinished after %v", seed, c.now)
				}
			}
		}
		c.runFor(ttl)
		final := c.executeOperation(newOperation(kv.CodeIncrement, "a", 0)).Integer
		if final != 0 && !slices.Contains(prefixSums, appliedSum-final) {
			t.Fatalf("seed %d: increments after the expiry = %08b, expected the highest bits of %08b", seed, final, appliedSum)
		}
		if final != 0 && final != appliedSum {
			splitCount++
		}
	}
	if splitCount < 1000 {
		t.Errorf("pipelines with increments before and after the expiry = %d, expected at least 1000", splitCount)
	}
}

func TestIncrementsOfAKeyWithoutExpiryShareTheirRounds(t *testing.T) {
	for _, test := range []struct{ shardCount, maxRoundCount int }{{4, 2}, {1, 1}} {
		c := newTestCluster(t, 0, test.shardCount)
		transfers := make([]*testTransfer, 500)
		for index := range transfers {
			transfers[index] = &testTransfer{from: -1, to: 0, amount: 1}
		}
		if roundCount := runPipeline(c, "{d}", transfers); roundCount > test.maxRoundCount || c.getBalance("a") != 500 {
			t.Errorf("%d shards: %d credits in %d rounds, expected 500 in %d", test.shardCount, c.getBalance("a"), roundCount, test.maxRoundCount)
		}
	}
}
