// Package lease keeps a node that is cut off from serving shards that a restore, a recovery or a promotion has replaced.
//
// The Holder on every node renews its lease from the coordinator or the repository. The coordinator's Grantor grants
// leases, and publishes the fences and pauses that nodes without a coordinator read. While a standby is registered, the
// coordinator renews its own lease with the standby or the repository, and grants only the remainder.
package lease
