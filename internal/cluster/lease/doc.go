// Package lease keeps a node that is cut off from serving shards that a restore or a recovery has replaced.
//
// The Holder on every node renews its lease from the coordinator or the repository. The coordinator's Grantor grants
// leases, and publishes the fences and pauses that nodes without a coordinator read.
package lease
