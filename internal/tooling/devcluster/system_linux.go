package devcluster

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// setTimerSlack applies to the calling thread and its later children. A slack of 0 is the default.
func setTimerSlack(slack time.Duration) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(slack), 0, 0, 0) // It only saves CPU time.
}

// getMachineMemory returns the physical memory in bytes, or the cgroup's limit if that is lower.
func getMachineMemory() int64 {
	var information syscall.Sysinfo_t
	_ = syscall.Sysinfo(&information) // fails only for an invalid pointer
	byteCount := int64(information.Totalram) * int64(information.Unit)
	if text, err := os.ReadFile("/sys/fs/cgroup/memory.max"); err == nil {
		if limit, err := strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64); err == nil {
			return min(byteCount, limit)
		}
	}
	return byteCount
}
