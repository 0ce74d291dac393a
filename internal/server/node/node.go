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

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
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

// Node holds the subsystems of a running server. start says when each field is set.
type Node struct {
	Config         Config
	Environment    Environment
	Budget         Budget
	Logger         *slog.Logger
	Security       auth.Security
	Directory      *datadir.Directory
	ClientListener net.Listener
	Transport      *transport.Transport
	Admin          *admin.Server
	Member         *cluster.Member
	CopyMarker     *recovery.CopyMarker
	Pacer          *pace.Pacer
	Engine         *storage.Engine
	Host           *multiraft.Host
	Store          *kv.Service
	Transactions   *txn.Service
	Snapshots      *snapshot.Service
	Frontend       *frontend.Server
	// OpenStateMachine opens the state machine of a shard.
	OpenStateMachine multiraft.OpenStateMachineFunc

	peerListener, adminListener      net.Listener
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

// Run runs a server until ctx ends or the server fails.
func Run(ctx context.Context, config Config, environment Environment) error {
	if environment.OwnsProcess {
		setMemoryLimit(config.MemoryBytes)
		go adjustGCPercent(ctx)
	}
	config.SnapshotKeys.OpenDriver = environment.OpenRepositoryDriver
	n := &Node{Config: config, Environment: environment, Budget: newBudget(config.MemoryBytes), Logger: environment.Logger, failures: make(chan error, 1)}
	securityContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	var err error
	if n.Security, err = auth.Open(securityContext, config.Security, config.ClientAddress, config.PeerAddress, config.AdminAddress); err != nil {
		return err
	}
	if n.Directory, err = datadir.LockOn(environment.FileSystem, config.DataDirectory); err != nil {
		return err
	}
	defer func() { _ = n.Directory.Close() }()
	storage.ReleaseReserveFile(environment.FileSystem, n.Directory.GetEnginePath())
	err = n.start(ctx)
	if err == nil {
		err = n.waitForStop(ctx)
	}
	err = n.reviewReadError(ctx, err)
	n.stop()
	switch {
	case errors.Is(err, multiraft.ErrDiverged):
		return n.Member.RecordDivergence(err)
	case errors.Is(err, base.ErrCorrupt), errors.Is(err, multiraft.ErrOutdatedDisk), errors.Is(err, system.ErrNotMember):
		path, quarantineErr := n.Directory.Quarantine()
		if quarantineErr != nil {
			return errors.Join(err, fmt.Errorf("quarantine the data directory: %w", quarantineErr))
		}
		if n.Host != nil {
			if saveErr := identity.SaveSeenSequences(n.Directory.GetStateAt(path), n.Host.ListSeenSequences()); saveErr != nil {
				n.Logger.Warn("the quarantined state cannot confirm the disks of restarting peers", "error", saveErr)
			}
		}
		n.Logger.Error("quarantined this node's state; it restarts as a new node and its shards are rebuilt from their other replicas", "cause", err, "path", path)
		return ErrQuarantined
	case errors.Is(err, system.ErrRemoved):
		return n.finishRemoval(ctx)
	case ctx.Err() != nil && errors.Is(err, context.Canceled):
		return nil
	}
	return err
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
	n.Member.ReportStop()
	if err == nil || errors.Is(err, system.ErrRemoved) {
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
