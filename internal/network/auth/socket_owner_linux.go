package auth

import (
	"encoding/binary"
	"fmt"
	"net"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// tcpEstablished is the state of an open connection. The kernel reports a closed one as root's.
const tcpEstablished = 1

// socketID is struct inet_diag_sockid of sock_diag(7). Ports and addresses are in network byte order.
type socketID struct {
	LocalPort, RemotePort       [2]byte
	LocalAddress, RemoteAddress [16]byte
	Interface                   uint32
	Cookie                      [2]uint32
}

// socketRequest is struct inet_diag_req_v2.
type socketRequest struct {
	Family, Protocol uint8
	_                [6]byte
	ID               socketID
}

// socketResponse is the start of struct inet_diag_msg.
type socketResponse struct {
	_, State uint8
	_        [2]byte
	_        socketID
	_        [3]uint32
	UserID   uint32
}

// findRemoteOwner returns the user id of the socket at the other end of a loopback connection, or net.ErrClosed.
// It is one hash lookup in the kernel, whereas netlink.SocketGet visits every socket and compares only the ports.
func findRemoteOwner(connection net.Conn) (uint64, error) {
	local, remote := connection.LocalAddr().(*net.TCPAddr).AddrPort(), connection.RemoteAddr().(*net.TCPAddr).AddrPort()
	query := socketRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, ID: socketID{Cookie: [2]uint32{nl.TCPDIAG_NOCOOKIE, nl.TCPDIAG_NOCOOKIE}}}
	if remote.Addr().Unmap().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], remote.Port())
	binary.BigEndian.PutUint16(query.ID.RemotePort[:], local.Port())
	copy(query.ID.LocalAddress[:], remote.Addr().Unmap().AsSlice())
	copy(query.ID.RemoteAddress[:], local.Addr().Unmap().AsSlice())
	encoded, _ := binary.Append(nil, binary.NativeEndian, query) // Its size is fixed.
	request := nl.NewNetlinkRequest(nl.SOCK_DIAG_BY_FAMILY, 0)
	request.AddRawData(encoded)
	messages, err := request.Execute(unix.NETLINK_SOCK_DIAG, nl.SOCK_DIAG_BY_FAMILY)
	var response socketResponse
	if err == nil && len(messages) > 0 {
		_, err = binary.Decode(messages[0], binary.NativeEndian, &response)
	}
	if err != nil {
		// ENOENT stands for a reset connection as well as for a kernel without the module tcp_diag.
		return 0, fmt.Errorf("look up its owner with sock_diag: %w; if this repeats, use TLS, or give --insecure", err)
	}
	if response.State != tcpEstablished {
		return 0, net.ErrClosed
	}
	return uint64(response.UserID), nil
}
