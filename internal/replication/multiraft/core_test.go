package multiraft

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage"
	"github.com/lirawell/stillpoint/internal/storage/raftlog"
)

func TestMinorityOfClocksDoesNotMoveAGroupsTime(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, clockError := range []time.Duration{year, -year} {
		for wrongIndex := range 2 {
			c := newScriptedCluster(t, 1)
			expectError := func(expected time.Duration) {
				t.Helper()
				millis, _ := c.nodes[0].GetTimeMillis(testGroup)
				if actual := time.UnixMilli(millis).Sub(c.nodes[3].GetWallTime()); (actual - expected).Abs() > 50*time.Millisecond {
					t.Fatalf("node %d is off by %v, and the group by %v, expected %v", wrongIndex+1, clockError, actual, expected)
				}
			}
			c.nodes[wrongIndex].clockError = clockError
			for step := range 4000 {
				c.nodes[2].isDead = step > 2000
				expectError(0)
				c.runFor(time.Millisecond)
			}
			c.nodes[1-wrongIndex].clockError = clockError
			c.runFor(time.Second)
			expectError(clockError)
		}
	}
}

// At each step of a move, the leader's last messages reach only one replica, and then it dies.
func TestLeaderDeathAtAnyStepOfAMoveLeavesALeader(t *testing.T) {
	for informed := base.NodeID(2); informed <= 4; informed++ {
		for delay := range time.Duration(12) {
			c := newScriptedCluster(t, 1)
			leader, added := c.nodes[0], base.NewReplicaID(2, 4)
			must(t, c.nodes[3].CreateReplica(testGroup, added, nil, CompleterFunc(func() {})))
			leader.SetTarget(testGroup, Target{Version: 2, Voters: append(listTestVoters(1, 2), added)})
			r := leader.replicas[testGroup]
			c.runUntil(5*time.Second, "the promotion", func() bool { return len(r.membership.learners) > 0 && r.leadership.changeIndex > r.log.appliedIndex })
			c.runFor(delay * time.Millisecond)
			// With a slow disk, the leader goes on sending to a replica whose removal is committed.
			leader.isLogBlocked = true
			c.runFor(time.Millisecond)
			c.isCut = func(from, to base.NodeID) bool { return from == 1 && to != informed }
			for range 3 {
				leader.propose(testGroup, 1)
				c.runFor(time.Millisecond)
			}
			leader.isDead = true
			c.runUntil(3*time.Second, fmt.Sprintf("a leader after step %d reached only node %d", delay, informed), func() bool {
				return slices.ContainsFunc(c.nodes[1:], func(n *scriptedNode) bool { return n.statuses[testGroup].Leader == n.id })
			})
		}
	}
}

func TestFetchOfAMovedEntryIsRepeated(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	c.isCut = isolateNode(3)
	c.mustWrite(leader, testGroup, 1)
	c.isCut, leader.areFetchesBlocked = nil, true
	c.runUntil(time.Second, "a fetch", func() bool { return len(leader.fetches) > 0 })
	// This is the effect of truncateLog on an entry that committed while it was being rewritten.
	log := leader.replicas[testGroup].log
	location := &log.locations[len(log.locations)-1]
	leader.firstSegment = location.position.Segment() + 1
	leader.frames = append(leader.frames, leader.frames[location.position.Segment()])
	location.position = raftlog.Position(len(leader.frames)-1)<<32 | raftlog.Position(uint32(location.position))
	leader.areFetchesBlocked = false
	c.runUntil(time.Second, "the follower to catch up", func() bool { return c.nodes[2].getCount(testGroup) == 1 })
}

func TestDamagedAppliedEntryCostsATransferAndLeavesTheLog(t *testing.T) {
	c := newScriptedCluster(t, 1)
	leader := c.nodes[0]
	c.isCut = isolateNode(3)
	c.mustWrite(leader, testGroup, 100)
	log := leader.replicas[testGroup].log
	position := log.getLocation(log.getLastIndex()).position
	leader.frames[position.Segment()][uint32(position)+50] ^= 1
	c.isCut = nil
	c.runUntil(2*time.Second, "the follower to catch up and the segment to go", func() bool {
		return c.nodes[2].getCount(testGroup) == 1 && leader.firstSegment > position.Segment()
	})
}

