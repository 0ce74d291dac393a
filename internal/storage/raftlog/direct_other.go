//go:build !linux

package raftlog

import "os"

func openDirect(string) *os.File { return nil }

func allocateHugePages(byteCount int) []byte { return allocateBlocks(byteCount) }
