//go:build !linux

package devcluster

import (
	"syscall"
	"time"
)

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func setTimerSlack(time.Duration) {}

// getMachineMemory assumes a small development machine.
func getMachineMemory() int64 { return 8 << 30 }
