package raftlog

import (
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// openDirect opens path for writes that bypass the page cache. It returns nil if that fails, as it
// does on a file system without direct I/O.
func openDirect(path string) *os.File {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return nil
	}
	return file
}

// allocateHugePages is like allocateBlocks, but asks for physically contiguous memory. A direct
// write from 4 KiB pages takes one scatter-gather segment for each (journal/raft-log.md).
func allocateHugePages(byteCount int) []byte {
	memory := make([]byte, byteCount+hugePageBytes)
	start := int(-uintptr(unsafe.Pointer(&memory[0])) % hugePageBytes)
	memory = memory[start : start+byteCount : start+byteCount]
	// Both calls are only an optimization. The second drops the small pages, which hold only zeros.
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_DONTNEED)
	return memory
}

// isUnlinked asks for the link count alone. Since Linux 6.13, a query of the file's times makes the
// next write update them, and so adds the inode to every sync (journal/cpu-per-write.md).
func isUnlinked(descriptor int) bool {
	var status unix.Statx_t
	return unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_NLINK, &status) == nil && status.Nlink == 0
}
