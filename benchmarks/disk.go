package main

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	diskBlockBytes   = 4 << 20
	diskQueueDepth   = 4
	evictionInterval = 100 * time.Millisecond
)

// measureSequentialWrite returns the bytes per second at which the disk under directory takes one file of
// byteCount bytes. It uses direct I/O, several requests at a time, and a final sync.
func measureSequentialWrite(directory string, byteCount int64) (bytesPerSecond float64, err error) {
	file, err := os.OpenFile(filepath.Join(directory, "sequential"), os.O_WRONLY|os.O_CREATE|directFlag, 0o600)
	if err != nil {
		return 0, err
	}
	defer func() {
		err = errors.Join(err, file.Close(), os.Remove(file.Name()))
		syscall.Sync()
	}()
	// An allocation of this size is aligned to a page, as direct I/O requires.
	block := make([]byte, diskBlockBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(block)
	startTime := time.Now()
	var end atomic.Int64
	var writers errgroup.Group
	for range diskQueueDepth {
		writers.Go(func() error {
			for offset := end.Add(diskBlockBytes) - diskBlockBytes; offset < byteCount; offset = end.Add(diskBlockBytes) - diskBlockBytes {
				if _, err := file.WriteAt(block, offset); err != nil {
					return err
				}
			}
			return nil
		})
	}
	err = errors.Join(writers.Wait(), file.Sync())
	return float64(byteCount) / time.Since(startTime).Seconds(), err
}

// listEngineFiles returns the paths of the SSTables of all nodes.
func (s system) listEngineFiles() (paths []string) {
	for _, node := range s.Nodes() {
		matches, _ := filepath.Glob(filepath.Join(node.DataDirectory, "current", "engine", "*.sst")) // the pattern is valid
		paths = append(paths, matches...)
	}
	return paths
}

// evictDataDirectories removes all files of the stopped nodes from the page cache, as a reboot does.
func (s system) evictDataDirectories() (err error) {
	syscall.Sync()
	for _, node := range s.Nodes() {
		err = errors.Join(err, filepath.WalkDir(node.DataDirectory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.Type().IsRegular() {
				return err
			}
			return evictFile(path)
		}))
	}
	return err
}

// withoutPageCache calls run, and meanwhile keeps the engines' files out of the page cache.
func (s system) withoutPageCache(ctx context.Context, run func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	evict := func() error {
		for _, path := range s.listEngineFiles() {
			if err := evictFile(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
		return nil
	}
	var evictor errgroup.Group
	err := evict()
	evictor.Go(func() (err error) {
		for err == nil && syncutil.Sleep(ctx, evictionInterval) == nil {
			err = evict()
		}
		return err
	})
	if err == nil {
		err = run()
	}
	cancel()
	return errors.Join(err, evictor.Wait())
}
