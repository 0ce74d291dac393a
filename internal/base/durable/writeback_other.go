//go:build !linux

package durable

// StartWriteback does nothing, because only Linux has sync_file_range.
func StartWriteback(File, int64) error { return nil }
