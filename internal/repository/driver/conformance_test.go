package driver_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// runConformanceSuite checks the contract of Driver. openStore returns an empty store.
func runConformanceSuite(t *testing.T, openStore func(t *testing.T) driver.Driver) {
	for name, test := range map[string]func(*testing.T, driver.Driver){
		"ReadsRanges":              testReadsRanges,
		"NeverOverwrites":          testNeverOverwrites,
		"ReplacesObject":           testReplacesObject,
		"OneConcurrentWriterWins":  testOneConcurrentWriterWins,
		"UncommittedIsInvisible":   testUncommittedIsInvisible,
		"CancelledIsNotCommitted":  testCancelledIsNotCommitted,
		"ListsByPrefixAcrossPages": testListsByPrefixAcrossPages,
		"FindsFirstAcceptedName":   testFindsFirstAcceptedName,
		"DeleteIsIdempotent":       testDeleteIsIdempotent,
		"StoresLargeObject":        testStoresLargeObject,
	} {
		t.Run(name, func(t *testing.T) { test(t, openStore(t)) })
	}
}

func mustOpen(t *testing.T, location string) driver.Driver {
	t.Helper()
	store, err := driver.Open(t.Context(), location)
	mustSucceed(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func mustSucceed(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{1}).Read(data)
	return data
}

func expectObject(t *testing.T, store driver.Driver, name string, expected []byte) {
	t.Helper()
	buffer := make([]byte, len(expected)+1)
	count, err := store.ReadAt(t.Context(), name, buffer, 0)
	if err != nil || !bytes.Equal(buffer[:count], expected) {
		t.Fatalf("%s: read %d bytes with error %v, expected the %d that were written", name, count, err, len(expected))
	}
}

func expectAbsent(t *testing.T, store driver.Driver, name string) {
	t.Helper()
	if _, err := store.ReadAt(t.Context(), name, make([]byte, 1), 0); !errors.Is(err, driver.ErrNotFound) {
		t.Fatalf("%s: read error = %v, expected ErrNotFound", name, err)
	}
}

func listSizes(t *testing.T, store driver.Driver, prefix string) map[string]int64 {
	t.Helper()
	sizes := make(map[string]int64)
	mustSucceed(t, store.List(t.Context(), prefix, func(name string, size int64) error {
		if _, isDuplicate := sizes[name]; isDuplicate {
			t.Errorf("%s is listed twice", name)
		}
		sizes[name] = size
		return nil
	}))
	return sizes
}

func testReadsRanges(t *testing.T, store driver.Driver) {
	mustSucceed(t, driver.WriteObject(t.Context(), store, "a/b/object", []byte("0123456789")))
	for _, test := range []struct {
		offset   int64
		length   int
		expected string
	}{{0, 10, "0123456789"}, {3, 4, "3456"}, {9, 1, "9"}, {7, 100, "789"}, {10, 5, ""}, {1000, 5, ""}} {
		buffer := make([]byte, test.length)
		count, err := store.ReadAt(t.Context(), "a/b/object", buffer, test.offset)
		if err != nil || string(buffer[:count]) != test.expected {
			t.Errorf("read of %d bytes at %d = %q, %v, expected %q", test.length, test.offset, buffer[:count], err, test.expected)
		}
	}
	mustSucceed(t, driver.WriteObject(t.Context(), store, "a/empty", nil))
	expectObject(t, store, "a/empty", nil)
	expectAbsent(t, store, "a/b/other")
	expectAbsent(t, store, "x/y/z")
}

func testNeverOverwrites(t *testing.T, store driver.Driver) {
	mustSucceed(t, driver.WriteObject(t.Context(), store, "a/object", []byte("first")))
	// The second size makes S3 use a multipart upload.
	for _, size := range []int{6, 20 << 20} {
		if err := driver.WriteObject(t.Context(), store, "a/object", generateBytes(size)); !errors.Is(err, driver.ErrExists) {
			t.Fatalf("second write of %d bytes: error = %v, expected ErrExists", size, err)
		}
		expectObject(t, store, "a/object", []byte("first"))
	}
}

func testOneConcurrentWriterWins(t *testing.T, store driver.Driver) {
	var group errgroup.Group
	var winnerCount, winner atomic.Int32
	for index := range int32(3) {
		group.Go(func() error {
			err := driver.WriteObject(t.Context(), store, "a/b/object", []byte{byte(index)})
			if err == nil {
				winnerCount.Add(1)
				winner.Store(index)
			} else if !errors.Is(err, driver.ErrExists) {
				return err
			}
			return nil
		})
	}
	mustSucceed(t, group.Wait())
	if winnerCount.Load() != 1 {
		t.Fatalf("successful writer count = %d, expected 1", winnerCount.Load())
	}
	expectObject(t, store, "a/b/object", []byte{byte(winner.Load())})
}

func testUncommittedIsInvisible(t *testing.T, store driver.Driver) {
	for _, size := range []int{10, 20 << 20} {
		writer, err := store.Create(t.Context(), "a/b/object")
		mustSucceed(t, err)
		_, err = writer.Write(generateBytes(size))
		mustSucceed(t, err)
		expectAbsent(t, store, "a/b/object")
		writer.Abort()
		if writer.Commit() == nil {
			t.Fatal("Commit succeeded after Abort")
		}
		if sizes := listSizes(t, store, ""); len(sizes) > 0 {
			t.Fatalf("objects after Abort = %v, expected none", sizes)
		}
	}
}

func testCancelledIsNotCommitted(t *testing.T, store driver.Driver) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	writer, err := store.Create(ctx, "a/object")
	mustSucceed(t, err)
	_, err = writer.Write([]byte("partial"))
	mustSucceed(t, err)
	cancel()
	if writer.Commit() == nil {
		t.Fatal("Commit succeeded after its context ended")
	}
	writer.Abort()
	expectAbsent(t, store, "a/object")
}

