package checksum

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

const (
	// maxBatchLength and maxOpenBatchCount keep the queries from delaying the transactions on the same connections.
	maxBatchLength    = 512
	maxOpenBatchCount = 32
	// An unanswered batch is sent again after a delay that doubles from minResendDelay to maxResendDelay.
	minResendDelay = 250 * time.Millisecond
	maxResendDelay = time.Second
	// answerTimeout exceeds the time in which the barrier's coordinator finds a lost member by itself.
	answerTimeout = 10 * time.Second
)

var (
	queryCounter = promauto.NewCounter(prometheus.CounterOpts{Name: "stillpoint_checksum_queries_total",
		Help: "Queries about records and votes that this node made for the transaction checksum."})
	sumSeconds = promauto.NewHistogram(prometheus.HistogramOpts{Name: "stillpoint_checksum_sum_seconds",
		Help: "Time in which this node computed its part of the transaction checksum of a cut.", Buckets: prometheus.ExponentialBuckets(0.001, 4, 8)})
)

// NoAnswerError means that a node answered neither directly nor through other nodes.
type NoAnswerError struct{ Node base.NodeID }

func (e *NoAnswerError) Error() string {
	return fmt.Sprintf("node %d answered no query within %v", e.Node, answerTimeout)
}

// Exchange sends the queries of one node, and answers those of others from its pins. It is safe for concurrent use.
type Exchange struct {
	Node base.NodeID
	// Send transmits a packet to the Receive of another node. It may lose the packet, and must not block.
	Send func(lane transport.Lane, to base.NodeID, packet []byte) bool
	// ListRelays returns the nodes that may forward a packet around a broken link.
	ListRelays func() []base.NodeID

	// pins maps a PinID to its *Pin, and openBatches the number of a batch to its openBatch.
	pins, openBatches sync.Map
	batchCount        atomic.Uint64
}

type openBatch struct {
	request *packet
	answers chan []record.ChecksumAnswer
}

// AddPin answers queries from shards, which are some of shardCount, until ctx ends. It reads nothing.
func (e *Exchange) AddPin(ctx context.Context, id PinID, shardCount int, shards map[base.ShardID]record.Scanner, onReadError func(error)) *Pin {
	pin := &Pin{id: id, shardCount: shardCount, shards: make(map[base.ShardID]pinnedShard, len(shards)), ctx: ctx, onReadError: onReadError}
	for shard, records := range shards {
		pin.shards[shard] = pinnedShard{records, sync.OnceValues(func() (*record.ShardState, error) {
			startSlot, _ := base.GetSlotRange(shard, shardCount)
			return record.ReadChecksumState(records, startSlot)
		})}
	}
	e.pins.Store(id, pin)
	context.AfterFunc(ctx, func() { e.pins.CompareAndDelete(id, pin) })
	return pin
}

// ComputeSum returns what the shards of pin contribute to the total. leaders holds the node that has pinned
// shard i+1 at index i. Only the nodes that share an unfinished transaction with pin get a packet.
func (e *Exchange) ComputeSum(pin *Pin, leaders []base.NodeID) (record.Checksum, error) {
	defer prometheus.NewTimer(sumSeconds).ObserveDuration()
	if len(leaders) != pin.shardCount {
		return 0, fmt.Errorf("leaders has %d elements, expected %d", len(leaders), pin.shardCount)
	}
	states, err := pin.listStates(func(shard base.ShardID) bool { return leaders[shard-1] == e.Node })
	if err != nil {
		return 0, err
	}
	return record.ComputeChecksum(states, func(queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
		return e.sendQueries(pin, leaders, queries)
	})
}

