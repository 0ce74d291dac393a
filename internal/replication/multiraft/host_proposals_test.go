package multiraft

import (
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
)

// Bursts of every size pass through both the log writer and runProposer, and span several entries.
func TestProposalsApplyInSubmissionOrder(t *testing.T) {
	c := newTestCluster(t)
	previousCount, leader := c.write(1)
	random := rand.New(rand.NewPCG(1, 2))
	appliedCount := 0
	for range 30 {
		var pending sync.WaitGroup
		proposals := make([]*Proposal, 1<<random.IntN(12))
		for index := range proposals {
			pending.Add(1)
			proposals[index] = &Proposal{Group: testGroup, Command: make([]byte, random.IntN(1500)), Done: CompleterFunc(pending.Done)}
		}
		for remaining := proposals; len(remaining) > 0; {
			count := min(len(remaining), 1<<random.IntN(10))
			c.nodes[leader].Propose(remaining[:count]...)
			remaining = remaining[count:]
		}
		pending.Wait()
		for index, proposal := range proposals {
			if proposal.Err != nil { // A loaded machine can cause a timeout or an election.
				continue
			}
			count, _ := binary.Uvarint(proposal.Reply)
			if count <= previousCount {
				t.Fatalf("proposal %d of %d was applied as command %d, expected after %d", index, len(proposals), count, previousCount)
			}
			previousCount, appliedCount = count, appliedCount+1
		}
		previousCount, leader = c.write(1)
	}
	if appliedCount < 1000 {
		t.Fatalf("applied count = %d, expected at least 1000", appliedCount)
	}
}
