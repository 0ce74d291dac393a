//go:build !linux

package raftlog

import "os"

func openDirect(string) *os.File { return nil }
