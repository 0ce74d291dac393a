package checksum

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const linkDelay = time.Millisecond

// testCluster has one Exchange for each node. Its shards are assigned to the nodes in turn.
type testCluster struct {
	t         *testing.T
	exchanges []*Exchange
	leaders   []base.NodeID
	shards    []testkit.MapStore
	sums      []record.Checksum
	isLost    func(lane transport.Lane, from, to base.NodeID) bool

	packetCount, byteCount atomic.Int64
}

func newTestCluster(t *testing.T, nodeCount, shardCount int) *testCluster {
	c := &testCluster{t: t, sums: make([]record.Checksum, shardCount)}
	for index := range shardCount {
		c.leaders, c.shards = append(c.leaders, base.NodeID(index%nodeCount+1)), append(c.shards, testkit.MapStore{})
	}
	for _, node := range c.leaders[:nodeCount] {
		c.exchanges = append(c.exchanges, &Exchange{Node: node, ListRelays: func() []base.NodeID { return slices.Clone(c.leaders[:nodeCount]) },
			Send: func(lane transport.Lane, to base.NodeID, packet []byte) bool {
				return c.sendPacket(lane, node, to, packet)
			}})
	}
	return c
}

func (c *testCluster) sendPacket(lane transport.Lane, from, to base.NodeID, packet []byte) bool {
	c.packetCount.Add(1)
	c.byteCount.Add(int64(len(packet)))
	if c.isLost != nil && c.isLost(lane, from, to) {
		return false
	}
	time.AfterFunc(linkDelay, func() {
		if err := c.exchanges[to-1].Receive(lane, from, packet); err != nil {
			c.t.Error(err)
		}
	})
	return true
}

// addTransactions adds whole transactions on three shards, each at a random step of its commit.
func (c *testCluster) addTransactions(count int) {
	random, shardCount := rand.New(rand.NewPCG(1, 2)), len(c.shards)
	for number := range count {
		id, attempt := fmt.Appendf(nil, "payment-%028d", number), record.Attempt{Generation: 1, Term: 2, Sequence: record.CountedFlag | uint64(number)}
		homeSlot := base.ComputeSlot(id)
		transaction := record.Transaction{Outcome: record.OutcomeStaged, Attempt: attempt, Coordinator: 1}
		shardIndex := random.IntN(shardCount)
		for range 3 {
			shardIndex = (shardIndex + 1 + random.IntN(shardCount/3)) % shardCount
			slot, _ := base.GetSlotRange(base.ShardID(shardIndex+1), shardCount)
			vote := record.Intent{Coordinator: 1, ID: id, Attempt: attempt, Participant: record.Participant{Slot: slot}}
			if random.IntN(2) == 0 {
				vote.State = record.VoteCommitted
				c.sums[shardIndex] += record.ComputeTerm(homeSlot, attempt, slot)
			}
			c.shards[shardIndex].Set(record.AppendKey(nil, slot, record.KindIntent, id), record.AppendIntent(nil, &vote))
			transaction.Participants = append(transaction.Participants, vote.Participant)
		}
		homeIndex := base.FindShard(homeSlot, shardCount) - 1
		if random.IntN(2) == 0 {
			c.sums[homeIndex] -= record.SumTerms(homeSlot, attempt, transaction.Participants)
			transaction.Outcome, transaction.Participants = record.OutcomeCommitted, nil
		}
		c.shards[homeIndex].Set(record.AppendTransactionKey(nil, id), record.AppendTransaction(nil, &transaction))
	}
}

func (c *testCluster) computeTotal() (total record.Checksum, err error) {
	pins := make([]*Pin, len(c.exchanges))
	for nodeIndex, exchange := range c.exchanges {
		shards := map[base.ShardID]record.Scanner{}
		for index := nodeIndex; index < len(c.shards); index += len(c.exchanges) {
			slot, _ := base.GetSlotRange(base.ShardID(index+1), len(c.shards))
			c.shards[index].Set(record.AppendKey(nil, slot, record.KindHeader, nil), record.AppendHeader(nil, record.Header{TransactionSum: c.sums[index]}))
			shards[base.ShardID(index+1)] = c.shards[index]
		}
		pins[nodeIndex] = exchange.AddPin(c.t.Context(), PinID{Term: 1}, len(c.shards), shards, func(err error) { c.t.Error(err) })
	}
	sums, sumErrors := make([]record.Checksum, len(pins)), make([]error, len(pins))
	var members sync.WaitGroup
	for index, exchange := range c.exchanges {
		members.Go(func() { sums[index], sumErrors[index] = exchange.ComputeSum(pins[index], c.leaders) })
	}
	members.Wait()
	for _, sum := range sums {
		total += sum
	}
	return total, errors.Join(sumErrors...)
}

