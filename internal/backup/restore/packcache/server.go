// Package packcache lets the nodes of a restore read each pack of small pieces from the repository once.
//
// A pack has one piece of each shard that its writer led, and a node needs a few pieces of nearly every pack. So packs are
// divided into blocks, and a hash assigns each block to one node. The Server of that node reads the block in one request
// and keeps it on its disk, and the Client of any node reads ranges of it there. The cache is never needed: after any
// failure, a reader turns to the repository.
package packcache

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// BlockBytes is the size of a request to the repository. The pack of a recovery point usually has one block.
	BlockBytes = 2 << 20
	// pollDuration is how long a Server waits for the repository before it answers, so that it does not seem silent.
	pollDuration = time.Second
	// maxBlockCount bounds the memory of the index.
	maxBlockCount = 1 << 16
)

// Response answers the read of a range. IsPending means that the call must be repeated, as while its block is being loaded.
type Response struct {
	Data      []byte `json:",omitempty"`
	IsPending bool   `json:",omitempty"`
}

// ServerConfig describes a Server.
type ServerConfig struct {
	// ReadObject is driver.Driver.ReadAt of the repository.
	ReadObject func(ctx context.Context, name string, buffer []byte, offset int64) (int, error)
	// File is empty, and belongs to the Server, which fills up to DiskBytes of it.
	File File
	// MemoryBytes bounds the blocks that are being loaded, unless one alone needs more.
	DiskBytes, MemoryBytes int64
}

type blockKey struct {
	path           string
	offset, length int64
}

type block struct {
	// loaded is closed once extent and err are final.
	loaded chan struct{}
	extent extent
	err    error
}

// Server holds the blocks that are assigned to one node. It is safe for concurrent use.
type Server struct {
	config ServerConfig
	// ctx bounds the loads, which outlive the read that starts them.
	ctx    context.Context
	cancel context.CancelFunc
	memory *semaphore.Weighted
	spool  spool

	mutex  sync.Mutex
	blocks map[blockKey]*block
}

// NewServer returns a Server that runs until Close, or until ctx ends.
func NewServer(ctx context.Context, config ServerConfig) *Server {
	s := &Server{config: config, memory: semaphore.NewWeighted(config.MemoryBytes), blocks: map[blockKey]*block{}}
	s.spool.file, s.spool.capacityBytes = config.File, config.DiskBytes
	s.ctx, s.cancel = context.WithCancel(ctx)
	context.AfterFunc(s.ctx, s.spool.close)
	return s
}

// Close frees the disk space in the background. Later reads fail.
func (s *Server) Close() { s.cancel() }

// ReadRange returns the bytes of stored, which lie within one block.
func (s *Server) ReadRange(ctx context.Context, stored repository.PackRange) (Response, error) {
	path, err := stored.GetPath()
	if err != nil {
		return Response{}, err
	}
	offset := stored.Offset % BlockBytes
	if offset+stored.Length > BlockBytes {
		return Response{}, fmt.Errorf("%d bytes at offset %d of %s span several blocks of %d bytes", stored.Length, stored.Offset, path, BlockBytes)
	}
	blockOffset := stored.Offset - offset
	cached, err := s.startLoad(blockKey{path, blockOffset, min(BlockBytes, stored.PackBytes-blockOffset)})
	if err != nil {
		return Response{}, err
	}
	select {
	case <-cached.loaded:
	case <-time.After(pollDuration):
		return Response{IsPending: true}, nil
	case <-ctx.Done():
		return Response{}, ctx.Err()
	}
	if cached.err != nil {
		return Response{}, cached.err
	}
	data, err := s.spool.readExtent(cached.extent, offset, stored.Length)
	return Response{Data: data}, err
}

// startLoad returns the block of key. It loads each only once, also after a failure, because the driver has retried.
func (s *Server) startLoad(key blockKey) (*block, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if cached := s.blocks[key]; cached != nil {
		return cached, nil
	}
	if len(s.blocks) == maxBlockCount || s.ctx.Err() != nil {
		return nil, errSpoolFull
	}
	allocated, err := s.spool.allocateExtent(key.length)
	if err != nil {
		return nil, err
	}
	cached := &block{loaded: make(chan struct{}), extent: allocated}
	s.blocks[key] = cached
	go func() {
		defer close(cached.loaded)
		cached.err = s.loadBlock(key, &cached.extent)
	}()
	return cached, nil
}

func (s *Server) loadBlock(key blockKey, target *extent) error {
	memoryBytes := min(key.length, s.config.MemoryBytes)
	if err := s.memory.Acquire(s.ctx, memoryBytes); err != nil {
		return err
	}
	defer s.memory.Release(memoryBytes)
	data := make([]byte, key.length)
	count, err := s.config.ReadObject(s.ctx, key.path, data, key.offset)
	if err != nil {
		return err
	}
	if count < len(data) {
		return fmt.Errorf("%s has %d bytes at offset %d, expected %d", key.path, count, key.offset, len(data))
	}
	return s.spool.writeExtent(target, data)
}
