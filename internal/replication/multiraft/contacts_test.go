package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestPausedNodeKeepsItsContactsUntilTheyCanAnswer(t *testing.T) {
	c := newScriptedCluster(t, 1)
	paused := c.nodes[1]
	c.runFor(3 * time.Second)
	paused.isDead, c.nodes[2].isDead = true, true
	c.runFor(2 * time.Second)
	// The first tick precedes the batches that have arrived meanwhile.
	paused.now = c.now
	paused.runTick()
	if !slices.Contains(paused.contacts.Nodes, 1) {
		t.Errorf("contacts after the pause = %v, expected node 1", paused.contacts.Nodes)
	}
	// Further pauses do not keep a dead peer.
	for range 5 {
		paused.isDead = false
		c.runFor(20 * time.Millisecond)
		paused.isDead = true
		c.runFor(peerTimeout / 4)
	}
	if !slices.Equal(paused.contacts.Nodes, []base.NodeID{1}) {
		t.Errorf("contacts = %v, expected only node 1", paused.contacts.Nodes)
	}
}

func TestCutOffNodeKeepsThePeersOfItsLastContact(t *testing.T) {
	for gap, expected := range map[time.Duration][]base.NodeID{100 * time.Millisecond: {1, 3}, 2 * time.Second: {1}} {
		c := newScriptedCluster(t, 1)
		c.runFor(3 * time.Second)
		c.nodes[2].isDead = true
		c.runFor(gap)
		c.nodes[0].isDead = true
		c.runFor(time.Minute)
		if actual := c.nodes[1].contacts.Nodes; !slices.Equal(actual, expected) {
			t.Errorf("contacts after failures %v apart = %v, expected %v", gap, actual, expected)
		}
	}
}
