//go:build !linux

package datadir

func readBirthTime(string) (nanoseconds int64, isKnown bool) { return 0, false }
