package system

import (
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"log/slog"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// ClusterIDLength is the number of characters in a cluster id.
const ClusterIDLength = 12

// Config configures a Node.
type Config struct {
	Directory *datadir.Directory
	// Endpoint holds the advertised addresses and the zone. NewNode fills in its Token.
	Endpoint topology.Endpoint
	// JoinAddresses are peer addresses of other servers. They may include this one.
	JoinAddresses []string
	// ClusterID, if set, is the only cluster that the server may belong to.
	ClusterID string
	// DeploymentName is that of the flag, and may be empty.
	DeploymentName string
	// Certificates is nil without TLS.
	Certificates *auth.Certificates
	// RebuildDelay is how long a node stays down before this node, as coordinator, rebuilds its replicas.
	RebuildDelay time.Duration
	// OpenRepositoryDriver, if set, replaces driver.OpenWithAccount.
	OpenRepositoryDriver driver.OpenFunc
	Logger               *slog.Logger
	Metrics              prometheus.Registerer
}

// GetDeploymentName returns the only name under which this server may use a data directory.
func (c Config) GetDeploymentName() string { return cmp.Or(c.DeploymentName, c.Endpoint.PeerAddress) }

// ListSeeds returns the sorted join addresses. A server without any is its own seed.
func (c Config) ListSeeds() []string {
	if len(c.JoinAddresses) == 0 {
		return []string{c.Endpoint.PeerAddress}
	}
	return slices.Compact(slices.Sorted(slices.Values(c.JoinAddresses)))
}

// ComputeCertificateID hashes the public key, so that a revocation also covers a reissued certificate
// of the same key. It returns "" for nil.
func ComputeCertificateID(certificate *x509.Certificate) string {
	if certificate == nil {
		return ""
	}
	digest := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	return hex.EncodeToString(digest[:16])
}

func (n *Node) GetCertificateID() string {
	if config := n.Config.Certificates.NewPeerConfig(""); config != nil {
		return ComputeCertificateID(config.Certificates[0].Leaf)
	}
	return ""
}
