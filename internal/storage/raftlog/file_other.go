//go:build !linux

package raftlog

import (
	"os"
	"syscall"
)

func openDirect(string) *os.File { return nil }

func allocateHugePages(byteCount int) []byte { return allocateBlocks(byteCount) }

func isUnlinked(descriptor int) bool {
	var status syscall.Stat_t
	return syscall.Fstat(descriptor, &status) == nil && status.Nlink == 0
}
