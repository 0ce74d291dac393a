package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// loadRanges loads each range [first, end) of key numbers through a concurrent part of its own.
func loadRanges(t *testing.T, engine *Engine, ranges ...[2]int) error {
	t.Helper()
	loader, err := engine.NewLoader(1)
	requireNoError(t, err)
	defer loader.Discard()
	var writers errgroup.Group
	for _, numbers := range ranges {
		part := loader.NewPart()
		writers.Go(func() error {
			for number := numbers[0]; number < numbers[1]; number++ {
				if err := part.Add(formatKey(number), []byte("value")); err != nil {
					return err
				}
			}
			return nil
		})
	}
	requireNoError(t, writers.Wait())
	return errors.Join(loader.Finish(Applied{Index: 1}), loader.Install())
}

func TestLoaderPartsAreInstalledTogether(t *testing.T) {
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	requireNoError(t, loadRanges(t, engine, [2]int{0, 3000}, [2]int{3000, 3000}, [2]int{3000, 5000}))
	if err := loadRanges(t, engine, [2]int{0, 11}, [2]int{0, 0}, [2]int{10, 20}); !errors.Is(err, errKeyOrder) {
		t.Fatalf("error for overlapping parts = %v, expected %v", err, errKeyOrder)
	}
	keyCount := 0
	requireNoError(t, mustOpenGroup(t, engine, 1).View(func(reader Reader) error {
		return reader.Scan(nil, nil, func(key, _ []byte) bool {
			keyCount++
			return bytes.Equal(key, formatKey(keyCount-1))
		})
	}))
	if keyCount != 5000 {
		t.Fatalf("consecutive key count = %d, expected 5000", keyCount)
	}
}
