// Package system runs the system group, the Raft group that stores the topology and the documents of other packages.
//
// Its leader is the Coordinator, through which every change is committed. Each Node caches the topology, and a Gossiper
// exchanges it with a constant number of other nodes. The other packages of the cluster layer build on this one.
package system
