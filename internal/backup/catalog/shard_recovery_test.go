package catalog

import (
	"fmt"
	"testing"
	"time"
)

func TestNoCutIsTakenUntilARecoveryIsFinal(t *testing.T) {
	c := newDefaultCluster(t, overwrites)
	c.runFor(time.Minute + time.Second)
	cutCount := len(c.listCuts())
	isRecovering, getCluster := true, c.manager.config.GetCluster
	c.epochs[2], c.manager.config.GetCluster = 1<<20, func() Cluster {
		cluster := getCluster()
		cluster.IsRecovering = isRecovering
		return cluster
	}
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(15 * time.Second)
	if len(c.listCuts()) != cutCount || len(c.holdTimes) != 0 || c.manager.GetPointFailure() == "" {
		t.Fatalf("%d new cuts, %d holds and failure = %q, expected only a failure", len(c.listCuts())-cutCount, len(c.holdTimes), c.manager.GetPointFailure())
	}
	isRecovering = false
	c.runFor(15 * time.Second)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateComplete || len(c.listCuts()) < cutCount+2 {
		t.Errorf("request is %s (%s) after %d new cuts, expected a snapshot and recovery points", outcome.State, outcome.Reason, len(c.listCuts())-cutCount)
	}
}

func TestCutIsMarkedIfTheRepairIsConfirmedAfterItsBarrier(t *testing.T) {
	c := newTestCluster(t)
	getCluster := c.manager.config.GetCluster
	c.manager.config.GetCluster = func() Cluster {
		cluster := getCluster()
		cluster.MayHavePartialTransactions = len(c.holdTimes) == 0
		return cluster
	}
	for index, expected := range []bool{true, false} {
		c.run(c.manager.Submit(c.now, fmt.Sprint("request-", index), 0))
		c.runFor(5 * time.Second)
		if isMarked := c.listCuts()[index].Manifest.MayHavePartialTransactions; isMarked != expected {
			t.Errorf("cut %d: MayHavePartialTransactions = %v, expected %v", index, isMarked, expected)
		}
	}
}
