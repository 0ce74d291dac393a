package node

import "github.com/lirawell/stillpoint/internal/network/transport"

// servePeers serves the peer port.
func (n *Node) servePeers() {
	n.Transport = transport.New(n.peerListener, transport.Options{
		Dial: n.Environment.Dial, Resolve: n.Member.ResolveAddress, Certificates: n.Security.Certificates, CheckPeer: n.Member.CheckPeer,
		CheckCaller: n.Member.CheckCaller, CheckCallee: n.Member.CheckCallee,
		MayBeCopy: n.Member.MayBeCopy, GetForkID: n.Member.GetForkID, AdvertisedAddress: n.Member.GetPeerAddress(),
	})
	n.OnStop(func() { _ = n.Transport.Close() })
	n.Member.Listen(n.Transport)
}
