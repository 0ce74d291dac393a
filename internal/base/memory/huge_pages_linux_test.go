package memory

import (
	"slices"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestOnlyDenselyUsedMemoryIsCollapsed(t *testing.T) {
	if unix.Getpagesize()*smallPageCount != hugePageBytes {
		t.Skip("huge pages have another size")
	}
	mapping, err := unix.Mmap(-1, 0, 7*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = unix.Munmap(mapping) }()
	_ = unix.Madvise(mapping, unix.MADV_NOHUGEPAGE) // It fails only in a kernel without huge pages.
	aligned := mapping[-uintptr(unsafe.Pointer(&mapping[0]))%hugePageBytes:]
	getAddress := func(index int) uintptr { return uintptr(unsafe.Pointer(&aligned[index*hugePageBytes])) }
	for index, usedBytes := range []int{hugePageBytes, hugePageBytes, hugePageBytes / 2, hugePageBytes, hugePageBytes, 0} {
		clear(aligned[index*hugePageBytes:][:usedBytes])
	}
	collapser := pageCollapser{isCollapsed: map[uintptr]bool{getAddress(2): true, getAddress(3): true}}
	expected := []addressRange{{getAddress(0), getAddress(2)}, {getAddress(4), getAddress(5)}}
	if actual := collapser.findDenseRanges(addressRange{getAddress(0), getAddress(6)}); !slices.Equal(actual, expected) {
		t.Errorf("ranges = %x, expected %x", actual, expected)
	}
	if collapser.isCollapsed[getAddress(2)] {
		t.Error("a half-released page still counts as collapsed")
	}
}
