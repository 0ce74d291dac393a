package base

import (
	"syscall"
	"time"
)

// GetProcessCPUTime returns the user and system time that this process has used.
func GetProcessCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
