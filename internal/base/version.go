package base

import "fmt"

// ClusterVersion numbers the formats and messages that the nodes of a cluster may write. A node
// writes only those of its cluster's version, which `stillpoint upgrade finalize` raises once every
// node supports a higher one. Until then a node can return to the previous release.
type ClusterVersion uint8

// MaxClusterVersion is the version of a cluster that this build creates.
const MaxClusterVersion ClusterVersion = 6

// MinClusterVersion is the lowest version in which this build takes part. Data of
// an earlier version is read as MinClusterVersion.
const MinClusterVersion ClusterVersion = 3

// MinPeerVersion is the cluster version of release 0.3.1. This build connects to no node that does not support it,
// so all nodes of an earlier release must stop for the upgrade.
const MinPeerVersion ClusterVersion = 5

// CheckSupport returns an error that wraps ErrUnknownVersion unless this build supports v.
func (v ClusterVersion) CheckSupport() error {
	if v < MinClusterVersion || v > MaxClusterVersion {
		return fmt.Errorf("the cluster version is %d, but this release supports versions %d to %d: %w", v, MinClusterVersion, MaxClusterVersion, ErrUnknownVersion)
	}
	return nil
}
