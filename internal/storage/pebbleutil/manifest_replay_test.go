package pebbleutil

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// createLongManifest flushes, compacts, moves and excises sstables, and returns the description of the final version.
func createLongManifest(t *testing.T, options *pebble.Options) string {
	database, err := pebble.Open("db", options)
	if err != nil {
		t.Fatal(err)
	}
	random := rand.New(rand.NewPCG(1, 2))
	formatKey := func(number int) []byte { return fmt.Appendf(nil, "%0100d", number) }
	for round := range 300 {
		first := random.IntN(1000)
		for number := first; number < first+50; number++ {
			err = errors.Join(err, database.Set(formatKey(number), nil, pebble.NoSync))
		}
		err = errors.Join(err, database.Flush())
		if round%3 == 0 {
			err = errors.Join(err, database.Compact(t.Context(), formatKey(first), formatKey(first+50), false))
		}
		if round%7 == 5 {
			err = errors.Join(err, database.Excise(t.Context(), pebble.KeyRange{Start: formatKey(first + 10), End: formatKey(first + 20)}))
		}
	}
	version := describeVersion(t, database)
	if err := errors.Join(err, database.Close()); err != nil {
		t.Fatal(err)
	}
	return version
}

func describeVersion(t *testing.T, database *pebble.DB) (description string) {
	levels, err := database.SSTables()
	if err != nil {
		t.Fatal(err)
	}
	for level, files := range levels {
		for _, file := range files {
			description += fmt.Sprintln(level, file.FileNum, file.BackingSSTNum, file.Virtual, file.Smallest, file.Largest)
		}
	}
	return description
}

func TestLargeManifestIsReplayedWithoutItsDeletedSSTables(t *testing.T) {
	t.Parallel()
	options := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatTableFormatV6, DisableAutomaticCompactions: true, L0StopWritesThreshold: 1000}
	expected := createLongManifest(t, options.Clone())
	described, peekErr := pebble.Peek("db", options.FS)
	filtered, err := filterManifest(options.FS, described.ManifestFilename)
	if err := errors.Join(peekErr, err); err != nil {
		t.Fatal(err)
	}
	if contents, err := io.ReadAll(filtered); err != nil || 4*int64(len(contents)) > MeasureManifest(options.FS, "db") {
		t.Errorf("the filtered manifest has %d of %d bytes, with error %v, expected under a quarter", len(contents), MeasureManifest(options.FS, "db"), err)
	}
	for _, isReadOnly := range []bool{true, false, false} {
		used := options.Clone()
		used.ReadOnly = isReadOnly
		database, err := OpenDatabase("db", used, 0)
		if err != nil {
			t.Fatal(err)
		}
		replaying, isFiltered := used.FS.(*replayFileSystem)
		if actual := describeVersion(t, database); actual != expected || !isFiltered || replaying.filtered.Load() != nil {
			t.Errorf("version = %s with isFiltered %t, expected %s from the filtered manifest", actual, isFiltered, expected)
		}
		if err := database.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
