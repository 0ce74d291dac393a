package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	pollInterval = 200 * time.Microsecond
	// minBusyCores is the CPU usage of the process below which the poller stays off: goroutines rarely
	// queue then, and the wake-ups of its timer would slow down a machine with many processes.
	minBusyCores      = 0.1
	cpuSampleInterval = time.Second
)

// poller reads the connections of LaneBarrier ahead of the process's other work.
//
// The Go scheduler polls the network only when a processor has nothing to run, or every 10 ms, and
// then queues the readers last. It checks timers at every goroutine switch, and runs a timer's
// goroutine next. So the poller is a timer that reads and handles the messages itself
// (journal/barrier-under-saturation.md).
type poller struct {
	mutex sync.Mutex
	timer *time.Timer
	// endTime is when polling stops.
	endTime time.Time
	// isBusy is set if the process used minBusyCores in the last cpuSampleInterval.
	isBusy atomic.Bool
	// descriptors[i] belongs to connections[i]. It only selects the connections to read, so it does
	// no harm if the descriptor has been closed or reused.
	connections []polledConnection
	descriptors []unix.PollFd
}

type polledConnection struct {
	link       *link
	connection *connection
}

// startPoller returns an inactive poller, which samples the CPU usage until ctx ends.
func startPoller(ctx context.Context) *poller {
	p := &poller{}
	p.timer = time.AfterFunc(time.Hour, p.poll)
	p.timer.Stop()
	go p.sampleCPUUsage(ctx)
	return p
}

func (p *poller) sampleCPUUsage(ctx context.Context) {
	ticker := time.NewTicker(cpuSampleInterval)
	defer ticker.Stop()
	for {
		startTime, startCPUTime := time.Now(), base.GetProcessCPUTime()
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return
		}
		p.isBusy.Store((base.GetProcessCPUTime() - startCPUTime).Seconds() >= minBusyCores*time.Since(startTime).Seconds())
	}
}

// PrioritizeBarrierLane makes a busy process handle the messages of LaneBarrier ahead of its
// runnable goroutines for duration, which replaces that of earlier calls and may be 0.
func (t *Transport) PrioritizeBarrierLane(duration time.Duration) {
	p := t.poller
	if duration > 0 && !p.isBusy.Load() {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	if duration > 0 && now.After(p.endTime) {
		p.timer.Reset(pollInterval)
	}
	p.endTime = now.Add(duration)
}

func (p *poller) addConnection(link *link, connection *connection) {
	descriptor := unix.PollFd{Fd: -1, Events: unix.POLLIN} // poll ignores -1, which stays if the socket is closed.
	_ = connection.socket.raw.Control(func(number uintptr) { descriptor.Fd = int32(number) })
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.connections, p.descriptors = append(p.connections, polledConnection{link, connection}), append(p.descriptors, descriptor)
}

func (p *poller) removeConnection(link *link, connection *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.connections, polledConnection{link, connection})
	p.connections, p.descriptors = slices.Delete(p.connections, index, index+1), slices.Delete(p.descriptors, index, index+1)
}

func (p *poller) poll() {
	for _, readable := range p.listReadable() {
		if readable.connection.readMutex.TryLock() {
			readable.link.readFrames(readable.connection)
			readable.connection.readMutex.Unlock()
		}
	}
}

// listReadable also schedules the next poll, so that a handler that blocks delays no other connection.
func (p *poller) listReadable() (readable []polledConnection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Now().After(p.endTime) {
		return nil
	}
	p.timer.Reset(pollInterval)
	if pollNonblocking(p.descriptors) <= 0 {
		return nil
	}
	for index, descriptor := range p.descriptors {
		if descriptor.Revents != 0 {
			readable = append(readable, p.connections[index])
		}
	}
	return readable
}