func (e *Exchange) sendQueries(pin *Pin, leaders []base.NodeID, queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
	queryCounter.Add(float64(len(queries)))
	indexesByNode := map[base.NodeID][]int{}
	for index := range queries {
		leader := leaders[base.FindShard(queries[index].Slot, len(leaders))-1]
		indexesByNode[leader] = append(indexesByNode[leader], index)
	}
	answers := make([]record.ChecksumAnswer, len(queries))
	batches, ctx := errgroup.WithContext(pin.ctx)
	batches.SetLimit(maxOpenBatchCount)
	for node, nodeIndexes := range indexesByNode {
		for indexes := range slices.Chunk(nodeIndexes, maxBatchLength) {
			batches.Go(func() error {
				batch := make([]record.ChecksumQuery, len(indexes))
				for position, index := range indexes {
					batch[position] = queries[index]
				}
				received, err := e.sendBatch(ctx, pin, node, batch)
				for position := range received {
					answers[indexes[position]] = received[position]
				}
				return err
			})
		}
	}
	return answers, batches.Wait()
}

func (e *Exchange) sendBatch(ctx context.Context, pin *Pin, node base.NodeID, queries []record.ChecksumQuery) ([]record.ChecksumAnswer, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if node == e.Node {
		return record.AnswerChecksumQueries(pin, queries)
	}
	request := &packet{source: e.Node, destination: node, pin: pin.id, batchNumber: e.batchCount.Add(1), queries: queries}
	batch := openBatch{request, make(chan []record.ChecksumAnswer, 1)}
	e.openBatches.Store(request.batchNumber, batch)
	defer e.openBatches.Delete(request.batchNumber)
	timeout := time.After(answerTimeout)
	for resendCount, delay := 0, minResendDelay; ; resendCount, delay = resendCount+1, min(2*delay, maxResendDelay) {
		e.sendRequest(request, resendCount)
		select {
		case answers := <-batch.answers:
			return answers, nil
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return nil, &NoAnswerError{node}
		case <-time.After(delay):
		}
	}
}

// sendRequest starts with the lane of transactions, on which the nodes that share one are connected already.
// A cut must depend neither on one link nor on the progress of transactions, so each resend also goes
// through a random relay, and all but the first use the lane of the barrier.
func (e *Exchange) sendRequest(request *packet, resendCount int) {
	lane, encoded := transport.LaneTransaction, request.encode()
	if resendCount > 1 {
		lane = transport.LaneBarrier
	}
	e.Send(lane, request.destination, encoded)
	if resendCount == 0 {
		return
	}
	relays := slices.DeleteFunc(e.ListRelays(), func(relay base.NodeID) bool { return relay == request.destination || relay == e.Node })
	if len(relays) > 0 {
		e.Send(lane, relays[rand.N(len(relays))], encoded)
	}
}

// Receive handles a packet that the node from has sent or forwarded. It takes ownership of encoded, and does not block.
func (e *Exchange) Receive(lane transport.Lane, from base.NodeID, encoded []byte) error {
	received, err := decodePacket(encoded)
	switch {
	case err != nil:
	case received.destination != e.Node:
		e.Send(lane, received.destination, encoded)
	case len(received.queries) > 0:
		go e.answerBatch(lane, from, &received)
	default:
		e.acceptAnswers(&received)
	}
	return err
}

// answerBatch sends nothing without the pin, because the barrier itself reports why that is gone.
func (e *Exchange) answerBatch(lane transport.Lane, from base.NodeID, request *packet) {
	stored, _ := e.pins.Load(request.pin)
	pin, isPinned := stored.(*Pin)
	if !isPinned {
		return
	}
	answers, err := record.AnswerChecksumQueries(pin, request.queries)
	if err == nil {
		response := packet{source: e.Node, destination: request.source, pin: request.pin, batchNumber: request.batchNumber, answers: answers}
		e.Send(lane, from, response.encode())
	} else if pin.ctx.Err() == nil {
		pin.onReadError(err)
	}
}

// acceptAnswers compares the pin too, because an earlier process of this node has used the same batch numbers.
func (e *Exchange) acceptAnswers(response *packet) {
	stored, _ := e.openBatches.Load(response.batchNumber)
	batch, isOpen := stored.(openBatch)
	if !isOpen || batch.request.pin != response.pin || len(batch.request.queries) != len(response.answers) {
		return
	}
	select {
	case batch.answers <- response.answers:
	default: // It answers a resend.
	}
}
