//go:build !linux

package memory

import "context"

// CollapseHugePages needs Linux, and does nothing elsewhere.
func CollapseHugePages(context.Context) {}
