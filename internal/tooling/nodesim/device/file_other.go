//go:build !linux

package device

import "syscall"

func (i fileInfo) Sys() any { return &syscall.Stat_t{Ino: i.number, Size: i.Size()} }
