package recovery

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

type dumpID struct {
	group   base.GroupID
	replica base.ReplicaID
}

// dumpBudget keeps dumps from filling the disk. mutex is held throughout a dump.
type dumpBudget struct {
	mutex sync.Mutex
	// sizes makes the retry of a refused dump cheap.
	sizes map[dumpID]byteCounter
	// keptDumpErrors has each kept replica that this process has dumped, and the damage that the dump has met.
	keptDumpErrors map[base.GroupID]error
}

type byteCounter int64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

func (b *dumpBudget) measureSize(id dumpID, writeDump func(io.Writer) error) error {
	if b.sizes == nil {
		b.sizes = map[dumpID]byteCounter{}
	}
	var size byteCounter
	err := writeDump(&size)
	b.sizes[id] = size
	return err
}

// selectEncoding measures the dump id, and returns its writer and file extension. It compresses the output of
// writeLines if shardCount such dumps would take more than an eighth of space.FreeBytes.
func (b *dumpBudget) selectEncoding(id dumpID, space storage.DiskSpace, shardCount int, writeLines func(io.Writer) error) (func(io.Writer) error, string, error) {
	err := b.measureSize(id, writeLines)
	if err != nil || space.TotalBytes == 0 || int64(b.sizes[id])*int64(shardCount) <= space.FreeBytes/8 {
		return writeLines, ".jsonl", err
	}
	writeCompressed := func(output io.Writer) error {
		buffered := bufio.NewWriter(output)
		compressor := gzip.NewWriter(buffered)
		return errors.Join(writeLines(compressor), compressor.Close(), buffered.Flush())
	}
	return writeCompressed, ".jsonl.gz", b.measureSize(id, writeCompressed)
}

// obtainSpace is checkSpace after the deletion of the checkpoints whose space the dump id needs.
func (b *dumpBudget) obtainSpace(id dumpID, engine *storage.Engine) error {
	return b.checkSpace(id, engine.FreeCheckpointSpace(b.computeRequiredBytes(id, engine.MeasureDiskSpace())))
}

// computeRequiredBytes returns the free space with which the measured dump id stays clear of the reserve. A small dump
// needs less, because the erasure that follows it frees space.
func (b *dumpBudget) computeRequiredBytes(id dumpID, space storage.DiskSpace) int64 {
	size := int64(b.sizes[id])
	return min(size+space.GetMarginBytes(storage.UseHistory), 8*size)
}

// checkSpace fails if space has less than computeRequiredBytes.
func (b *dumpBudget) checkSpace(id dumpID, space storage.DiskSpace) error {
	if requiredBytes := b.computeRequiredBytes(id, space); space.TotalBytes > 0 && space.FreeBytes < requiredBytes {
		return fmt.Errorf("keeping a replica that may have writes which the cluster lacks: saving its keys needs %d free bytes, and the disk has %d", requiredBytes, space.FreeBytes)
	}
	return nil
}
