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
	socket                 *socketModel
	arrivalTime, startTime time.Time
}

// socketModel has the arrival times of the unread writes of a connection.
type socketModel struct {
	arrivalTimes chan time.Time
	sendTime     time.Time
	pendingCount int
}

// loadModel is an open loop of rate transfers in each millisecond, or a closed loop of concurrency transfers.
type loadModel struct {
	rate, concurrency, cost int
	byteCount               int
	isPlain                 bool
	// batchSize makes each connection a closed loop that sends that many transfers, and then awaits all their replies.
	batchSize               int
	sockets                 []*socketModel
	sentCount, pendingCount int
	// refusedCount, maxRefusalDelay and delays cover the last call of nodeModel.runFor.
	refusedCount    int
	maxRefusalDelay time.Duration
	delays          []time.Duration
	// maxAdmissionDelay is the longest time from the arrival of a write until its admission.
	maxAdmissionDelay time.Duration
}

func (l *loadModel) sendWrites(socket *socketModel, count int) {
	l.pendingCount, l.sentCount = l.pendingCount+count, l.sentCount+count
	socket.pendingCount, socket.sendTime = socket.pendingCount+count, time.Now()
	for range count {
		socket.arrivalTimes <- socket.sendTime
	}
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
		load.rate, load.concurrency, load.batchSize = 0, 0, 0
		for _, socket := range load.sockets {
			close(socket.arrivalTimes)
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
		client, socket := n.pacer.GetAdmission().NewClient(), &socketModel{arrivalTimes: make(chan time.Time, 400_000/connectionCount)}
		client.SetUser(userName)
		client.SetBacklogSource(func() Backlog {
			n.mutex.Lock()
			defer n.mutex.Unlock()
			return Backlog{Cost: len(socket.arrivalTimes) * load.cost, QuietDuration: time.Since(socket.sendTime)}
		})
		load.sockets = append(load.sockets, socket)
		go n.readSocket(socket, client, resource, load)
	}
	n.loads = append(n.loads, load)
	return load
}

// readSocket acts as the reader of a connection.
func (n *nodeModel) readSocket(socket *socketModel, client *Client, resource *resourceModel, load *loadModel) {
	requestCount := 0
	for arrivalTime := range socket.arrivalTimes {
		requestCount++
		next, write := &modelWrite{load: load, socket: socket, arrivalTime: arrivalTime}, Write{Cost: load.cost, ByteCount: load.byteCount, IsPlain: load.isPlain, NodeCount: 3}
		write.AddShard(base.ShardID(resource.firstShard+1+requestCount%resource.shardCount), resource.peer)
		var err error
		if !client.TryAdmit(&next.permit, &write) {
			client.ReleaseCredit()
			err = client.Admit(&next.permit, &write, arrivalTime, len(socket.arrivalTimes)*write.Cost)
		}
		if len(socket.arrivalTimes) == 0 {
			client.ReleaseCredit()
		}
		n.mutex.Lock()
		if err == nil {
			next.startTime, resource.queue = time.Now(), append(resource.queue, next)
			load.maxAdmissionDelay = max(load.maxAdmissionDelay, time.Since(arrivalTime))
		} else {
			load.pendingCount, socket.pendingCount = load.pendingCount-1, socket.pendingCount-1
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
				load.sendWrites(load.sockets[(load.sentCount+1)%len(load.sockets)], 1)
			}
			for index := 0; load.batchSize > 0 && index < len(load.sockets); index++ {
				if load.sockets[index].pendingCount == 0 {
					load.sendWrites(load.sockets[index], load.batchSize)
				}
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
		finished.socket.pendingCount--
		finished.load.delays, r.queue = append(finished.load.delays, time.Since(finished.arrivalTime)), r.queue[1:]
	}
}
