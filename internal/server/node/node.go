// Package node assembles one server from its subsystems, and starts and stops them in order.
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// handOverTimeout bounds the transfer of leadership after a stop signal.
	handOverTimeout = 3 * time.Second
	// stopTimeout bounds the clean-up after that. Nothing acknowledged depends on it.
	stopTimeout = 8 * time.Second
)

// ErrQuarantined means that Run moved unusable state aside. The caller starts the server again, in
// a new process image, and it then joins as a new node.
var ErrQuarantined = errors.New("the data directory's state was quarantined")

// Node holds the subsystems of a running server. features.go says when each field is set.
type Node struct {
	Config    Config
	Budget    Budget
	Logger    *slog.Logger
	Security  auth.Security
	Directory *datadir.Directory
	// ClientListener is bound from the start.
	ClientListener net.Listener
	Transport      *transport.Transport
	Admin          *admin.Server
	Member         *cluster.Member
	Pacer          *pace.Pacer
	Engine         *storage.Engine
	Host           *multiraft.Host
	Store          *kv.Service
	Transactions   *txn.Service
	Snapshots      *snapshot.Service
	Frontend       *frontend.Server
	// OpenStateMachine opens the state machine of a shard. A feature sets it in beforeHostOpen.
	OpenStateMachine multiraft.OpenStateMachineFunc

	stopFunctions, handOverFunctions []func()
	failures                         chan error
	isStopping                       atomic.Bool
}

// OnStop registers stop. The functions run in reverse order of registration.
func (n *Node) OnStop(stop func()) { n.stopFunctions = append(n.stopFunctions, stop) }

// AfterHandOver registers wait to run in a graceful stop, after leadership has moved away and while
// everything still serves.
func (n *Node) AfterHandOver(wait func()) { n.handOverFunctions = append(n.handOverFunctions, wait) }

