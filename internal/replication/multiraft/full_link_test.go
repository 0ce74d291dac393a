package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
)

// congestedNetwork reports what TCP does on a full link.
type congestedNetwork struct{}

func (congestedNetwork) IsCongested() bool { return true }

func (congestedNetwork) CoalesceWrites(time.Duration) {}

// The link can carry the offered writes to one follower, but not to two.
func TestReturningReplicaCatchesUpBehindAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := runOutage(t, 1, 1000, 1_500_000, 2*time.Second)
		admission := pace.New(pace.Options{}).GetAdmission()
		admission.SetNetwork(congestedNetwork{})
		o.leader.Admission = admission
		client, startTime, committedCount := admission.NewClient(), o.now, 0
		o.runUntil(time.Minute, "node 3 to catch up", func() bool {
			time.Sleep(time.Millisecond) // The scripted clock advances as much.
			if permit := new(pace.Permit); client.TryAdmit(permit, &pace.Write{Cost: pace.ComputeWriteCost(1, o.writeBytes)}) {
				proposal := &Proposal{Group: testGroup, Command: make([]byte, o.writeBytes)}
				proposal.Done = CompleterFunc(func() {
					must(t, proposal.Err)
					permit.Finish(true)
					committedCount++
				})
				o.leader.Propose(proposal)
			}
			return o.isCaughtUp()
		})
		offeredCount := int((o.now - startTime).Milliseconds())
		t.Logf("caught up after %v, with %d of %d writes committed", o.now-startTime, committedCount, offeredCount)
		if committedCount < offeredCount/2 {
			t.Errorf("committed count = %d, expected at least half of %d", committedCount, offeredCount)
		}
	})
}
