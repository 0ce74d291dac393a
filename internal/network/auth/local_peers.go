package auth

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/time/rate"
)

// tcpEstablished is the state in /proc/net/tcp of an open connection. A closed one is listed as root's.
const tcpEstablished = 1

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

// findRemoteOwner returns the user id of the socket at the other end of a loopback connection, or net.ErrClosed.
func findRemoteOwner(connection net.Conn) (uint64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	local, remote := connection.LocalAddr().(*net.TCPAddr), connection.RemoteAddr().(*net.TCPAddr)
	// A table can omit an entry while other sockets change, so each is read twice. IPv6 may be absent.
	for _, readTable := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6, proc.NetTCP, proc.NetTCP6} { //nolint:staticcheck // Netlink is faster, which few connections do not need.
		sockets, err := readTable()
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return 0, err
		}
		for _, socket := range sockets {
			if socket.St == tcpEstablished && socket.LocalAddr.Equal(remote.IP) && int(socket.LocalPort) == remote.Port &&
				socket.RemAddr.Equal(local.IP) && int(socket.RemPort) == local.Port {
				return socket.UID, nil
			}
		}
	}
	return 0, net.ErrClosed
}
