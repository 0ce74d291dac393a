package node

import "github.com/lirawell/stillpoint/internal/network/transport"

// servePeers serves the peer port.
func (n *Node) servePeers() {
	n.Transport = transport.New(n.peerListener, transport.Options{
		Dial: n.Environment.Dial, LookupHost: n.Environment.LookupHost, QueueMemory: n.Budget.Links,
		Resolve: n.Member.ResolveAddress, Certificates: n.Security.Certificates, CheckPeer: n.Member.CheckPeer,
		GetCredentials: n.Member.GetCredentials, CheckCaller: n.Member.CheckCaller,
	})
	n.OnStop(func() { _ = n.Transport.Close() })
	n.Member.Listen(n.Transport)
}
