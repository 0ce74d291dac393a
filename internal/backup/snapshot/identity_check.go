package snapshot

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Between two checks of all nodes' identities lie minIdentityCheckInterval, and identityCallInterval for each node.
const (
	minIdentityCheckInterval = time.Second
	identityCallInterval     = 50 * time.Millisecond
)

var listRecipientsMethod = transport.Method[admin.Empty, []string]{Name: "snapshot.list_recipients"}

func (s *Service) listRecipients(context.Context, admin.Empty) ([]string, error) {
	return s.config.Keys.ListRecipients(), nil
}

// watchIdentities keeps nodesWithoutIdentity current. It returns when the term ends.
func (c *coordinator) watchIdentities() {
	for syncutil.Sleep(c.ctx, minIdentityCheckInterval+time.Duration(len(c.system.GetTopology().Nodes))*identityCallInterval) == nil {
		nodes := c.findNodesWithoutIdentity()
		c.mutex.Lock()
		previous := c.nodesWithoutIdentity
		c.nodesWithoutIdentity = nodes
		c.mutex.Unlock()
		if len(nodes) > len(previous) {
			c.config.Logger.Warn("nodes cannot restore the newest cut; add its secret key to their --identity-file", "nodes", nodes)
		}
	}
}

// findNodesWithoutIdentity skips nodes without any identity, because an operator may keep all secret keys offline.
func (c *coordinator) findNodesWithoutIdentity() []base.NodeID {
	topology := c.system.GetTopology()
	head, _ := repository.DecodeStatement(c.getHeader().Head.Encoded) // It was decoded when it was staged.
	if head.Manifest == nil || len(head.Manifest.Recipients) == 0 || !topology.ClusterVersion.Supports(base.FeatureIdentityReports) {
		return nil
	}
	isRecipient := func(publicKey string) bool { return slices.Contains(head.Manifest.Recipients, publicKey) }
	nodes := make([]base.NodeID, len(topology.Nodes))
	var calls errgroup.Group
	calls.SetLimit(probeParallelism)
	for index, node := range topology.Nodes {
		if node.IsDown {
			continue
		}
		calls.Go(func() error {
			publicKeys, err := callNode(c.ctx, c.Service, listRecipientsMethod, node.ID, admin.Empty{})
			if len(publicKeys) > 0 && !slices.ContainsFunc(publicKeys, isRecipient) {
				nodes[index] = node.ID
			}
			return err
		})
	}
	_ = calls.Wait() // The cluster's status reports a node that does not answer.
	return slices.DeleteFunc(nodes, func(node base.NodeID) bool { return node == 0 })
}
