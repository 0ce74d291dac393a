package driver

import (
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"syscall"
)

// These describe the load or the connection of a server or of this process, whichever object is read.
var (
	overloadStatuses = []int{http.StatusRequestTimeout, http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout}
	overloadErrnos   = []syscall.Errno{syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ENOBUFS, syscall.EINTR, syscall.EAGAIN, syscall.EBUSY, syscall.ETIMEDOUT}
)

// IsObjectError reports whether err, of ReadAt, is an answer of a file system or an S3 server that can concern that object alone.
func IsObjectError(err error) bool {
	var response interface{ HTTPStatusCode() int }
	var errno syscall.Errno
	switch {
	case errors.As(err, new(*net.OpError)):
		return false
	case errors.As(err, &response):
		status := response.HTTPStatusCode()
		// KMS reports its rate limit with status 400.
		isOverload := slices.Contains(overloadStatuses, status) || isTransient(err) || strings.Contains(getS3ErrorCode(err), "Throttl")
		return status == http.StatusInternalServerError || status >= http.StatusBadRequest && !isOverload
	case errors.As(err, &errno):
		return !slices.Contains(overloadErrnos, errno)
	}
	return errors.Is(err, ErrAccessDenied)
}
