package recovery

import (
	"fmt"
	"io"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

type dumpID struct {
	group   base.GroupID
	replica base.ReplicaID
}

// dumpBudget keeps dumps, which are not compressed, from filling the disk. mutex is held throughout a dump.
type dumpBudget struct {
	mutex sync.Mutex
	// sizes makes the retry of a refused dump cheap.
	sizes map[dumpID]byteCounter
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

// checkSpace fails if the measured dump id would bring space close to its reserve. A small dump passes
// even then, because the erasure that follows it frees space.
func (b *dumpBudget) checkSpace(id dumpID, space storage.DiskSpace) error {
	size := int64(b.sizes[id])
	if requiredBytes := min(size+2*space.ReserveBytes, 8*size); space.TotalBytes > 0 && space.FreeBytes < requiredBytes {
		return fmt.Errorf("keeping a replica that may have writes which the cluster lacks: saving its keys needs %d free bytes, and the disk has %d", requiredBytes, space.FreeBytes)
	}
	return nil
}