func (c *testCluster) expectZeroTotal() {
	c.t.Helper()
	if total, err := c.computeTotal(); total != 0 || err != nil {
		c.t.Fatalf("total = %v with error %v, expected 0", total, err)
	}
}

func TestTotalIsZeroAcrossNetworkFaults(t *testing.T) {
	for name, isLost := range map[string]func(transport.Lane, base.NodeID, base.NodeID) bool{
		"none":                 nil,
		"broken link":          func(_ transport.Lane, from, to base.NodeID) bool { return from+to == 3 },
		"one-way loss":         func(_ transport.Lane, from, to base.NodeID) bool { return from == 1 && to == 2 },
		"stalled transactions": func(lane transport.Lane, _, _ base.NodeID) bool { return lane == transport.LaneTransaction },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newTestCluster(t, 3, 12)
				c.addTransactions(4 * maxBatchLength)
				c.isLost = isLost
				c.expectZeroTotal()
			})
		})
	}
}

func TestEmptiedShardChangesTheTotal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 12)
		c.addTransactions(100)
		c.shards[4], c.sums[4] = testkit.MapStore{}, 0
		if total, err := c.computeTotal(); total == 0 || err != nil {
			t.Fatalf("total = %v with error %v, expected another total than 0", total, err)
		}
	})
}

func TestSumFailsWithoutAnAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, 3, 12)
		c.addTransactions(100)
		c.isLost = func(_ transport.Lane, from, _ base.NodeID) bool { return from == 3 }
		_, err := c.computeTotal()
		if silent, isSilent := errors.AsType[*NoAnswerError](err); !isSilent || silent.Node != 3 {
			t.Fatalf("error = %v, expected no answer of node 3", err)
		}
	})
}

func TestClusterWithoutVotesSendsNoPacket(t *testing.T) {
	c := newTestCluster(t, 8, 64)
	c.expectZeroTotal()
	if count := c.packetCount.Load(); count != 0 {
		t.Errorf("packet count = %d, expected 0", count)
	}
}

// The load is 500,000 transfers a second, whose votes last for 100 ms.
func TestRoundOf400NodesTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, maxRoundTripCount = 400, 25
		c := newTestCluster(t, nodeCount, 12_000)
		c.addTransactions(50_000)
		startTime := time.Now()
		c.expectZeroTotal()
		roundTripCount := time.Since(startTime) / (2 * linkDelay)
		t.Logf("%d round trips; each node sends %d packets with %d bytes", roundTripCount, c.packetCount.Load()/nodeCount, c.byteCount.Load()/nodeCount)
		if roundTripCount > maxRoundTripCount {
			t.Errorf("round trip count = %d, expected at most %d", roundTripCount, maxRoundTripCount)
		}
	})
}

func FuzzDecodePacket(f *testing.F) {
	seed := packet{source: 1, destination: 2, pin: PinID{3, 4, 5}, batchNumber: 6,
		queries: []record.ChecksumQuery{{Slot: 7, HomeSlot: 8, Attempt: record.Attempt{Sequence: 9}, ID: []byte("id")}},
		answers: []record.ChecksumAnswer{{IsCommitted: true}, {IsGranted: true, StagedSlots: []base.Slot{10}}}}
	f.Add(seed.encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := decodePacket(data)
		if err != nil {
			return
		}
		if again, err := decodePacket(decoded.encode()); err != nil || !reflect.DeepEqual(again, decoded) {
			t.Fatalf("second decoding = %+v, %v, expected %+v", again, err, decoded)
		}
	})
}
