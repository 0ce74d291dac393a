package base

import (
	"errors"
	"syscall"
)

// IsDiskFull reports whether err means that the file system or the user's quota has no free space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
