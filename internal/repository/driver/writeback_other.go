//go:build !linux

package driver

import "os"

// startWriteback does nothing, because sync_file_range exists only on Linux.
func startWriteback(*os.File, int64, int64) error { return nil }
