package raftlog

import (
	"os"
	"syscall"
)

// openDirect opens path for writes that bypass the page cache. It returns nil if that fails, as it
// does on a file system without direct I/O.
func openDirect(path string) *os.File {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_DIRECT, 0)
	if err != nil {
		return nil
	}
	return file
}
