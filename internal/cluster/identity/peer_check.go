package identity

import (
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
)

// CheckPeer returns an error if the cluster has excluded node or certificate, or is about to. node is 0 for a
// server that has not joined, and certificate is nil without TLS.
func (g *Guard) CheckPeer(node base.NodeID, certificate *x509.Certificate) error {
	current := g.GetTopology()
	if current == nil {
		return nil
	}
	isRevoked := slices.Contains(current.RevokedCertificates, system.ComputeCertificateID(certificate))
	if node > current.LastNodeID {
		if err := g.checker.checkLaterNode(node); err != nil {
			return err
		}
	}
	switch {
	case slices.Contains(current.LostNodes, node):
		return fmt.Errorf("%w: %w", newExclusionError(node), system.ErrLost)
	case isRevoked && slices.Contains(current.RemovedNodes, node):
		return newRemovalError(current, node)
	case isRevoked:
		return fmt.Errorf("certificate of %q: %w", certificate.Subject.CommonName, system.ErrRevoked)
	}
	return nil
}

// newExclusionError names the node that a refusal concerns, because either end of a call can refuse the other.
func newExclusionError(node base.NodeID) error {
	return base.NewError(fmt.Sprint("excluded_", node), fmt.Sprintf("node %d is excluded", node))
}

// enforceExclusions makes the transport follow the cluster version and the excluded peers.
func (g *Guard) enforceExclusions() {
	var exclusionCount int
	var savedCommonVersion base.ClusterVersion
	var savedLastNodeID base.NodeID
	var savedRepositoryURL string
	for g.Context.Err() == nil {
		changed, current := g.Changes(), g.GetTopology()
		if current != nil {
			g.Transport.SetClusterVersion(current.ClusterVersion)
			// A clone whose cached topology lists a node of release 0.2.1 would write the records of its original.
			if common := system.FindCommonVersion(current); common != savedCommonVersion && g.SaveTopology() == nil {
				savedCommonVersion = common
			}
			// After a rollback, the caches of the voters decide which nodes have joined later.
			isVoter := current.GetShard(topology.SystemShard).FindReplica(g.GetID()) != 0
			if isVoter && current.LastNodeID != savedLastNodeID && g.SaveTopology() == nil {
				savedLastNodeID = current.LastNodeID
			}
			// A start must read the repository that has the latest records.
			if current.RepositoryURL != savedRepositoryURL && g.SaveTopology() == nil {
				savedRepositoryURL = current.RepositoryURL
			}
			if count := len(current.LostNodes) + len(current.RevokedCertificates); count != exclusionCount {
				exclusionCount = count
				g.Transport.RecheckPeers()
			}
		}
		select {
		case <-changed:
		case <-g.Context.Done():
		}
	}
}
