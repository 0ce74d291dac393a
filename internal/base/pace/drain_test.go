package pace

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// recordingNetwork is congested, and counts the calls of CoalesceWrites.
type recordingNetwork struct{ coalescingCount int }

func (*recordingNetwork) IsCongested() bool              { return true }
func (n *recordingNetwork) CoalesceWrites(time.Duration) { n.coalescingCount++ }

// loseWrite runs one transaction that fails after retransmissionTimeout.
func loseWrite(t *testing.T, client *Client) {
	t.Helper()
	var permit Permit
	if !client.TryAdmit(&permit, &Write{Cost: TransferCost}) {
		t.Fatal("the only write of the node has no room")
	}
	time.Sleep(retransmissionTimeout)
	permit.Finish(false)
}

func newNetworkLimitedController(t *testing.T, network Network) *AdmissionController {
	t.Helper()
	controller := New(Options{}).GetAdmission()
	controller.SetNetwork(network)
	for range 2 * lossyCheckThreshold {
		loseWrite(t, controller.NewClient())
	}
	if !controller.IsNetworkLimited() {
		t.Fatal("IsNetworkLimited = false after lost writes on a congested network, expected true")
	}
	return controller
}

func TestOnlyAFullWindowRefusesAndStartsCoalescing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := new(recordingNetwork)
		controller := newNetworkLimitedController(t, network)
		if network.coalescingCount > 0 {
			t.Error("writes are coalesced before any refusal")
		}
		client, write, permits := controller.NewClient(), &Write{Cost: TransferCost}, make([]Permit, 2*minNetworkLimit/TransferCost)
		for index := range permits {
			client.TryAdmit(&permits[index], write)
		}
		if client.cost != minNetworkLimit {
			t.Errorf("admitted cost = %d, expected %d", client.cost, minNetworkLimit)
		}
		time.Sleep(retransmissionTimeout)
		for index := range permits {
			permits[index].Finish(true)
		}
		if network.coalescingCount == 0 {
			t.Error("writes are not coalesced after a refusal")
		}
		if !client.TryAdmit(new(Permit), write) {
			t.Error("the next write has no room in the empty window")
		}
	})
}

func TestSnapshotDrainsOnlyANetworkThatKeepsCausingRefusals(t *testing.T) {
	for name, scenario := range map[string]struct {
		isNetworkLimited bool
		refusalDuration  time.Duration
		expectedError    error
	}{
		"no refusals":      {true, 0, nil},
		"brief refusals":   {true, time.Second, nil},
		"other bottleneck": {false, 4 * time.Second, nil},
		"lasting refusals": {true, 4 * time.Second, ErrOverloaded},
	} {
		synctest.Test(t, func(t *testing.T) {
			controller := New(Options{}).GetAdmission()
			if scenario.isNetworkLimited {
				controller = newNetworkLimitedController(t, congestedNetwork{})
			}
			for range scenario.refusalDuration / retransmissionTimeout {
				loseWrite(t, controller.NewClient())
				controller.CountRefusals(1)
			}
			expectAdmission := func(write *Write, expected error, maxDelay time.Duration) {
				t.Helper()
				permit, startTime := new(Permit), time.Now()
				defer permit.Cancel()
				if err := controller.NewClient().Admit(permit, write, startTime, 0); !errors.Is(err, expected) || time.Since(startTime) > maxDelay {
					t.Errorf("%s: error = %v after %v, expected %v within %v", name, err, time.Since(startTime), expected, maxDelay)
				}
			}
			controller.DrainNetwork()
			expectAdmission(&Write{Cost: 1, IsPlain: true}, nil, 0)
			expectAdmission(&Write{Cost: TransferCost}, scenario.expectedError, idleClientTimeout)
			controller.setGateClosed(true)
			controller.setGateClosed(false)
			controller.DrainNetwork()
			expectAdmission(&Write{Cost: TransferCost}, nil, 0)
		})
	}
}
