// Package follow is the data path of a standby: it keeps the shards at exactly one cut of another cluster.
//
// The first cut is copied by a restore. Each later one is a step: the leader of every shard reads its changes from the
// source's repository and stores them through its log, the coordinator commits the step in the system group, and the
// shards apply what they have stored. A committed step therefore needs the repository no more, and an uncommitted one
// has changed nothing. The shards stay fenced meanwhile. journal/standby-data-path.md has the reasons.
package follow

import (
	"context"
	"log/slog"
	"sync"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// Config connects a Service to its node.
type Config struct {
	Member    *cluster.Member
	Host      *multiraft.Host
	Transport *transport.Transport
	Store     *kv.Service
	Snapshots *snapshot.Service
	Restores  *restore.Service
	// Keys decrypt cuts and check their signatures.
	Keys repository.Options
	// MemoryBytes is about what the caches and buffers of the readers may use.
	MemoryBytes int64
	Logger      *slog.Logger
}

// Service is one node's part. Its exported methods work only on the coordinator, and each may be repeated.
type Service struct {
	config Config
	cuts   *cutCache

	mutex sync.Mutex
	// coordinator is that of this node's latest term, or nil.
	coordinator *coordinator
}

// NewService registers the peer calls and the coordinator's task. Call it before Member.Start.
func NewService(config Config) *Service {
	s := &Service{config: config, cuts: newCutCache(config)}
	system.HandleFromMember(config.Transport, roundMethod, s.handleRound)
	config.Snapshots.SetCutGate(func(term *cluster.Coordinator) catalog.CutGate {
		c, err := s.getCoordinator(term)
		if err != nil {
			return catalog.CutGate{IsClosed: true}
		}
		return c.readCutGate()
	})
	config.Member.RunAsCoordinator(func(ctx context.Context, term *cluster.Coordinator) {
		c, err := s.getCoordinator(term)
		if term.LogFailure("read the state of the standby", err); err == nil {
			c.followSource(ctx)
		}
	})
	return s
}

// getCoordinator returns the one coordinator of term, which may be nil.
func (s *Service) getCoordinator(term *cluster.Coordinator) (*coordinator, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if term == nil || term.Context().Err() != nil {
		return nil, system.ErrNotCoordinator
	}
	if s.coordinator == nil || s.coordinator.term != term {
		created, err := newCoordinator(s.config, term)
		if err != nil {
			return nil, err
		}
		s.coordinator = created
	}
	return s.coordinator, nil
}

// runCommand calls command between two iterations of the coordinator's task. With interrupts, it cancels the running one.
func (s *Service) runCommand(ctx context.Context, interrupts bool, command func(context.Context, *coordinator) error) error {
	c, err := s.getCoordinator(s.config.Member.GetCoordinator())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.term.Context(), cancel)()
	if interrupts {
		c.interruptIteration()
	}
	if err = c.permit.Acquire(ctx, 1); err == nil {
		defer c.permit.Release(1)
		err = command(ctx, c)
	}
	if err != nil && c.term.Context().Err() != nil {
		return system.ErrNotCoordinator
	}
	return err
}
