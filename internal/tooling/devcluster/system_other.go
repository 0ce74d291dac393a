//go:build !linux

package devcluster

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// getMachineMemory assumes a small development machine.
func getMachineMemory() int64 { return 8 << 30 }
