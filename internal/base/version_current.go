//go:build !nextrelease

package base

// MaxClusterVersion is the version of a cluster that this build creates.
const MaxClusterVersion ClusterVersion = 4
