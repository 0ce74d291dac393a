package rollback

import (
	"syscall"

	"golang.org/x/sys/unix"
)

func readBirthTime(path string) (nanoseconds int64, isKnown bool) {
	var status unix.Statx_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BTIME, &status) != nil || status.Mask&unix.STATX_BTIME == 0 {
		return 0, false
	}
	return status.Btime.Sec*1e9 + int64(status.Btime.Nsec), status.Btime.Sec != 0
}

func getChangeNanos(status *syscall.Stat_t) int64 { return status.Ctim.Nano() }
