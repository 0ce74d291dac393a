// Package membership changes which nodes the cluster has, and which replicas each one holds.
//
// On every node, a Joiner forms or joins a cluster, and an Inviter finds the servers at the addresses of absent nodes.
// On the coordinator, a Controller registers, drains and removes nodes, moves replicas and finalizes upgrades.
package membership
