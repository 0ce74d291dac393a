package nodesim

import (
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	dataDirectory                   = "/data"
	clientPort, peerPort, adminPort = ":7000", ":7001", ":7002"
	// maxNoticeDelay is how long a peer's kernel may take to find that a connection's other end has lost power.
	maxNoticeDelay = 10 * time.Second
)

// machine is a host with a disk, and a supervisor for its server.
type machine struct {
	site *site
	host string
	// isClaimed is set while an action stops or starts the server.
	isClaimed atomic.Bool
	// cpuNanos is the CPU time that the server reports. Only actions add to it.
	cpuNanos atomic.Int64

	mutex   sync.Mutex
	config  node.Config
	disk    *device.Disk
	process *process
	// exitErr is the error with which the last process has ended by itself.
	exitErr error
}

type process struct {
	sockets *device.Sockets
	store   *device.StoreClient
	// terminate is SIGTERM.
	terminate context.CancelFunc
	exited    chan struct{}
	logLevel  slog.LevelVar
}

// start starts the server, unless it runs.
func (m *machine) start() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process == nil {
		m.startLocked()
	}
}

func (m *machine) startLocked() {
	s := m.site.simulation
	s.Trace.Info("starting the server", "host", m.host)
	ctx, terminate := context.WithCancel(context.Background())
	p := &process{sockets: s.network.NewSockets(m.host), store: s.store.NewClient(m.host), terminate: terminate, exited: make(chan struct{})}
	config, environment := m.config, node.Environment{
		Listen: p.sockets.Listen, Dial: p.sockets.Dial, FileSystem: m.disk,
		ListenDatagrams:           p.sockets.ListenDatagrams,
		MinDatagramNodeCount:      s.minDatagramNodeCount,
		OpenRepositoryDriver:      p.store.OpenDriver,
		CreateRepositoryDirectory: func(string) error { return nil },
		Seed:                      s.Seed<<32 + m.site.startCount.Add(1),
		GetCPUTime:                func() time.Duration { return time.Duration(m.cpuNanos.Load()) },
		Metrics:                   prometheus.NewRegistry(),
		Logger:                    slog.New(leveledHandler{s.Trace.With("host", m.host).Handler(), &p.logLevel}),
	}
	m.process, m.exitErr = p, nil
	go func() {
		defer close(p.exited)
		err := node.Run(ctx, config, environment)
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if m.process != p {
			return
		}
		s.Trace.Info("the server has exited", "host", m.host, "error", err)
		m.endProcess(0, (*device.Disk).Clone)
		if !errors.Is(err, node.ErrQuarantined) {
			m.exitErr = err
		} else if ctx.Err() == nil {
			m.startLocked()
		}
	}()
}

// endProcess detaches the process from all devices. Goroutines cannot be killed, so they shut down on
// the former disk, where nothing observes them.
func (m *machine) endProcess(noticeDelay time.Duration, cloneDisk func(*device.Disk) *device.Disk) *process {
	p := m.process
	if p != nil {
		p.logLevel.Set(math.MaxInt32)
		p.sockets.Close(noticeDelay)
		p.store.Disconnect()
	}
	m.process, m.disk = nil, cloneDisk(m.disk)
	return p
}

func (m *machine) crash(event string, noticeDelay time.Duration, cloneDisk func(*device.Disk) *device.Disk) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.site.Trace.Info(event, "host", m.host)
	if p := m.endProcess(noticeDelay, cloneDisk); p != nil {
		p.terminate()
	}
}

func (m *machine) kill() { m.crash("killing the server", 0, (*device.Disk).Clone) }

func killServers(machines []*machine) {
	for _, m := range machines {
		m.kill()
	}
}

func (m *machine) cutPower(random *rand.Rand) {
	m.crash("cutting the power", drawDuration(random, time.Second, maxNoticeDelay), func(disk *device.Disk) *device.Disk { return disk.CloneAfterPowerLoss(random) })
}

func (m *machine) replaceDisk(disk *device.Disk) {
	m.crash("replacing the disk", time.Second, func(*device.Disk) *device.Disk { return disk })
}

// stop ends the server gracefully.
func (m *machine) stop() {
	if p, _ := m.getProcess(); p != nil {
		p.terminate()
		<-p.exited
	}
}

// getProcess returns the running process, or else nil and exitErr.
func (m *machine) getProcess() (*process, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process, m.exitErr
}

func (m *machine) getDisk() *device.Disk {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.disk
}

// editConfig changes the flags of the next start.
func (m *machine) editConfig(edit func(*node.Config)) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	edit(&m.config)
}

// leveledHandler drops the records below level.
type leveledHandler struct {
	slog.Handler
	level slog.Leveler
}

func (h leveledHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= h.level.Level()
}

func (h leveledHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return leveledHandler{h.Handler.WithAttrs(attributes), h.level}
}
