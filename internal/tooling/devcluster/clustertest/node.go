package clustertest

import (
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

// SetFaultPlan replaces the fault plan of node, which must be built with the tag "faults".
func (c *Cluster) SetFaultPlan(node *devcluster.Node, plan fault.Plan) {
	c.t.Helper()
	client, err := c.NewAdminClient(node)
	c.Must(err)
	defer client.Close()
	_, err = admin.SetFaults.Call(NewContext(c.t), client, plan)
	c.Must(err)
}

// SetFaultPoints replaces the fault plan of node with one that has only points.
func (c *Cluster) SetFaultPoints(node *devcluster.Node, points ...fault.Point) {
	c.t.Helper()
	c.SetFaultPlan(node, fault.Plan{Points: points})
}

// MustReadMetric returns the value of one series of node.
func (c *Cluster) MustReadMetric(node *devcluster.Node, series string) float64 {
	c.t.Helper()
	value, err := node.ReadMetric(NewContext(c.t), series)
	c.Must(err)
	return value
}
