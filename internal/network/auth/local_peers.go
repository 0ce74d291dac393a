package auth

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"golang.org/x/time/rate"
)

// RestrictPeerListener makes the peer port of a node with users and without TLS admit only processes of the node's own
// account, which can read its data directory anyway. A peer needs no password, and may do whatever an admin may.
func (s Security) RestrictPeerListener(listener net.Listener) net.Listener {
	if !s.admitsOnlyOwnAccount {
		return listener
	}
	return &accountListener{Listener: listener, userID: uint64(os.Geteuid()), warnings: rate.Sometimes{Interval: time.Second}}
}

// accountListener closes each loopback connection whose other end is not owned by userID.
type accountListener struct {
	net.Listener
	userID   uint64
	warnings rate.Sometimes
}

func (l *accountListener) Accept() (net.Conn, error) {
	for {
		connection, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		ownerID, err := findRemoteOwner(connection)
		if err == nil && ownerID == l.userID {
			return connection, nil
		}
		if err == nil {
			err = fmt.Errorf("its process has the user id %d, expected %d; use TLS, or give --insecure", ownerID, l.userID)
		}
		if !errors.Is(err, net.ErrClosed) {
			l.warnings.Do(func() { slog.Warn("refused a peer connection", "remote", connection.RemoteAddr(), "error", err) })
		}
		_ = connection.Close()
	}
}
