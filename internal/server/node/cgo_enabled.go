//go:build cgo

package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
#endif

static void set_mmap_policy(int threshold_bytes, int max_mapping_count) {
#ifdef __GLIBC__
	mallopt(M_MMAP_THRESHOLD, threshold_bytes);
	mallopt(M_MMAP_MAX, max_mapping_count);
#endif
}
*/
import "C"

const (
	isCgoEnabled = true
	// mmapThresholdBytes is above the size of an sstable block of small values.
	mmapThresholdBytes = 64 << 10
	// maxMappingCount is a quarter of the default of vm.max_map_count, which the Go runtime shares.
	maxMappingCount = 16 << 10
)

// configureMalloc makes free return Pebble's large blocks to the kernel. By default, glibc raises its mmap threshold
// to the largest freed block, and then retains such blocks in each of its per-thread arenas.
func configureMalloc() { C.set_mmap_policy(mmapThresholdBytes, maxMappingCount) }