// Only the two damaged replicas have the write, and other groups fill their logs several times over.
func TestHaltedReplicasKeepTheLastCopyOfAnEntryWithoutBlockingTruncation(t *testing.T) {
	c := newScriptedCluster(t, 2)
	c.nodes[2].isDead = true
	c.mustWrite(c.nodes[0], testGroup, 1)
	for _, n := range c.nodes[:2] {
		delete(n.states, testGroup)
		n.ReportDamage(testGroup, true)
	}
	for range 5 * scriptedLogBytes / 5000 {
		c.mustWrite(c.nodes[0], testGroup+1, 5000)
	}
	for _, n := range c.nodes {
		if byteCount := n.GetLogBytes(); byteCount > 2*scriptedLogBytes {
			t.Fatalf("the log of node %d has %d bytes, expected at most %d", n.id, byteCount, 2*scriptedLogBytes)
		}
		n.startCore()
	}
	c.runUntil(20*time.Second, "every replica to have the write", func() bool {
		return !slices.ContainsFunc(c.nodes[:3], func(n *scriptedNode) bool { return n.getCount(testGroup) != 1 })
	})
}

func TestApplyBacklogSlowsOnlyItsGroup(t *testing.T) {
	for _, blockedIndexes := range [][]int{{0}, {1}, {1, 2}} {
		c := newScriptedCluster(t, 2)
		leader, term := c.nodes[0], c.nodes[0].statuses[testGroup].Term
		for _, index := range blockedIndexes {
			c.nodes[index].blockedGroup = testGroup
		}
		for end := c.now + 5*time.Second; c.now < end; {
			leader.propose(testGroup, 1000)
			c.mustWrite(leader, testGroup+1, 1)
			for _, n := range c.nodes {
				if byteCount := n.applyBytes.Load() + n.uncommittedBytes; byteCount > 2*scriptedQueueBytes {
					t.Fatalf("node %d queues %d bytes, expected at most %d", n.id, byteCount, 2*scriptedQueueBytes)
				}
			}
		}
		for _, n := range c.nodes {
			n.blockedGroup = 0
		}
		c.runFor(10 * time.Second)
		if status := leader.statuses[testGroup]; status.Term != term || len(status.LaggingVoters) > 0 || c.nodes[1].getCount(testGroup) != leader.getCount(testGroup) {
			t.Fatalf("status after the backlog of nodes %v = %+v, expected current voters in term %d", blockedIndexes, status, term)
		}
	}
}

func TestReturningNodeLagsUntilCurrentAndCatchesUpWithinTheBound(t *testing.T) {
	const groupCount, writeCount = 20, 30
	c := newScriptedCluster(t, groupCount)
	leader, returning := c.nodes[0], c.nodes[2]
	returning.isDead = true
	for index := range base.GroupID(groupCount * writeCount) {
		c.mustWrite(leader, testGroup+index%groupCount, 1000)
	}
	returning.startCore()
	c.runUntil(10*time.Second, "all groups to be current", func() (areCurrent bool) {
		if leader.fetchedBytes > scriptedQueueBytes {
			t.Fatalf("fetched bytes = %d, expected at most %d", leader.fetchedBytes, scriptedQueueBytes)
		}
		areCurrent = true
		for group, status := range leader.statuses {
			isCurrent := len(status.LaggingVoters) == 0 || !returning.statuses[group].IsCatchingUp
			if lastIndex := returning.replicas[group].lastIndex; isCurrent && lastIndex < writeCount {
				t.Fatalf("%s counts as current at index %d, expected at least %d", group, lastIndex, writeCount)
			}
			areCurrent = areCurrent && len(status.LaggingVoters) == 0
		}
		return areCurrent
	})
}

func TestReplayAndLogIndexHoldBoundedMemory(t *testing.T) {
	const writeCount = 1000
	c := newScriptedCluster(t, 1)
	leader, restarted := c.nodes[0], c.nodes[2]
	leader.MinEntryBytes = scriptedLogBytes / 100
	for range writeCount {
		c.mustWrite(leader, testGroup, 1)
	}
	if count := len(leader.replicas[testGroup].log.locations); count > 200 {
		t.Errorf("the log's index has %d entries, expected about 100", count)
	}
	clear(restarted.states)
	restarted.startCore()
	loadedCount := len(restarted.replicas[testGroup].log.unapplied)
	for _, task := range restarted.tasks {
		loadedCount += len(task.entries)
	}
	if loadedCount > 1 {
		t.Errorf("%d entries are in memory after a restart, expected only the uncommitted one", loadedCount)
	}
	c.runUntil(time.Second, "the replay", func() bool { return restarted.getCount(testGroup) == writeCount })
}

