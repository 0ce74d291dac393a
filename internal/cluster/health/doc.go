// Package health turns the opinions of each node's transport.FailureDetector into the cluster's verdicts: a node
// is down, a link is dead, or a node is slow. It also collects the nodes' reports of their leaderships,
// disks and load, from which the coordinator plans the placement and answers `status`.
package health
