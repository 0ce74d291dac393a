//go:build !linux

package rollback

func readBirthTime(string) (nanoseconds int64, isKnown bool) { return 0, false }
