package multiraft

import (
	"bytes"
	"testing"
	"time"
)

func TestFullFollowerTakesOnlyTheBacklogThatFitsWhenAPeerStops(t *testing.T) {
	const writeCount, writeBytes = 10, 1000
	for availableBytes, isBacklogExpected := range map[int64]bool{2 * writeCount * writeBytes: false, 100 * writeCount * writeBytes: true} {
		c := newScriptedCluster(t, 1)
		full := c.nodes[2]
		full.SetDiskFull(true)
		full.SetAvailableBytes(availableBytes)
		c.runFor(time.Second)
		c.isCut = isolateNode(3)
		for range writeCount {
			c.mustWrite(c.nodes[0], testGroup, writeBytes)
		}
		frameCount, loggedBytes := len(full.frames), 0
		c.isCut = nil
		c.killNode(2)
		c.runFor(10 * time.Second)
		for _, frame := range full.frames[frameCount:] {
			loggedBytes += writeBytes * bytes.Count(frame, make([]byte, writeBytes))
		}
		if loggedBytes >= writeCount*writeBytes != isBacklogExpected {
			t.Errorf("with %d available bytes, the follower has logged %d bytes; backlog expected = %t", availableBytes, loggedBytes, isBacklogExpected)
		}
		deletion := &Proposal{Group: testGroup, Command: []byte{0}, IsEssential: true, Done: CompleterFunc(func() {})}
		c.nodes[0].Propose(deletion)
		c.runUntil(time.Second, "a deletion to commit", func() bool { return deletion.Reply != nil })
	}
}

func TestFullDiskReleasesTheFlushedPartOfTheLog(t *testing.T) {
	c := newScriptedCluster(t, 1)
	full := c.nodes[2]
	fillLog := func(byteCount int) {
		for range byteCount / 5000 {
			c.mustWrite(c.nodes[0], testGroup, 5000)
		}
	}
	fillLog(scriptedLogBytes / 2)
	full.SetDiskFull(true)
	c.runFor(time.Second)
	if logBytes, releasedBytes := full.GetLogBytes(), full.updateReleasedLogBytes(); logBytes > 5000 || releasedBytes < scriptedLogBytes/3 {
		t.Fatalf("log bytes = %d, released bytes = %d; expected one frame and about %d", logBytes, releasedBytes, scriptedLogBytes/2)
	}
	full.SetDiskFull(false)
	c.runFor(time.Second)
	fillLog(scriptedLogBytes * 2 / 3)
	if releasedBytes := full.updateReleasedLogBytes(); releasedBytes != 0 {
		t.Errorf("released bytes = %d after the log has grown again, expected 0", releasedBytes)
	}
}
