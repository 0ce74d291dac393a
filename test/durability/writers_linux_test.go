package durability

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

const (
	blockBytes = 4 << 10
	// maxWriteCount bounds the writes of one writer in a round.
	maxWriteCount = 256
)

// writer makes numbered writes, each of which is acknowledged as durable if it returns nil.
type writer struct {
	write func(index int) error
	close func() error
	// countStored returns the number of leading writes that are found after a remount.
	countStored func() (int, error)
}

// subject is one way of writing. One that is not of the product only shows what the kernel does.
type subject struct {
	name      string
	isProduct bool
	open      func(t *testing.T, path string) writer
}

var subjects = []subject{
	{"kernel-unwritten-direct", false, func(t *testing.T, path string) writer { return openFile(t, path, unix.O_DIRECT, false) }},
	{"kernel-unwritten-buffered", false, func(t *testing.T, path string) writer { return openFile(t, path, 0, false) }},
	{"kernel-written-direct", false, func(t *testing.T, path string) writer { return openFile(t, path, unix.O_DIRECT, true) }},
	{"kernel-written-buffered", false, func(t *testing.T, path string) writer { return openFile(t, path, 0, true) }},
	{"log-small-frames", true, func(t *testing.T, path string) writer { return openLog(t, path, 2<<10, false) }},
	{"log-large-frames", true, func(t *testing.T, path string) writer { return openLog(t, path, 40<<10, false) }},
	{"log-large-frames-with-reads", true, func(t *testing.T, path string) writer { return openLog(t, path, 40<<10, true) }},
	{"repository", true, openRepository},
}

// openFile writes consecutive blocks of a preallocated file, each followed by fdatasync.
func openFile(t *testing.T, path string, flags int, isZeroFilled bool) writer {
	if isZeroFilled {
		mustSucceed(t, os.WriteFile(path, make([]byte, maxWriteCount*blockBytes), 0o600))
	}
	file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|flags, 0o600)
	mustSucceed(t, err)
	block, err := unix.Mmap(-1, 0, blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	mustSucceed(t, errors.Join(err, unix.Fallocate(int(file.Fd()), 0, 0, maxWriteCount*blockBytes), file.Sync()))
	block[0] = 1
	return writer{
		write: func(index int) error {
			_, err := file.WriteAt(block, int64(index)*blockBytes)
			return errors.Join(err, unix.Fdatasync(int(file.Fd())))
		},
		close: func() error { return errors.Join(file.Close(), unix.Munmap(block)) },
		countStored: func() (int, error) {
			data, err := os.ReadFile(path)
			return bytes.LastIndexByte(data, 1)/blockBytes + min(bytes.Count(data, []byte{1}), 1), err
		},
	}
}

// openLog appends frames of frameBytes. A read makes the log write through the page cache.
func openLog(t *testing.T, path string, frameBytes int, hasReads bool) writer {
	frameCount := 0
	countFrame := func([]byte, raftlog.Position) error { frameCount++; return nil }
	log, err := raftlog.Open(path, raftlog.Options{}, countFrame)
	mustSucceed(t, err)
	payload := make([]byte, frameBytes)
	return writer{
		write: func(int) error {
			position, err := log.Append(payload)
			if err == nil && hasReads {
				_ = log.ReadAt(payload[:1], position)
			}
			return err
		},
		close: log.Close,
		countStored: func() (int, error) {
			log, err := raftlog.Open(path, raftlog.Options{}, countFrame)
			if err != nil {
				return 0, err
			}
			return frameCount, log.Close()
		},
	}
}

func openRepository(t *testing.T, path string) writer {
	store, err := driver.Open(context.Background(), path)
	mustSucceed(t, err)
	formatName := func(index int) string { return fmt.Sprint("snapshots/", index) }
	return writer{
		write: func(index int) error {
			return driver.WriteObject(context.Background(), store, formatName(index), []byte("data"))
		},
		close: store.Close,
		countStored: func() (int, error) {
			for count := 0; ; count++ {
				if data, _ := os.ReadFile(filepath.Join(path, formatName(count))); string(data) != "data" {
					return count, nil
				}
			}
		},
	}
}