// Go runs task in a goroutine. At the position of this call in the stop order, its context ends
// and the node waits for it.
func (n *Node) Go(task func(ctx context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	n.OnStop(func() {
		cancel()
		<-done
	})
}

// Fail stops the node with err, unless err is nil. An error that wraps base.ErrCorrupt quarantines its state.
func (n *Node) Fail(err error) {
	if err == nil {
		return
	}
	select {
	case n.failures <- err:
	default:
	}
}

// AddStatusSection adds a JSON object to the output of `stillpoint status`.
func (n *Node) AddStatusSection(name string, section cluster.StatusSection) {
	n.Member.AddStatusSection(name, section)
}

// Run runs a server until ctx ends or the server fails. It may be called once per process.
func Run(ctx context.Context, config Config) error {
	setMemoryLimit(config.MemoryBytes)
	n := &Node{Config: config, Budget: newBudget(config.MemoryBytes), Logger: slog.Default(), failures: make(chan error, 1)}
	securityContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var err error
	if n.Security, err = auth.Open(securityContext, config.Security, config.ClientAddress, config.PeerAddress, config.AdminAddress); err != nil {
		return err
	}
	if n.Directory, err = datadir.Lock(config.DataDirectory); err != nil {
		return err
	}
	defer func() { _ = n.Directory.Close() }()
	err = n.start(ctx)
	isStarted := err == nil
	if isStarted {
		err = n.waitForStop(ctx)
	}
	n.stop()
	switch {
	case errors.Is(err, multiraft.ErrDiverged):
		return n.Member.RecordDivergence(err)
	case errors.Is(err, base.ErrCorrupt), errors.Is(err, multiraft.ErrOutdatedDisk), errors.Is(err, cluster.ErrNotMember):
		path, quarantineErr := n.Directory.Quarantine()
		if quarantineErr != nil {
			return errors.Join(err, fmt.Errorf("quarantine the data directory: %w", quarantineErr))
		}
		n.Logger.Error("quarantined this node's state; it restarts as a new node and its shards are rebuilt from their other replicas", "cause", err, "path", path)
		return ErrQuarantined
	case isStarted && errors.Is(err, cluster.ErrRemoved):
		n.Logger.Info("stopped, because this node was removed from the cluster")
		return nil
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return nil
	}
	return err
}

func (n *Node) start(ctx context.Context) error {
	stages := slices.Concat(
		[]feature{(*Node).startListeners}, beforeJoin,
		[]feature{func(n *Node) error { return n.Member.Join(ctx) }, (*Node).openEngine}, beforeHostOpen,
		[]feature{(*Node).openHost, func(n *Node) error { return n.Member.Attach(ctx, n.Host, n.Engine) }}, beforeHostStart,
		[]feature{(*Node).startHost}, afterHostStart,
	)
	for _, stage := range stages {
		if err := stage(n); err != nil {
			return err
		}
	}
	n.Admin.SetStarting(false)
	n.Logger.Info("serving", "node", n.Member.GetID(), "client_address", n.ClientListener.Addr().String())
	return nil
}

// startListeners binds all three ports, loads the node's identity, and serves the peer and admin ports.
func (n *Node) startListeners() (err error) {
	var listeners [3]net.Listener
	var advertised [3]string
	for index, address := range [...]string{n.Config.ClientAddress, n.Config.PeerAddress, n.Config.AdminAddress} {
		if listeners[index], err = net.Listen("tcp", address); err != nil {
			return err
		}
		n.OnStop(func() { _ = listeners[index].Close() })
		advertised[index] = n.Config.getAdvertisedAddress(address, listeners[index])
	}
	n.ClientListener = listeners[0]
	if n.Member, err = cluster.Open(cluster.Config{
		Directory:     n.Directory,
		Endpoint:      topology.Endpoint{ClientAddress: advertised[0], PeerAddress: advertised[1], AdminAddress: advertised[2], Zone: n.Config.Zone},
		JoinAddresses: n.Config.JoinAddresses,
		RebuildDelay:  n.Config.RebuildDelay,
		Logger:        n.Logger,
	}); err != nil {
		return err
	}
	n.Transport = transport.New(listeners[1], transport.Options{Resolve: n.Member.ResolveAddress, Certificates: n.Security.Certificates})
	n.OnStop(func() { _ = n.Transport.Close() })
	n.Member.Listen(n.Transport)
	adminHost, _, _ := net.SplitHostPort(n.Config.AdminAddress)
	n.Admin = admin.NewServer(admin.Options{
		Security:        n.Security,
		AllowedHosts:    []string{n.Config.AdvertiseHost, adminHost},
		Transport:       n.Transport,
		GetCoordinator:  n.getCoordinatorID,
		CheckReady:      n.checkReady,
		RetryableErrors: []error{cluster.ErrNotCoordinator},
	})
	n.Admin.SetStarting(true)
	n.Member.HandleRoutes(n.Admin)
	go func() { n.Fail(n.Admin.Serve(listeners[2])) }()
	n.OnStop(func() { _ = n.Admin.Close() })
	return nil
}

func (n *Node) getCoordinatorID() (id base.NodeID) {
	if current := n.Member.GetTopology(); current != nil {
		id, _ = current.GetCoordinator()
	}
	return id
}

func (n *Node) checkReady() error {
	switch {
	case n.Member.GetTopology() == nil:
		return cluster.ErrNotInitialized
	case n.isStopping.Load():
		return errors.New("this node is stopping")
	case !n.Member.IsReady():
		return errors.New("some replicas of this node have not found their leader yet")
	}
	return nil
}

func (n *Node) openEngine() (err error) {
	n.Pacer = pace.New(pace.Options{})
	if n.Engine, err = storage.Open(n.Directory.GetEnginePath(), storage.Options{MemoryBytes: n.Budget.EngineBytes, Pacer: n.Pacer}); err != nil {
		return err
	}
	n.closeOnStop("storage engine", n.Engine.Close)
	return nil
}

func (n *Node) openHost() (err error) {
	if n.Host, err = multiraft.Open(multiraft.Config{
		Node:         n.Member.GetID(),
		LogDirectory: n.Directory.GetLogPath(),
		Engine:       n.Engine,
		Transport:    n.Transport,
		Pacer:        n.Pacer,
		MemoryBytes:  n.Config.MemoryBytes,
		Logger:       n.Logger,
		OpenStateMachine: func(group base.GroupID, reader storage.Reader) (multiraft.StateMachine, error) {
			if group == base.SystemGroup {
				return n.Member.OpenStateMachine(reader)
			}
			return n.OpenStateMachine(group, reader)
		},
	}); err != nil {
		return err
	}
	// The host stops first, which fails the requests that the member's goroutines wait for.
	n.closeOnStop("membership", n.Member.Close)
	n.closeOnStop("replication", n.Host.Close)
	return nil
}

func (n *Node) startHost() error {
	n.Host.Start()
	n.Member.Start()
	return nil
}

func (n *Node) closeOnStop(name string, closeSubsystem func() error) {
	n.OnStop(func() {
		if err := closeSubsystem(); err != nil {
			n.Logger.Warn("error while stopping", "subsystem", name, "error", err)
		}
	})
}

// waitForStop returns the error that stops the node, or nil after a graceful hand-over.
func (n *Node) waitForStop(ctx context.Context) (err error) {
	select {
	case err = <-n.Host.Failed():
	case err = <-n.Member.Failed():
	case err = <-n.failures:
	case <-ctx.Done():
	}
	n.isStopping.Store(true)
	if err == nil || errors.Is(err, cluster.ErrRemoved) {
		n.Logger.Info("handing leadership over")
		handOverContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverTimeout)
		defer cancel()
		if err := n.Host.HandOverLeadership(handOverContext); err != nil {
			n.Logger.Warn("stopping without a complete hand-over", "error", err)
		}
		for _, wait := range n.handOverFunctions {
			wait()
		}
	}
	return err
}

// stop runs the stop functions. It gives up after stopTimeout, because one may wait for a hung
// disk or repository, and the process is about to end.
func (n *Node) stop() {
	done := make(chan struct{})
	go func() {
		defer close(done)
		for _, stop := range slices.Backward(n.stopFunctions) {
			stop()
		}
	}()
	select {
	case <-done:
	case <-time.After(stopTimeout):
		n.Logger.Warn("stopping without a complete clean-up", "timeout", stopTimeout)
	}
}
