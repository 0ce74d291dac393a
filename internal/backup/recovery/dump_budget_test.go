package recovery

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"testing"

	"github.com/lirawell/stillpoint/internal/storage"
)

func TestDumpNeedsSpaceAboveTheReserve(t *testing.T) {
	for _, test := range []struct {
		dumpBytes, freeBytes int64
		isAllowed            bool
	}{{640, 300, false}, {250, 300, false}, {250, 450, true}, {5, 50, true}} {
		var budget dumpBudget
		if err := budget.measureSize(dumpID{}, func(output io.Writer) error {
			_, err := output.Write(make([]byte, test.dumpBytes))
			return err
		}); err != nil {
			t.Fatal(err)
		}
		err := budget.checkSpace(dumpID{}, storage.DiskSpace{TotalBytes: 1000, FreeBytes: test.freeBytes, ReserveBytes: 100})
		if (err == nil) != test.isAllowed {
			t.Errorf("%+v: checkSpace = %v", test, err)
		}
	}
}

func TestDumpsOfAllShardsFitWhenCompressed(t *testing.T) {
	const shardCount = 8
	var budget dumpBudget
	space := storage.DiskSpace{TotalBytes: 400_000, FreeBytes: 240_000, ReserveBytes: 40_000}
	expected := bytes.Repeat([]byte(`{"key":"a","value":"bc"}`+"\n"), 2000)
	for shard := range shardCount {
		writeDump, extension, err := budget.selectEncoding(dumpID{}, space, shardCount, func(output io.Writer) error {
			_, err := output.Write(expected)
			return err
		})
		var file bytes.Buffer
		if err := errors.Join(err, budget.checkSpace(dumpID{}, space), writeDump(&file)); err != nil || extension != ".jsonl.gz" {
			t.Fatalf("shard %d: extension = %q with error %v, expected .jsonl.gz", shard, extension, err)
		}
		space.FreeBytes -= int64(file.Len())
		reader, err := gzip.NewReader(&file)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("shard %d: read %d bytes with error %v, expected the %d written bytes", shard, len(actual), err, len(expected))
		}
	}
}
