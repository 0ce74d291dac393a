package devcluster

import (
	"os"
	"strconv"
	"strings"
	"syscall"
)

func newProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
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
