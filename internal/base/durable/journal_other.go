//go:build !linux

package durable

// CheckJournal does nothing outside Linux.
func CheckJournal(File) error { return nil }
