package transport

import (
	"context"
	"fmt"
	"net"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
)

// StreamHandler serves one stream. ctx ends when the transport closes. The stream is closed when
// the handler returns.
type StreamHandler func(ctx context.Context, from base.NodeID, stream net.Conn)

// HandleStream sets the handler of the streams that peers open with method.
func (t *Transport) HandleStream(method string, handler StreamHandler) {
	t.streamHandlers.Store(method, handler)
}

// OpenStream dials a dedicated connection to the handler of method on a node. ctx bounds only the
// dial; the caller sets deadlines and closes the stream.
func (t *Transport) OpenStream(ctx context.Context, to base.NodeID, method string) (net.Conn, error) {
	connection, err := t.dialNode(ctx, handshakeRequest{purpose: purposeStream, to: to, method: method})
	if err != nil {
		return nil, fmt.Errorf("open stream %q to node %d: %w", method, to, err)
	}
	return t.applyFaults(connection), nil
}

func (t *Transport) serveStream(connection *connection, method string) {
	stream := t.applyFaults(connection)
	defer func() { _ = stream.Close() }()
	handler, _ := t.streamHandlers.Load(method)
	handler.(StreamHandler)(t.ctx, connection.peer, stream)
}

func (t *Transport) applyFaults(connection *connection) net.Conn {
	if connection.peer != 0 && connection.peer == t.GetNodeID() {
		return connection
	}
	return fault.WrapConnection(connection, connection.peer)
}