func TestReplayOfARemovedReplicaKeepsItsSegments(t *testing.T) {
	c := newScriptedCluster(t, 2)
	restarted := c.nodes[2]
	for range 3 {
		c.mustWrite(c.nodes[0], testGroup, 1)
	}
	clear(restarted.states)
	restarted.blockedGroup = testGroup
	restarted.startCore()
	restarted.RemoveReplica(testGroup, listTestVoters(3)[0], CompleterFunc(func() {}))
	for range 3 * scriptedLogBytes / 5000 {
		c.mustWrite(c.nodes[0], testGroup+1, 5000)
	}
	restarted.blockedGroup = 0
	c.runUntil(time.Second, "the replay and a truncation", func() bool { return len(restarted.tasks) == 0 && restarted.firstSegment > 0 })
}

func TestRebuildingNodeLeadsOnlyOnceItHasAllStates(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.nodes[2].transferCount++ // It stands for another group's long transfer.
	c.runFor(time.Second)
	c.nodes[0].SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: 3})
	c.runFor(2 * rebuildStartWindow)
	if status := c.nodes[0].statuses[testGroup]; status.Leader != 1 || status.Term != 2 {
		t.Fatalf("status = %+v, expected node 1 to lead throughout", status)
	}
	c.nodes[2].FinishTransfer(Transfer{})
	c.runUntil(2*maxRebuildPause, "the preferred node to lead", func() bool { return c.nodes[0].statuses[testGroup].Leader == 3 })
}

// The old leader still counts node 2, which is up, although its replica is erased.
func TestLeaderThatMissedAMoveDoesNotBlockTheNextElection(t *testing.T) {
	c := newScriptedCluster(t, 1)
	added := base.NewReplicaID(2, 4)
	c.nodes[0].isDead, c.isCut = true, isolateNode(1)
	must(t, c.nodes[3].CreateReplica(testGroup, added, nil, CompleterFunc(func() {})))
	for _, n := range c.nodes[1:3] {
		n.SetTarget(testGroup, Target{Version: 2, Voters: append(listTestVoters(1, 3), added), Leader: 3})
	}
	c.runUntil(10*time.Second, "the move", func() bool {
		status := c.nodes[2].statuses[testGroup]
		return status.IsSettled && slices.Equal(status.Voters, append(listTestVoters(1, 3), added))
	})
	c.nodes[1].RemoveReplica(testGroup, listTestVoters(2)[0], CompleterFunc(func() {}))
	c.nodes[0].isDead, c.nodes[2].isDead, c.isCut = false, true, nil
	term := c.nodes[2].statuses[testGroup].Term
	c.runUntil(5*time.Second, "a new leader", func() bool {
		status := c.nodes[3].statuses[testGroup]
		return status.Leader != 0 && status.Term > term
	})
}

func TestReturningNodeLeadsOnlyOnceItHasAppliedAllGroups(t *testing.T) {
	c := newScriptedCluster(t, 2)
	leader, returning := c.nodes[0], c.nodes[2]
	returning.isDead = true
	c.mustWrite(leader, testGroup+1, scriptedQueueBytes/3)
	c.runFor(time.Second)
	leader.SetTarget(testGroup, Target{Voters: listTestVoters(1, 2, 3), Leader: 3})
	returning.blockedGroup = testGroup + 1
	returning.startCore()
	c.runFor(5 * time.Second)
	if status, other := leader.statuses[testGroup], leader.statuses[testGroup+1]; status.Leader != 1 || len(other.LaggingVoters) != 1 {
		t.Fatalf("statuses = %+v and %+v, expected node 1 to lead while node 3 lags in the other group", status, other)
	}
	returning.blockedGroup = 0
	c.runUntil(3*maxRebuildPause, "the preferred node to lead", func() bool { return leader.statuses[testGroup].Leader == 3 })
}

