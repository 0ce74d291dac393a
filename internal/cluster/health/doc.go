// Package health decides which nodes and links work, and summarizes that for placement and for `status`.
//
// On every node, a Prober tests links and a Reporter sends leaderships, problems and usage to the coordinator.
// There a Monitor turns the reports into Observations, and marks nodes as down or slow.
package health
