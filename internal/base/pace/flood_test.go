package pace

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// countLightClientRefusals starts a flood beside a client that needs a tenth of the capacity. Refusing the
// flood takes processor time, so the node stays slow however far its limit falls. The client has
// up to 120 transfers in progress, of the third of minBurstLimit that it is guaranteed.
func countLightClientRefusals(t *testing.T) (initialCount, laterCount int) {
	runNodeModel(t, func(t *testing.T, n *nodeModel) {
		resource := &resourceModel{shardCount: 10, baseDelay: 5 * time.Millisecond, capacity: 10}
		light, flood, random := n.addLoad(resource, "", 1), n.addLoad(resource, "", 4), rand.New(rand.NewPCG(1, 2))
		runSlowly := func(duration time.Duration) (refusedCount int) {
			for range duration / (100 * time.Millisecond) {
				resource.baseDelay = time.Duration(40+random.IntN(80)) * time.Millisecond
				n.runFor(100 * time.Millisecond)
				refusedCount += light.refusedCount
			}
			return refusedCount
		}
		light.rate = 1
		n.runFor(time.Second)
		flood.rate = 30
		initialCount, laterCount = runSlowly(3*time.Second), runSlowly(3*time.Second)
		if flood.refusedCount == 0 {
			t.Error("no refusal of the flood, expected some")
		}
	})
	return initialCount, laterCount
}

func TestLightClientIsServedBesideAFloodThatSlowsTheNode(t *testing.T) {
	t.Parallel()
	if _, refusedCount := countLightClientRefusals(t); refusedCount > 0 {
		t.Errorf("%d refusals of the light client from 3 s after the start of the flood, expected none", refusedCount)
	}
}

// The node admits the flood as a burst, and the light client exceeds its share while it waits behind that.
func TestKnownIssueStartOfAFloodRefusesALightClient(t *testing.T) {
	t.Parallel()
	var violation error
	if refusedCount, _ := countLightClientRefusals(t); refusedCount > 0 {
		violation = fmt.Errorf("%d refusals of the light client in the first 3 s, expected none", refusedCount)
	}
	testkit.ExpectFailure(t, violation, `refusals of the light client in the first`)
}

// The node admits the flood as a burst, and the writes of the light client queue behind that.
func TestKnownIssueStartOfAFloodDelaysALightClient(t *testing.T) {
	t.Parallel()
	var violation error
	runNodeModel(t, func(_ *testing.T, n *nodeModel) {
		resource := &resourceModel{shardCount: 10, baseDelay: 5 * time.Millisecond, capacity: 10}
		light, flood := n.addLoad(resource, "", 1), n.addLoad(resource, "", 4)
		light.rate, flood.rate = 1, 30
		if n.runFor(time.Second); light.getP99() > maxWriteDelay {
			violation = fmt.Errorf("p99 of the light client = %v, expected at most %v", light.getP99(), maxWriteDelay)
		}
	})
	testkit.ExpectFailure(t, violation, `^p99 of the light client = \d{3}ms`)
}

// Resends and other tenants take processor time from the node, so no cut of its limit shortens its delay.
func TestRefusingNodeThatIsSlowAtAnyLoadKeepsItsUsualRate(t *testing.T) {
	t.Parallel()
	for name, network := range map[string]Network{"processor": nil, "congested network": congestedNetwork{}} {
		runNodeModel(t, func(t *testing.T, n *nodeModel) {
			controller := n.pacer.GetAdmission()
			controller.SetNetwork(network)
			resource := &resourceModel{shardCount: 1, baseDelay: 50 * time.Millisecond, capacity: 12}
			load := n.addLoad(resource, "", 8)
			load.rate = 2
			n.runFor(10 * time.Second)
			load.rate = 30
			n.runFor(2 * time.Second)
			servedCount := 0
			resource.baseDelay = 180 * time.Millisecond
			for step := range 30 {
				// These fail, as on the locks of a dead node, so that no round shows the new base delay.
				failing := make([]Permit, 20)
				for index := range failing {
					controller.NewClient().TryAdmit(&failing[index], &Write{Cost: 1})
				}
				n.runFor(200 * time.Millisecond)
				if step >= 5 { // Until then, the node finishes what it has admitted as a burst.
					servedCount += len(load.delays)
				}
				for index := range failing {
					failing[index].Finish(false)
				}
			}
			if t.Logf("%s: served %d in 5 s", name, servedCount); servedCount < 10_000 {
				t.Errorf("%s: served count = %d, expected at least the usual 10000", name, servedCount)
			}
		})
	}
}
