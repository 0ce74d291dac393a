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
	switch {
	case current == nil:
	case slices.Contains(current.LostNodes, node):
		return fmt.Errorf("node %d: %w", node, ErrLost)
	case slices.Contains(current.RevokedCertificates, computeCertificateID(certificate)):
		return fmt.Errorf("certificate of %q: %w", certificate.Subject.CommonName, ErrRevoked)
	}
	return nil
}
