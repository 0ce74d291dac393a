package memory

import (
	"bytes"
	"context"
	"os"
	"time"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

const (
	hugePageBytes = 2 << 20
	// smallPageCount is the number of ordinary pages in a huge one.
	smallPageCount = 512
	// minResidentPageCount bounds what a collapse adds to the resident memory.
	minResidentPageCount = smallPageCount * 15 / 16
	// minCollapsedMappingBytes excludes thread stacks, and the heap of a node with little load.
	minCollapsedMappingBytes = 128 << 20
	// A pass is followed by collapseInterval, and by collapseIdleFactor times its own duration.
	collapseInterval, collapseIdleFactor = time.Second, 4
)

// CollapseHugePages moves the densely used memory of the process to huge pages until ctx ends, which spares most
// cache misses a walk of the page tables (journal/huge-pages.md). Unlike MADV_HUGEPAGE, it makes no page fault wait
// for the kernel to find a huge page. It returns at once unless the host leaves huge pages to each program.
func CollapseHugePages(ctx context.Context) {
	setting, _ := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	process, err := procfs.Self()
	if err != nil || !bytes.Contains(setting, []byte("[madvise]")) || os.Getpagesize()*smallPageCount != hugePageBytes {
		return
	}
	collapser := pageCollapser{isCollapsed: map[uintptr]bool{}}
	for passDuration := time.Duration(0); syncutil.Sleep(ctx, collapseInterval+collapseIdleFactor*passDuration) == nil; {
		startTime := time.Now()
		mappings, _ := process.ProcMaps() // The next pass tries again.
		for _, mapping := range mappings {
			if mapping.Inode == 0 && mapping.Perms.Write && mapping.EndAddr-mapping.StartAddr >= minCollapsedMappingBytes {
				collapser.collapseMapping(ctx, addressRange{mapping.StartAddr, mapping.EndAddr})
			}
		}
		passDuration = time.Since(startTime)
	}
}

// addressRange is [start, end).
type addressRange struct{ start, end uintptr }

// pageCollapser remembers the huge pages that it has made, because each request interrupts all cores.
type pageCollapser struct{ isCollapsed map[uintptr]bool }

// collapseMapping stops at the first failure, which usually means that no huge page is free.
func (c *pageCollapser) collapseMapping(ctx context.Context, mapping addressRange) {
	for _, dense := range c.findDenseRanges(mapping) {
		_, _, errno := unix.Syscall(unix.SYS_MADVISE, dense.start, dense.end-dense.start, unix.MADV_COLLAPSE)
		if ctx.Err() != nil || (errno != 0 && errno != unix.EAGAIN) {
			return
		}
		for address := dense.start; address < dense.end && errno == 0; address += hugePageBytes {
			c.isCollapsed[address] = true
		}
	}
}

// findDenseRanges returns the aligned parts of mapping that are resident, and not collapsed yet.
func (c *pageCollapser) findDenseRanges(mapping addressRange) (ranges []addressRange) {
	const maxRangeBytes = 16 * hugePageBytes
	var residency [smallPageCount]byte
	for address := (mapping.start + hugePageBytes - 1) &^ (hugePageBytes - 1); address+hugePageBytes <= mapping.end; address += hugePageBytes {
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, address, hugePageBytes, uintptr(unsafe.Pointer(&residency)))
		switch last := len(ranges) - 1; {
		case errno != 0 || bytes.Count(residency[:], []byte{1}) < minResidentPageCount:
			delete(c.isCollapsed, address) // The runtime has released some of it.
		case c.isCollapsed[address]:
		case last >= 0 && ranges[last].end == address && address-ranges[last].start < maxRangeBytes:
			ranges[last].end += hugePageBytes
		default:
			ranges = append(ranges, addressRange{address, address + hugePageBytes})
		}
	}
	return ranges
}
