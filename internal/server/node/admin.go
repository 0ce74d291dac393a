package node

import (
	"net"

	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/server/console"
)

// serveAdmin serves the admin port.
func (n *Node) serveAdmin() {
	adminHost, _, _ := net.SplitHostPort(n.Config.AdminAddress)
	n.Admin = admin.NewServer(admin.Options{
		Security:            n.Security,
		AllowedHosts:        []string{n.Config.AdvertiseHost, adminHost},
		Transport:           n.Transport,
		GetCoordinator:      n.getCoordinatorID,
		GetClusterID:        n.getClusterID,
		GetJoiningClusterID: n.Member.GetJoiningClusterID,
		ListAdminAddresses:  n.listAdminAddresses,
		UpdateRequestLog:    (&requestLog{member: n.Member}).updateLog,
		CheckReady:          n.checkReady,
		RetryableErrors:     []error{system.ErrNotCoordinator},
	})
	n.Admin.SetStarting(true)
	n.Member.HandleRoutes(n.Admin)
	go func() { n.Fail(n.Admin.Serve(n.adminListener)) }()
	n.OnStop(func() { _ = n.Admin.Close() })
}

func (n *Node) serveConsole() {
	console.HandleFiles(n.Admin)
	console.HandleLatency(n.Admin, n.Transport, n.Member.GetTopology)
}

func (n *Node) getClusterID() string {
	if current := n.Member.GetTopology(); current != nil {
		return current.ClusterID
	}
	return ""
}

func (n *Node) listAdminAddresses() (addresses admin.NodeAddresses) {
	if current := n.Member.GetTopology(); current != nil {
		addresses.Former = current.ListFormerAdminAddresses()
		for _, node := range current.Nodes {
			if node.AdminAddress != "" {
				addresses.Members = append(addresses.Members, node.AdminAddress)
			}
		}
	}
	return addresses
}
