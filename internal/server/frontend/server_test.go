package frontend

import (
	"io"
	"net"
	"testing"
)

// acceptOnceListener ignores Close, like a listener whose Accept has already returned.
type acceptOnceListener struct {
	net.Listener
	socket net.Conn
}

func (l *acceptOnceListener) Close() error { return nil }

func (l *acceptOnceListener) Accept() (socket net.Conn, err error) {
	socket, l.socket = l.socket, nil
	if socket == nil {
		return nil, net.ErrClosed
	}
	return socket, nil
}

func TestConnectionAcceptedDuringCloseGetsNoReply(t *testing.T) {
	server := newFourNodeFixture(t).server
	server.Close()
	client, socket := net.Pipe()
	server.Serve(&acceptOnceListener{socket: socket})
	if reply, err := io.ReadAll(client); len(reply) > 0 || err != nil {
		t.Fatalf("reply = %q with error %v, expected the connection to be closed", reply, err)
	}
}

func TestConnectionsOfAStartingNodeNeedNoStore(t *testing.T) {
	f := newFourNodeFixture(t)
	f.server.store = nil
	f.server.router.isAttached.Store(false)
	f.connect().send("WATCH b", "UNWATCH", "MULTI", "PING", "EXEC", "QUIT").expect("-LOADING", "+OK", "+OK", "+QUEUED", "*[+PONG]", "+OK")
	f.server.Close()
}
