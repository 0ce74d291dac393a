package multiraft

import (
	"errors"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// A failed client read marks a replica damaged without halting it. If that happens to all replicas, none is a repair source.
func TestKnownIssueDamagedReplicasThatStillRunAreNotRetested(t *testing.T) {
	c := newScriptedCluster(t, 2)
	for _, n := range c.nodes[:3] {
		n.ReportDamage(testGroup, false)
	}
	c.mustWrite(c.nodes[0], testGroup+1, 10)
	var violation error
	host := &Host{core: c.nodes[0].Core}
	if host.core.replicas[testGroup].isDamaged && !slices.Contains(host.listUnrepairedGroups(), testGroup) {
		violation = errors.New("all replicas are damaged, and the host does not test whether their files are readable again")
	}
	testkit.ExpectFailure(t, violation)
}
