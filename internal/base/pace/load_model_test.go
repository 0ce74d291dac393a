package pace

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// resourceModel finishes capacity transfers in each millisecond, in order, each baseDelay or more after its admission.
type resourceModel struct {
	baseDelay time.Duration
	capacity  int
	// isBatching adds the service time of all queued writes to baseDelay, so that the rate only approaches capacity.
	isBatching bool
	// Its writes use shardCount shards after firstShard, which peer leads.
	firstShard, shardCount int
	peer                   base.NodeID
	queue                  []*modelWrite
}

type modelWrite struct {
	permit                 Permit
	load                   *loadModel
	arrivalTime, startTime time.Time
}

// loadModel is an open loop of rate transfers in each millisecond, or a closed loop of concurrency transfers.
type loadModel struct {
	rate, concurrency, cost int
	byteCount               int
	isPlain                 bool
	sockets                 []chan time.Time
	sentCount, pendingCount int
	// refusedCount, maxRefusalDelay and delays cover the last call of nodeModel.runFor.
	refusedCount    int
	maxRefusalDelay time.Duration
	delays          []time.Duration
	// maxAdmissionDelay is the longest time from the arrival of a write until its admission.
	maxAdmissionDelay time.Duration
}

func (l *loadModel) getP99() time.Duration {
	return slices.Sorted(slices.Values(l.delays))[len(l.delays)*99/100]
}

// nodeModel runs an AdmissionController on the clock of synctest.
type nodeModel struct {
	pacer     *Pacer
	mutex     sync.Mutex
	resources []*resourceModel
	loads     []*loadModel
}

func runNodeModel(t *testing.T, test func(*testing.T, *nodeModel)) {
	synctest.Test(t, func(t *testing.T) {
		n := &nodeModel{pacer: New(Options{})}
		defer n.stop()
		test(t, n)
	})
}

func (n *nodeModel) stop() {
	for _, load := range n.loads {
		load.rate, load.concurrency = 0, 0
		for _, socket := range load.sockets {
			close(socket)
		}
	}
	for _, resource := range n.resources {
		resource.capacity, resource.baseDelay = 1000, 0
	}
	n.runFor(2 * time.Second)
}

func (n *nodeModel) addLoad(resource *resourceModel, userName string, connectionCount int) *loadModel {
	load := &loadModel{cost: TransferCost}
	if !slices.Contains(n.resources, resource) {
		n.resources = append(n.resources, resource)
	}
	for range connectionCount {
		client, socket := n.pacer.GetAdmission().NewClient(), make(chan time.Time, 400_000/connectionCount)
		client.SetUser(userName)
		load.sockets = append(load.sockets, socket)
		go n.readSocket(socket, client, resource, load)
	}
	n.loads = append(n.loads, load)
	return load
}

// readSocket acts as the reader of a connection.
func (n *nodeModel) readSocket(socket chan time.Time, client *Client, resource *resourceModel, load *loadModel) {
	requestCount := 0
	for arrivalTime := range socket {
		requestCount++
		next, write := &modelWrite{load: load, arrivalTime: arrivalTime}, Write{Cost: load.cost, ByteCount: load.byteCount, IsPlain: load.isPlain, NodeCount: 3}
		write.AddShard(base.ShardID(resource.firstShard+1+requestCount%resource.shardCount), resource.peer)
		var err error
		if !client.TryAdmit(&next.permit, &write) {
			client.ReleaseCredit()
			err = client.Admit(&next.permit, &write, arrivalTime, len(socket)*write.Cost)
		}
		if len(socket) == 0 {
			client.ReleaseCredit()
		}
		n.mutex.Lock()
		if err == nil {
			next.startTime, resource.queue = time.Now(), append(resource.queue, next)
			load.maxAdmissionDelay = max(load.maxAdmissionDelay, time.Since(arrivalTime))
		} else {
			load.pendingCount--
			load.refusedCount, load.maxRefusalDelay = load.refusedCount+1, max(load.maxRefusalDelay, time.Since(arrivalTime))
		}
		n.mutex.Unlock()
	}
}

func (n *nodeModel) runFor(duration time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, load := range n.loads {
		load.refusedCount, load.maxRefusalDelay, load.delays = 0, 0, nil
	}
	for range duration.Milliseconds() {
		for _, load := range n.loads {
			for range max(load.rate, load.concurrency-load.pendingCount) {
				load.pendingCount++
				load.sentCount++
				load.sockets[load.sentCount%len(load.sockets)] <- time.Now()
			}
		}
		for _, resource := range n.resources {
			resource.finishWrites()
		}
		n.mutex.Unlock()
		time.Sleep(time.Millisecond)
		synctest.Wait()
		n.mutex.Lock()
	}
}

func (r *resourceModel) finishWrites() {
	minDelay := r.baseDelay
	if r.isBatching {
		minDelay += time.Duration(len(r.queue)/r.capacity) * time.Millisecond
	}
	for count := 0; count < r.capacity && len(r.queue) > 0 && time.Since(r.queue[0].startTime) >= minDelay; count++ {
		finished := r.queue[0]
		finished.permit.Finish(true)
		finished.load.pendingCount--
		finished.load.delays, r.queue = append(finished.load.delays, time.Since(finished.arrivalTime)), r.queue[1:]
	}
}