func TestLastLeaderReturnsAfterItsFollowersStalledAlthoughItIsLate(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.nodes[1].isLogBlocked, c.nodes[2].isLogBlocked = true, true
	c.runFor(6 * time.Second)
	c.nodes[1].isLogBlocked, c.nodes[2].isLogBlocked = false, false
	c.runUntil(time.Second, "the followers to return", func() bool { return c.nodes[1].isAvailable })
	c.nodes[0].isDead = true
	c.runFor(100 * time.Millisecond)
	c.nodes[0].isDead = false
	c.runUntil(time.Second, "a leader", func() bool { return c.nodes[1].statuses[testGroup].Leader != 0 })
	if leader := c.nodes[1].statuses[testGroup].Leader; leader != 1 {
		t.Fatalf("leader = node %d, expected node 1", leader)
	}
}

// stallSystemFollowers returns a cluster whose system group has lost its leader, node 1, because the other logs are blocked.
func stallSystemFollowers(t *testing.T) *scriptedCluster {
	c, voters := newScriptedCluster(t, 0), listTestVoters(1, 2, 3)
	for index, id := range voters {
		must(t, c.nodes[index].CreateReplica(base.SystemGroup, id, voters, CompleterFunc(func() {})))
	}
	c.runFor(2 * time.Second)
	c.nodes[1].isLogBlocked, c.nodes[2].isLogBlocked = true, true
	c.runFor(6 * time.Second)
	return c
}

func TestCoordinatorWinsAgainAfterAPauseBelowThePeerTimeout(t *testing.T) {
	c := stallSystemFollowers(t)
	c.nodes[1].isLogBlocked, c.nodes[2].isLogBlocked = false, false
	c.runUntil(time.Second, "the followers to return", func() bool { return c.nodes[1].isAvailable })
	c.nodes[0].isDead = true
	c.runFor(peerTimeout - heartbeatInterval - tickInterval)
	c.nodes[0].isDead = false
	c.runFor(time.Second)
	if status := c.nodes[1].statuses[base.SystemGroup]; status.Leader != 1 {
		t.Fatalf("status = %+v, expected node 1 to lead", status)
	}
}

func TestCoordinatorWinsAgainDespiteASlowSync(t *testing.T) {
	c := stallSystemFollowers(t)
	c.nodes[0].isLogBlocked, c.nodes[1].isLogBlocked, c.nodes[2].isLogBlocked = true, false, false
	c.runFor(400 * time.Millisecond)
	c.nodes[0].isLogBlocked = false
	c.runFor(time.Second)
	if status := c.nodes[1].statuses[base.SystemGroup]; status.Leader != 1 || status.Term != 3 {
		t.Fatalf("status = %+v, expected node 1 to lead in term 3", status)
	}
}

func TestStalledConnectionToAnActivePeerDeposesNoLeaderForALimitedTime(t *testing.T) {
	c := newScriptedCluster(t, 1)
	for _, n := range c.nodes {
		n.FailureDetector = transport.NewFailureDetector(func(base.NodeID) transport.PeerActivity { return transport.PeerActivity{ReceiveCount: uint64(c.now)} })
	}
	c.isCut = isolateNode(1)
	c.runFor(transport.HeartbeatTimeout - 2*heartbeatInterval)
	for _, n := range c.nodes[:3] {
		if status := n.statuses[testGroup]; status.Leader != 1 {
			t.Fatalf("status on node %d = %+v, expected node 1 to lead", n.id, status)
		}
	}
	c.runUntil(time.Second, "another leader", func() bool { return c.nodes[1].statuses[testGroup].Leader > 1 })
}

func TestSlowResponsesDeposeNoLeader(t *testing.T) {
	c := newScriptedCluster(t, 1)
	expected := c.nodes[0].statuses[testGroup]
	for _, n := range c.nodes[1:3] {
		n.replicas[testGroup].install = &Offer{} // The node is up, but the replica answers nothing.
	}
	c.nodes[0].propose(testGroup, 1)
	c.runFor(5 * time.Second)
	if status := c.nodes[0].statuses[testGroup]; status.Leader != 1 || status.Term != expected.Term {
		t.Fatalf("status = %+v, expected node 1 to lead in term %d", status, expected.Term)
	}
	c.isCut = isolateNode(1)
	c.runUntil(4*time.Second, "the cut-off leader to step down", func() bool { return c.nodes[0].statuses[testGroup].Leader == 0 })
}

