package node

import (
	"net"

	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// bindListeners binds all three ports, and returns the addresses at which others reach them.
func (n *Node) bindListeners() (endpoint topology.Endpoint, err error) {
	var listeners [3]net.Listener
	var advertised [3]string
	for index, address := range [...]string{n.Config.ClientAddress, n.Config.PeerAddress, n.Config.AdminAddress} {
		if listeners[index], err = n.Environment.Listen("tcp", address); err != nil {
			return endpoint, err
		}
		n.OnStop(func() { _ = listeners[index].Close() })
		advertised[index] = n.Config.getAdvertisedAddress(address, listeners[index])
	}
	n.ClientListener, n.peerListener, n.adminListener = transport.BypassScheduler(listeners[0]), n.Security.RestrictPeerListener(listeners[1]), listeners[2]
	return topology.Endpoint{ClientAddress: advertised[0], PeerAddress: advertised[1], AdminAddress: advertised[2], Zone: n.Config.Zone}, nil
}
