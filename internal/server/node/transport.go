package node

import "github.com/lirawell/stillpoint/internal/network/transport"

// servePeers serves the peer port.
func (n *Node) servePeers() {
	n.Transport = transport.New(n.peerListener, transport.Options{
		Dial: n.Environment.Dial, LookupHost: n.Environment.LookupHost,
		ListenDatagrams: n.Environment.ListenDatagrams, MinDatagramNodeCount: n.Environment.MinDatagramNodeCount,
		Resolve: n.Member.ResolveAddress, Certificates: n.Security.Certificates, CheckPeer: n.Member.CheckPeer,
	})
	n.OnStop(func() { _ = n.Transport.Close() })
	n.Member.Listen(n.Transport)
}