func TestRecoveredReplicaKeepsItsWholeLogAndIgnoresFormerMembers(t *testing.T) {
	c := newScriptedCluster(t, 1)
	survivor, id, added := c.nodes[2], base.NewReplicaID(2, 3), base.NewReplicaID(3, 4)
	c.mustWrite(c.nodes[0], testGroup, 1)
	if description, _ := survivor.DescribeLog(testGroup); description.CommitIndex >= description.LastIndex || survivor.GetWallTime().Sub(description.LastContactTime) > 4*time.Second {
		t.Fatalf("log = %+v, expected a recent contact and an entry that is not known to be committed", description)
	}
	must(t, survivor.RecoverReplica(testGroup, id, 0, storage.Applied{}, CompleterFunc(func() {})))
	// The former members elect a leader in a higher term, and commit other entries.
	c.nodes[0].replicas[testGroup].stepRaft(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(listTestVoters(2)[0]), Term: 100})
	c.runFor(2 * time.Second)
	for range 5 {
		c.mustWrite(c.nodes[0], testGroup, 1)
	}
	c.mustWrite(survivor, testGroup, 1)
	must(t, c.nodes[3].CreateReplica(testGroup, added, nil, CompleterFunc(func() {})))
	survivor.SetTarget(testGroup, Target{Version: 2, Voters: []base.ReplicaID{id, added}})
	c.runFor(3 * time.Second)
	clear(survivor.states)
	survivor.startCore()
	c.runFor(2 * time.Second)
	if status := survivor.statuses[testGroup]; !slices.Equal(status.Voters, []base.ReplicaID{id, added}) || status.Leader == 0 || survivor.getCount(testGroup) != 2 || c.nodes[3].getCount(testGroup) != 2 {
		t.Fatalf("status = %+v with count %d, expected a leader among two voters with count 2", status, survivor.getCount(testGroup))
	}
}

func TestIdleLogAdvancesEachSecondAndRecordsItsContacts(t *testing.T) {
	c := newScriptedCluster(t, 1)
	c.nodes[2].isDead = true
	c.runFor(time.Second)
	before := c.nodes[1].seenSequences[1]
	c.runFor(10 * time.Second)
	c.nodes[0].startCore()
	c.nodes[1].startCore()
	if step, contacts := c.nodes[1].seenSequences[1]-before, c.nodes[0].contacts.Nodes; step < 9 || step > 12 || !slices.Equal(contacts, []base.NodeID{2}) {
		t.Fatalf("the peer logged %d steps in 10 s, and the contacts are %v; expected 10 and node 2", step, contacts)
	}
}

func TestLaterTermOfAPeerThatNeverServedIsNoDivergence(t *testing.T) {
	host := &Host{core: newScriptedCluster(t, 1).nodes[2].Core}
	beyondLog := []EntryID{{Group: testGroup, Index: 1000, Term: 50}}
	for firstTermAfterLoss, expected := range map[uint64]error{0: nil, 51: nil, 50: ErrDiverged} {
		if err := host.CheckCommitted(beyondLog, firstTermAfterLoss); !errors.Is(err, expected) {
			t.Errorf("first term %d: error = %v, expected %v", firstTermAfterLoss, err, expected)
		}
	}
}

func TestUnknownCodesAndFlagsAreNotCorruption(t *testing.T) {
	node := newScriptedCluster(t, 1).nodes[0]
	frame, batch := append([]byte{frameFormatVersion}, make([]byte, 8)...), make([]byte, batchHeaderBytes)
	replayFrame := func(payload []byte) error {
		return NewRecovery(func(base.GroupID) storage.Applied { return storage.Applied{} }).Replay(payload, 0)
	}
	for name, err := range map[string]error{
		"frame version": replayFrame(append([]byte{frameFormatVersion + 1}, frame[1:]...)),
		"record kind":   replayFrame(slices.Concat(frame, []byte{200})),
		"record flag":   replayFrame(slices.Concat(frame, []byte{byte(recordApplyState), 1, 1, 1, 1, 0x80, 1, 0})),
		"entry type":    replayFrame(slices.Concat(frame, []byte{byte(recordEntries), 1, 1, 1, 1, 1, 1, 9, 1, 0})),
		"item kind":     node.Receive(2, appendSignal(batch, signal{kind: itemKindEnd})),
	} {
		if !errors.Is(err, base.ErrUnknownVersion) || errors.Is(err, base.ErrCorrupt) {
			t.Errorf("%s: error = %v, expected only base.ErrUnknownVersion", name, err)
		}
	}
}
