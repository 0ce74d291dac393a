package packcache_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore/packcache"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

const packBytes = 2*packcache.BlockBytes + 1000

// testCache has servers whose repository has the same data in every pack.
type testCache struct {
	data    []byte
	servers map[base.NodeID]*packcache.Server
	files   map[base.NodeID]*os.File
	client  *packcache.Client
	// beforeRead and beforeCall inject faults.
	beforeRead, beforeCall  func(context.Context) error
	requestCount, callCount atomic.Int64
}

func startCache(t *testing.T, nodeCount int, diskBytes int64) *testCache {
	succeed := func(context.Context) error { return nil }
	c := &testCache{data: make([]byte, packBytes), servers: map[base.NodeID]*packcache.Server{}, files: map[base.NodeID]*os.File{}, beforeRead: succeed, beforeCall: succeed}
	_, _ = rand.NewChaCha8([32]byte{}).Read(c.data)
	var nodes []base.NodeID
	for node := base.NodeID(1); int(node) <= nodeCount; node++ {
		file, err := os.Create(filepath.Join(t.TempDir(), "spool"))
		if err != nil {
			t.Fatal(err)
		}
		nodes, c.files[node] = append(nodes, node), file
		c.servers[node] = packcache.NewServer(t.Context(), packcache.ServerConfig{ReadObject: c.readObject, File: file, DiskBytes: diskBytes, MemoryBytes: 1 << 20})
	}
	c.client = packcache.NewClient(nodes, func(ctx context.Context, node base.NodeID, stored repository.PackRange) (packcache.Response, error) {
		c.callCount.Add(1)
		if err := c.beforeCall(ctx); err != nil {
			return packcache.Response{}, err
		}
		return c.servers[node].ReadRange(ctx, stored)
	}, 1<<20)
	return c
}

func (c *testCache) readObject(ctx context.Context, _ string, buffer []byte, offset int64) (int, error) {
	c.requestCount.Add(1)
	if err := c.beforeRead(ctx); err != nil {
		return 0, err
	}
	return copy(buffer, c.data[offset:]), nil
}

func newRange(packIndex int, offset, length int64) repository.PackRange {
	return repository.PackRange{SnapshotID: "c-000001", Name: fmt.Sprint("n", packIndex), PackBytes: packBytes, Offset: offset, Length: length}
}

func (c *testCache) expectRead(t *testing.T, stored repository.PackRange, isHitExpected bool) {
	t.Helper()
	buffer := make([]byte, stored.Length)
	if isHit := c.client.ReadRange(t.Context(), stored, buffer); isHit != isHitExpected {
		t.Errorf("%+v: isHit = %t, expected %t", stored, isHit, isHitExpected)
	} else if isHit && !bytes.Equal(buffer, c.data[stored.Offset:][:stored.Length]) {
		t.Errorf("%+v has other bytes than the repository", stored)
	}
}

func waitForCancellation(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestConcurrentReadersLoadEachBlockOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const packCount = 8
		cache := startCache(t, 3, 1<<30)
		var readers sync.WaitGroup
		for index := range 4 * packCount {
			readers.Go(func() {
				random := rand.New(rand.NewPCG(1, uint64(index)))
				for range 50 {
					offset := random.Int64N(packBytes)
					cache.expectRead(t, newRange(index%packCount, offset, 1+random.Int64N(min(packBytes-offset, 100_000))), true)
				}
				cache.expectRead(t, newRange(index%packCount, 0, packBytes), true)
			})
		}
		readers.Wait()
		if count := cache.requestCount.Load(); count != 3*packCount {
			t.Errorf("request count = %d, expected 3 for each of %d packs", count, packCount)
		}
		for node, file := range cache.files {
			if info, err := file.Stat(); err != nil || info.Size() == 0 {
				t.Errorf("node %d has no block, with error %v", node, err)
			}
		}
	})
}

func TestFailuresAreMisses(t *testing.T) {
	for name, inject := range map[string]func(*testCache){
		"RepositoryError": func(c *testCache) { c.beforeRead = func(context.Context) error { return repository.ErrNotFound } },
		"TruncatedPack":   func(c *testCache) { c.data = c.data[:50] },
		"PeerError":       func(c *testCache) { c.beforeCall = func(context.Context) error { return errors.New("refused") } },
		"ClosedServer":    func(c *testCache) { c.servers[1].Close() },
		"FailedDisk":      func(c *testCache) { _ = c.files[1].Close() },
	} {
		t.Run(name, func(t *testing.T) {
			cache := startCache(t, 1, 1<<30)
			inject(cache)
			cache.expectRead(t, newRange(0, 0, 100), false)
		})
	}
}

func TestCorruptSpoolIsAMiss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := startCache(t, 1, 1<<30)
		cache.expectRead(t, newRange(0, 40_000, 100), true)
		if _, err := cache.files[1].WriteAt([]byte{^cache.data[40_050]}, 40_050); err != nil {
			t.Fatal(err)
		}
		cache.expectRead(t, newRange(0, 40_000, 100), false)
		cache.expectRead(t, newRange(0, 0, 100), true)
	})
}

func TestSpoolStaysWithinDiskBytesAndEndsWithClose(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := startCache(t, 1, packcache.BlockBytes)
		cache.expectRead(t, newRange(0, 0, 100), true)
		cache.expectRead(t, newRange(1, 0, 100), false)
		if info, err := cache.files[1].Stat(); err != nil || info.Size() != packcache.BlockBytes || cache.requestCount.Load() != 1 {
			t.Errorf("request count = %d with error %v, expected one block", cache.requestCount.Load(), err)
		}
		cache.servers[1].Close()
		synctest.Wait()
		if _, err := cache.files[1].Stat(); !errors.Is(err, os.ErrClosed) {
			t.Errorf("error = %v, expected a closed file", err)
		}
	})
}

func TestSlowRepositoryIsAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache := startCache(t, 1, 1<<30)
		cache.beforeRead = func(context.Context) error {
			time.Sleep(8 * time.Second)
			return nil
		}
		cache.expectRead(t, newRange(0, 0, 100), true)
	})
}

func TestStalledNodeIsBypassedForSomeTime(t *testing.T) {
	for _, isNodeSilent := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cache := startCache(t, 1, 1<<30)
			if cache.beforeRead = waitForCancellation; isNodeSilent {
				cache.beforeCall = waitForCancellation
			}
			cache.expectRead(t, newRange(0, 0, 100), false)
			callCount := cache.callCount.Load()
			cache.expectRead(t, newRange(1, 0, 100), false)
			if count := cache.callCount.Load(); count != callCount {
				t.Errorf("isNodeSilent = %t: call count = %d, expected %d", isNodeSilent, count, callCount)
			}
			time.Sleep(time.Minute)
			cache.expectRead(t, newRange(1, 0, 100), false)
			if cache.callCount.Load() == callCount {
				t.Errorf("isNodeSilent = %t: the node is still bypassed after a minute", isNodeSilent)
			}
		})
	}
}

func TestServerRejectsInvalidRanges(t *testing.T) {
	cache, outside := startCache(t, 1, 1<<30), newRange(0, 0, 1)
	outside.Name = "../../clusters/c"
	for _, stored := range []repository.PackRange{outside, newRange(0, -1, 1), newRange(0, 0, 0), newRange(0, packBytes, 1), newRange(0, packcache.BlockBytes-1, 2)} {
		if _, err := cache.servers[1].ReadRange(t.Context(), stored); err == nil || cache.requestCount.Load() > 0 {
			t.Errorf("%+v: error = %v after %d requests, expected an error and no request", stored, err, cache.requestCount.Load())
		}
	}
}
