package transport

import (
	"context"
	"net"

	"github.com/lirawell/stillpoint/internal/base"
)

// A restricted connection names one method in its handshake, and carries calls of no other. Options.CheckPeer does not
// apply to it. A callee without HandleRestricted for that method, such as release 0.3.0, treats it like any connection.

// maxRestrictedRequestBytes limits a request on a restricted connection.
const maxRestrictedRequestBytes = 1 << 20

// HandleRestricted is like Handle, and also serves the peers that Options.CheckPeer refuses, if they call from NewClient.
func (m Method[Request, Response]) HandleRestricted(t *Transport, handler func(ctx context.Context, from base.NodeID, request Request) (Response, error)) {
	m.Handle(t, handler)
	t.restrictedMethods.Store(m.Name, true)
}

// NewClient returns a Transport that accepts no connection, and whose connections are restricted to m.
func (m Method[Request, Response]) NewClient(options Options) *Transport {
	options.restrictedMethod = m.Name
	return New(closedListener{}, options)
}

type closedListener struct{}

func (closedListener) Accept() (net.Conn, error) { return nil, net.ErrClosed }
func (closedListener) Close() error              { return nil }
func (closedListener) Addr() net.Addr            { return &net.TCPAddr{} }
