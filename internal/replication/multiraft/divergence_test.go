package multiraft

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

// sizeMachine also stores a key for the size of each command.
type sizeMachine struct{ counterMachine }

func (m sizeMachine) Apply(writer storage.Writer, command Command) ([]byte, error) {
	writer.Set(fmt.Append(nil, "size:", len(command.Data)), []byte{1})
	return m.counterMachine.Apply(writer, command)
}

func (c *testCluster) hasAppliedSize(id base.NodeID, byteCount int) (isFound bool) {
	must(c.t, c.nodes[id].replicas.get(testGroup).storage.View(func(reader storage.Reader) (err error) {
		_, isFound, err = reader.Get(fmt.Append(nil, "size:", byteCount))
		return err
	}))
	return isFound
}

const lostCommandBytes, laterCommandBytes = 7, 9

// prepareCompactedDivergence returns stopped nodes and the count of node 3. Only node 2 has commands of lostCommandBytes. Node 3
// has commands of laterCommandBytes at their indexes, and has compacted them.
func prepareCompactedDivergence(t *testing.T, version base.ClusterVersion) (c *testCluster, count uint64) {
	c = &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}, machine: sizeMachine{}}
	for _, id := range listTestVoters(1, 2, 3) {
		must(t, c.startNode(id.Node()).CreateReplica(testGroup, id, listTestVoters(1, 2, 3)))
	}
	c.write(1)
	c.stopNode(3)
	c.stopNode(1)
	saved := filepath.Join(c.directory, "saved")
	must(t, os.CopyFS(saved, os.DirFS(c.getDirectory(1))))
	c.startNode(1)
	for range 5 {
		count, _ = c.write(lostCommandBytes)
	}
	c.waitForCount(2, count)
	c.stopNode(2)
	c.stopNode(1)
	must(t, errors.Join(os.RemoveAll(c.getDirectory(1)), os.Rename(saved, c.getDirectory(1))))
	c.startNode(1)
	c.startNode(3).SetClusterVersion(version)
	c.write(laterCommandBytes)
	for range 20 {
		c.write(1)
	}
	for range 40 {
		count, _ = c.write(1 << 20)
	}
	c.waitForCount(3, count)
	c.waitUntil("the log to be truncated", func() (isTruncated bool) {
		c.nodes[3].run(func(core *Core) {
			isTruncated = core.GetLogBytes() <= core.RetainedLogBytes && core.ordered[0].lastWrite <= core.finishedWriteCount
		})
		return isTruncated
	})
	c.stopNode(1)
	c.stopNode(3)
	return c, count
}

func TestDivergedReplicaStopsAfterTheLeaderHasCompactedItsLog(t *testing.T) {
	t.Parallel()
	c, count := prepareCompactedDivergence(t, base.MaxClusterVersion)
	c.startNode(3)
	diverged := c.startNode(2)
	c.waitUntil("the diverged node to stop", func() bool {
		if applied := diverged.replicas.get(testGroup).storage.GetApplied(); applied.Index > count {
			t.Fatalf("the diverged replica has installed the state at index %d", applied.Index)
		}
		return len(diverged.Failed()) > 0
	})
	if err := <-diverged.Failed(); !errors.Is(err, ErrDiverged) {
		t.Errorf("failure = %v, expected ErrDiverged", err)
	}
}

func TestReplicaWithoutProofOfItsHistoryReceivesTheCompleteState(t *testing.T) {
	t.Parallel()
	c, count := prepareCompactedDivergence(t, base.MinClusterVersion)
	c.startNode(3)
	c.startNode(2)
	c.waitForCount(2, count)
	if hasLost, hasLater := c.hasAppliedSize(2, lostCommandBytes), c.hasAppliedSize(2, laterCommandBytes); hasLost || !hasLater {
		t.Errorf("the replica has the lost write: %t, and the later write: %t, expected only the later one", hasLost, hasLater)
	}
}

