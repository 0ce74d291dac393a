package node

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	// handOverConfirmationTimeout bounds the wait of one process of a removed node for the leaders of its groups.
	handOverConfirmationTimeout = time.Minute
	// handOverGracePeriod is how long that wait continues after a request to stop, because no further start may follow.
	handOverGracePeriod = 5 * time.Second
)

func (n *Node) getCoordinatorID() (id base.NodeID) {
	if current := n.Member.GetTopology(); current != nil {
		id, _ = current.GetCoordinator()
	}
	return id
}

func (n *Node) checkReady() error {
	switch {
	case n.Member.GetTopology() == nil:
		return system.ErrNotInitialized
	case n.isStopping.Load():
		return errors.New("this node is stopping")
	}
	if err := n.Member.CheckReady(); err != nil {
		return err
	}
	return n.CopyMarker.CheckReady(n.Member.Host.ListReplicas())
}

// openMember loads the node's identity.
func (n *Node) openMember(endpoint topology.Endpoint) (err error) {
	endpoint.Release, endpoint.MountPoint = n.Config.Release, n.Directory.GetMountPoint()
	endpoint.MaxClusterVersion = n.Config.MaxClusterVersion
	n.Member, err = cluster.Open(system.Config{
		Directory:      n.Directory,
		Endpoint:       endpoint,
		JoinAddresses:  n.Config.JoinAddresses,
		ClusterID:      n.Config.ClusterID,
		DeploymentName: strings.TrimSpace(n.Config.DeploymentName),
		Certificates:   n.Security.Certificates,
		RebuildDelay:   n.Config.RebuildDelay,
		Logger:         n.Logger,
		Metrics:        n.Environment.Metrics,

		OpenRepositoryDriver: n.Config.SnapshotKeys.OpenDriver,
	})
	return err
}

// finishRemoval runs after the log and the engine have closed. It returns no error for the removal itself,
// so that a supervisor restarts the server only to repeat an unconfirmed hand-over.
func (n *Node) finishRemoval(ctx context.Context) error {
	confirmationContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), handOverConfirmationTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(handOverGracePeriod, cancel) })()
	options := transport.Options{Dial: n.Environment.Dial, LookupHost: n.Environment.LookupHost, Certificates: n.Security.Certificates}
	if err := identity.ConfirmHandOver(confirmationContext, n.Directory, options, n.Config.JoinAddresses, n.Logger); err != nil {
		if ctx.Err() == nil {
			return err
		}
		n.Logger.Warn(err.Error())
		return nil
	}
	if !identity.IsHandedOver(n.Directory) {
		n.Logger.Warn("stopped, because this node was removed from the cluster; its data directory may hold the only copy of writes " +
			"that a restore, a recovery or a rollback dropped, so read it with `stillpoint node dump` before deleting it")
		return nil
	}
	n.Logger.Warn("stopped, because this node was removed from the cluster; to join as a new node, start on an empty data directory, " +
		"and keep any files in replaced/ and damaged/, which may have writes that the cluster lacks")
	return identity.EraseHandedOverData(n.Directory)
}
