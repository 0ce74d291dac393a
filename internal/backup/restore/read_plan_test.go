package restore

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestReadsFromS3AreLargeAndFitTheMemory(t *testing.T) {
	// This is a shard of 2.5 GB just before its next base, on an empty node with 16 GiB.
	const memoryBytes, minReadBytes = 16 << 30 / 10 * 9 / 4, 35_000_000_000 / 5500
	chain := append([]repository.Piece{{Length: 2500e6}}, slices.Repeat([]repository.Piece{{Length: 25e6}}, 90)...)
	plan := planReads(chain, 4750e6, 30, memoryBytes, true)
	usedBytes := int64(plan.workerCount) * repository.EstimateScanBytes(chain, plan.bufferBytes)
	if readBytes := plan.bufferBytes / 2 / int64(len(chain)); readBytes < minReadBytes || plan.workerCount < minStreamCount || usedBytes > memoryBytes {
		t.Errorf("plan %+v reads %d bytes at once with %d of memory, expected at least %d with at most %d", plan, readBytes, usedBytes, minReadBytes, memoryBytes)
	}
}
