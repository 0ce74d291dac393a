//go:build !linux

package auth

import (
	"errors"
	"net"
)

func findRemoteOwner(net.Conn) (uint64, error) {
	return 0, errors.New("only Linux reports the owner of a socket; use TLS, or give --insecure")
}
