//go:build !linux

package rollback

import "syscall"

func readBirthTime(string) (nanoseconds int64, isKnown bool) { return 0, false }

func getChangeNanos(status *syscall.Stat_t) int64 { return status.Ctimespec.Nano() }
