package driver

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

type readCountingDriver struct {
	Driver
	readCount int
}

func (d *readCountingDriver) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	d.readCount++
	return d.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestCacheReturnsTheStoredBytesWithOneRequestPerBlock(t *testing.T) {
	store := &readCountingDriver{Driver: directory{path: t.TempDir()}}
	cached := WithCache(store, 2*CacheBlockBytes)
	if _, err := cached.ReadAt(t.Context(), "object", make([]byte, 1), 0); !errors.Is(err, ErrNotFound) {
		t.Fatalf("error = %v, expected ErrNotFound", err)
	}
	data := make([]byte, 5*CacheBlockBytes/2)
	_, _ = rand.Read(data)
	if err := WriteObject(t.Context(), store, "object", data); err != nil {
		t.Fatal(err)
	}
	buffer := make([]byte, 100_000)
	for pass := 1; pass <= 2; pass++ {
		for offset := 0; offset < len(data)+len(buffer); offset += len(buffer) {
			count, err := cached.ReadAt(t.Context(), "object", buffer, int64(offset))
			if expected := data[min(offset, len(data)):min(offset+len(buffer), len(data))]; err != nil || !bytes.Equal(buffer[:count], expected) {
				t.Fatalf("offset %d: read %d bytes with error %v, expected the %d stored ones", offset, count, err, len(expected))
			}
		}
		// The object exceeds the capacity, so the second pass reads its three blocks again.
		if expected := 1 + 3*pass; store.readCount != expected {
			t.Fatalf("request count after pass %d = %d, expected %d", pass, store.readCount, expected)
		}
	}
}

// hangingDriver blocks its first read until that is cancelled.
type hangingDriver struct {
	Driver
	hasHung atomic.Bool
}

func (d *hangingDriver) ReadAt(ctx context.Context, _ string, buffer []byte, _ int64) (int, error) {
	if !d.hasHung.Swap(true) {
		<-ctx.Done()
		return 0, ctx.Err()
	}
	return len(buffer), nil
}

func TestCachePassesNoCancellationToAnotherReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cached := WithCache(&hangingDriver{}, CacheBlockBytes)
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = cached.ReadAt(ctx, "object", make([]byte, 1), 0) }()
		synctest.Wait()
		result := make(chan error)
		go func() {
			_, err := cached.ReadAt(t.Context(), "object", make([]byte, 1), 0)
			result <- err
		}()
		synctest.Wait()
		cancel()
		if err := <-result; err != nil {
			t.Errorf("error of the second reader = %v, expected none", err)
		}
	})
}
