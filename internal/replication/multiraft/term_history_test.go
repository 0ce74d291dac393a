package multiraft

import (
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestTermEndsSurviveCompaction(t *testing.T) {
	log := replicaLog{compactedIndex: 1, compactedTerm: 1}
	for offset, term := range []uint64{2, 2, 2, 5, 7, 7} {
		log.append(raftpb.Entry{Index: uint64(offset) + 2, Term: term}, entryLocation{term: term})
	}
	expected := []base.TermEnd{{Term: 1, Index: 1}, {Term: 2, Index: 4}, {Term: 5, Index: 5}, {Term: 7, Index: 7}}
	for index := range uint64(8) {
		log.compact(index)
		if ends := log.listTermEnds(7); !slices.Equal(ends, expected) {
			t.Fatalf("ends = %v after compacting index %d, expected %v", ends, index, expected)
		}
	}
}

func TestDisksThatAreRolledBackTogetherReuseNoTerm(t *testing.T) {
	c := newScriptedCluster(t, 1)
	var copies []scriptedNode
	for _, n := range c.nodes {
		copies = append(copies, scriptedNode{frames: slices.Clone(n.frames), firstSegment: n.firstSegment})
	}
	var terms []uint64
	for range 2 {
		for index, n := range c.nodes {
			n.frames, n.firstSegment = slices.Clone(copies[index].frames), copies[index].firstSegment
			clear(n.states)
			n.startCore()
		}
		c.runFor(3 * time.Second)
		ends := c.nodes[0].ListTermEnds(testGroup)
		terms = append(terms, ends[len(ends)-1].Term)
	}
	if terms[1] <= terms[0] {
		t.Errorf("terms after two starts from the same disks = %v, expected them to ascend", terms)
	}
}

func TestRolledBackDisksReuseNoTermAfterAClockWasAhead(t *testing.T) {
	c := newScriptedCluster(t, 1)
	restartNodes := func(clockError time.Duration) uint64 {
		for _, n := range c.nodes {
			n.clockError, n.seedOffset = clockError, n.seedOffset+1
			clear(n.states)
			n.startCore()
		}
		c.runFor(3 * time.Second)
		ends := c.nodes[0].ListTermEnds(testGroup)
		return ends[len(ends)-1].Term
	}
	restartNodes(24 * time.Hour)
	var copies []scriptedNode
	for _, n := range c.nodes {
		copies = append(copies, scriptedNode{frames: slices.Clone(n.frames), firstSegment: n.firstSegment})
	}
	lostTerm := restartNodes(0)
	for index, n := range c.nodes {
		n.frames, n.firstSegment = copies[index].frames, copies[index].firstSegment
	}
	if term := restartNodes(0); max(term, lostTerm)-min(term, lostTerm) < 10 {
		t.Errorf("term = %d, expected one far from the lost term %d", term, lostTerm)
	}
}