func testListsByPrefixAcrossPages(t *testing.T, store driver.Driver) {
	expected := map[string]int64{"data/a-2/pack": 3}
	for index := range 2100 {
		expected[fmt.Sprintf("data/a-1/%d", index)] = int64(index % 7)
	}
	all := maps.Clone(expected)
	all["data/ab-1/pack"], all["other/a-1"] = 1, 1
	var group errgroup.Group
	group.SetLimit(32)
	for name, size := range all {
		group.Go(func() error { return driver.WriteObject(t.Context(), store, name, make([]byte, size)) })
	}
	mustSucceed(t, group.Wait())
	for prefix, expected := range map[string]map[string]int64{"": all, "data/a-": expected, "data/a-2/": {"data/a-2/pack": 3}, "data/b": {}, "none/x/": {}} {
		if sizes := listSizes(t, store, prefix); !maps.Equal(sizes, expected) {
			t.Errorf("prefix %q: listed %d objects, which differ from the expected %d", prefix, len(sizes), len(expected))
		}
	}
	visitErr, visitCount := errors.New("stop"), 0
	err := store.List(t.Context(), "", func(string, int64) error { visitCount++; return visitErr })
	if !errors.Is(err, visitErr) || visitCount != 1 {
		t.Errorf("List returned %v after %d visits, expected the visitor's error after 1", err, visitCount)
	}
}

func testDeleteIsIdempotent(t *testing.T, store driver.Driver) {
	for _, name := range []string{"a/b/first", "a/b/second"} {
		mustSucceed(t, driver.WriteObject(t.Context(), store, name, []byte(name)))
	}
	mustSucceed(t, deleteObject(t, store, "a/b/first"))
	mustSucceed(t, deleteObject(t, store, "a/b/first"))
	expectAbsent(t, store, "a/b/first")
	expectObject(t, store, "a/b/second", []byte("a/b/second"))
}

func testStoresLargeObject(t *testing.T, store driver.Driver) {
	data := generateBytes(70<<20 + 17)
	mustSucceed(t, driver.WriteObject(t.Context(), store, "a/large", data))
	expectObject(t, store, "a/large", data)
	buffer, offset := make([]byte, 1<<20), int64(8<<20-100)
	if count, err := store.ReadAt(t.Context(), "a/large", buffer, offset); err != nil || !bytes.Equal(buffer[:count], data[offset:offset+1<<20]) {
		t.Fatalf("read across a part boundary returned %d wrong bytes and error %v", count, err)
	}
}

func deleteObject(t *testing.T, store driver.Driver, name string) error {
	_, err := store.Delete(t.Context(), name)
	return err
}

func testFindsFirstAcceptedName(t *testing.T, store driver.Driver) {
	names := []string{"s/0/junk", "s/1/5", "s/1/7", "s/2/0", "r/0/0"}
	for index := range 20 {
		names = append(names, fmt.Sprintf("s/1/0.%d", index))
	}
	for _, name := range names {
		mustSucceed(t, driver.WriteObject(t.Context(), store, name, nil))
	}
	for directory, expected := range map[string]string{"s/": "s/1/5", "s/2/": "s/2/0", "s/0/": "", "t/": ""} {
		if first, err := store.FindFirst(t.Context(), directory, func(name string) bool { return len(name) == 5 }); first != expected || err != nil {
			t.Errorf("first name in %s = %q with error %v, expected %q", directory, first, err, expected)
		}
	}
}

func testReplacesObject(t *testing.T, store driver.Driver) {
	for _, data := range []string{"first version", "second"} {
		mustSucceed(t, store.Replace(t.Context(), "a/b/c", []byte(data)))
		expectObject(t, store, "a/b/c", []byte(data))
	}
	if sizes := listSizes(t, store, ""); len(sizes) != 1 {
		t.Fatalf("objects = %v, expected one", sizes)
	}
}
