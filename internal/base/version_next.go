//go:build nextrelease

package base

// MaxClusterVersion is one higher under the build tag nextrelease, so that tests can upgrade a
// cluster between two builds.
const MaxClusterVersion ClusterVersion = 5
