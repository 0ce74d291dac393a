package transport

import "net"

// BypassScheduler makes the TCP connections of listener read and write as those between nodes do: with system
// calls that never sleep, and that therefore do not wake the runtime's monitor thread.
func BypassScheduler(listener net.Listener) net.Listener { return bypassingListener{listener} }

type bypassingListener struct{ net.Listener }

func (l bypassingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if tcpConnection, isTCP := connection.(*net.TCPConn); isTCP {
		return &bypassingConn{tcpConnection, newUnregisteredSocket(connection)}, nil
	}
	return connection, err
}

type bypassingConn struct {
	*net.TCPConn
	socket *socket
}

func (c *bypassingConn) Read(buffer []byte) (int, error) { return c.socket.Read(buffer) }
func (c *bypassingConn) Write(data []byte) (int, error)  { return c.socket.Write(data) }