// prepareLongDivergence returns a cluster in which node 3 leads, and node 1 is rolled back. The dead node 2 has applied more entries than they have.
func prepareLongDivergence(t *testing.T) *scriptedCluster {
	c := newScriptedCluster(t, 1)
	rolledBack, diverged, leader := c.nodes[0], c.nodes[1], c.nodes[2]
	leader.isDead = true
	saved := scriptedNode{frames: slices.Clone(rolledBack.frames), firstSegment: rolledBack.firstSegment, states: maps.Clone(rolledBack.states)}
	for range 1000 {
		c.mustWrite(rolledBack, testGroup, 1)
	}
	c.runFor(time.Second)
	diverged.isDead, diverged.mayDiverge = true, true
	rolledBack.frames, rolledBack.firstSegment, rolledBack.states = saved.frames, saved.firstSegment, saved.states
	for _, n := range []*scriptedNode{rolledBack, leader} {
		n.startCore()
		n.SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: 3})
	}
	c.runFor(10 * time.Second)
	for range 400 {
		c.mustWrite(leader, testGroup, 4<<10)
	}
	c.runFor(time.Second)
	diverged.inputs = nil
	return c
}

func TestLeaderIgnoresTheCommitIndexOfADivergedFollower(t *testing.T) {
	c := prepareLongDivergence(t)
	diverged, leader := c.nodes[1], c.nodes[2]
	c.isCut, diverged.isDead = func(from, to base.NodeID) bool { return from+to == 3 }, false
	c.nodes[0].isLogBlocked = true
	proposal := leader.propose(testGroup, 1)
	c.runFor(time.Second)
	if proposal.Reply != nil || diverged.divergence == nil {
		t.Errorf("reply to a write that only the leader has = %v, and divergence = %v, expected no reply and a divergence", proposal.Reply, diverged.divergence)
	}
}

func TestDivergedPeerDoesNotStopTheNodeThatHasReplacedItsWrites(t *testing.T) {
	c := prepareLongDivergence(t)
	c.nodes[1].isDead = false
	c.runUntil(3*time.Second, "the diverged node to stop", func() bool { return c.nodes[1].isDead })
	c.mustWrite(c.nodes[2], testGroup, 1)
}

func TestNewReplicaKeepsTheTermEndsOfItsSender(t *testing.T) {
	c := newTestCluster(t)
	count, leader := c.write(1)
	added := base.NewReplicaID(2, 4)
	c.startNode(4).SetClusterVersion(base.MaxClusterVersion)
	must(t, c.nodes[4].CreateReplica(testGroup, added, nil))
	for _, node := range c.nodes {
		node.SetTarget(testGroup, Target{Version: 2, Voters: append(listTestVoters(1, 2, 3), added), Leader: leader})
	}
	c.waitUntil("the new replica to vote", func() bool {
		status, _ := c.nodes[4].GetStatus(testGroup)
		return slices.Contains(status.Voters, added)
	})
	c.waitForCount(4, count)
	c.stopNode(4)
	if ends := c.startNode(4).ListTermEnds(testGroup); !containsEntry(ends, bootstrapIndex, bootstrapIndex) {
		t.Errorf("term ends after a restart = %v, expected them to start with the first entry", ends)
	}
}

func TestOnlyReplicaWithRestoredDataSendsItBeforeItsFirstCommit(t *testing.T) {
	c := &testCluster{t: t, directory: t.TempDir(), nodes: map[base.NodeID]testNode{}}
	voters, holder := listTestVoters(1, 2, 3), c.startNode(1)
	loader, err := holder.config.Engine.NewLoader(testGroup)
	must(t, err)
	must(t, errors.Join(loader.Add([]byte("count"), []byte{7}), loader.Finish(storage.Applied{}), loader.Install(), holder.CreateReplica(testGroup, voters[0], voters)))
	must(t, c.startNode(2).CreateReplica(testGroup, voters[1], nil))
	c.waitForCount(2, 7)
	c.stopNode(2)
	c.startNode(2)
	count, _ := c.write(1)
	if c.waitForCount(2, count); count < 8 {
		t.Errorf("count = %d, expected it to continue from 7", count)
	}
}
