package txn

import "testing"

// A stale freeBytes would grow with each idle period, and end the reuse of batches.
func TestIdleProposerReleasesItsFreeBatches(t *testing.T) {
	c := newTestCluster(t, 0, 1)
	c.expectReply(c.credit("id", "a"), 0, "OK", nil)
	p := c.nodes[0].core.proposer
	if p.freeBytes == 0 {
		t.Fatal("freeBytes = 0 after a transaction, expected a retained batch")
	}
	c.runFor(2 * releaseLogDelay)
	if len(p.freeBatches) != 0 || p.freeBytes != 0 {
		t.Errorf("%d free batches with freeBytes = %d, expected 0 and 0", len(p.freeBatches), p.freeBytes)
	}
}
