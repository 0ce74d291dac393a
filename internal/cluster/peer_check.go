package cluster

import (
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// computeCertificateID hashes the public key, so that a revocation also covers a reissued certificate
// of the same key. It returns "" for nil.
func computeCertificateID(certificate *x509.Certificate) string {
	if certificate == nil {
		return ""
	}
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:16])
}

// CheckPeer returns an error if the cluster has excluded node, or certificate, for good. node is 0 for a
// server that has not joined, and certificate is nil without TLS.
func (m *Member) CheckPeer(node base.NodeID, certificate *x509.Certificate) error {
	current := m.GetTopology()
	if current == nil {
		return nil
	}
	isRevoked := slices.Contains(current.RevokedCertificates, computeCertificateID(certificate))
	switch {
	case slices.Contains(current.LostNodes, node):
		return fmt.Errorf("%w: %w", newExclusionError(node), ErrLost)
	case isRevoked && slices.Contains(current.RemovedNodes, node):
		return newRemovalError(current, node)
	case isRevoked:
		return fmt.Errorf("certificate of %q: %w", certificate.Subject.CommonName, ErrRevoked)
	}
	return nil
}

// newExclusionError names the node that a refusal concerns, because either end of a call can refuse the other.
func newExclusionError(node base.NodeID) error {
	return base.NewError(fmt.Sprint("excluded_", node), fmt.Sprintf("node %d is excluded", node))
}

func (n *localNode) getCertificateID() string {
	if config := n.config.Certificates.NewPeerConfig(""); config != nil {
		return computeCertificateID(config.Certificates[0].Leaf)
	}
	return ""
}

// enforceExclusions makes the transport follow the cluster version and the excluded peers.
func (m *Member) enforceExclusions() {
	exclusionCount := 0
	for m.ctx.Err() == nil {
		changed, current := m.Changes(), m.GetTopology()
		if current != nil {
			m.transport.SetClusterVersion(current.ClusterVersion)
			if count := len(current.LostNodes) + len(current.RevokedCertificates); count != exclusionCount {
				exclusionCount = count
				m.transport.RecheckPeers()
			}
		}
		select {
		case <-changed:
		case <-m.ctx.Done():
		}
	}
}
