package multiraft

import (
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// maxFastPathEntryCount bounds the entries that fastPath.leave replays.
	maxFastPathEntryCount = 1024
	// maxFastPathBytes bounds what a leader sends without Raft's flow control. The replay fits in one append.
	maxFastPathBytes = maxEntryBytes / 2
	// Raft's overhead is negligible for an entry above maxFastPathEntryBytes.
	maxFastPathEntryBytes = 32 << 10
)

// fastPath replicates a group in its steady state without calling Raft: the term, the leader and the membership
// are fixed, an entry of that term is committed, and each append extends the log. It sends and logs what Raft would,
// so a peer cannot tell which of the two runs.
//
// Any other input first calls leave, which replays the path's progress to Raft. Raft thus makes every decision about
// elections, conflicts, lost messages and membership.
type fastPath struct {
	*replica
	isActive bool
	// startIndex is the end of Raft's log while isActive, and otherwise the last index of the previous activation.
	startIndex uint64

	// On a follower, acknowledgedIndex is the last index that was reported to the leader.
	acknowledgedIndex uint64

	// A leader has sent byteCount bytes to followers since startIndex, the last of them at appendTime.
	followers  []fastPathFollower
	byteCount  int
	appendTime time.Duration
}

type fastPathFollower struct {
	id         base.ReplicaID
	peer       *peer
	matchIndex uint64
}

func (f fastPathFollower) isUnwritable() bool { return !f.peer.isUp || f.peer.flags&flagDiskFull != 0 }

// getRaft returns the Raft node with its state up to date. Only the term, the leader and the transferee
// may be read from r.node directly.
func (r *replica) getRaft() *raft.RawNode {
	r.fastPath.leave()
	return r.node
}

func isMembershipChange(entry raftpb.Entry) bool { return entry.Type != raftpb.EntryNormal }

// tryEnter reports whether the path is active.
func (f *fastPath) tryEnter() bool {
	if !f.isActive && f.isRaftSettled() && (!f.isLeader() || f.loadFollowers()) {
		f.isActive, f.startIndex, f.acknowledgedIndex, f.byteCount = true, f.lastIndex, f.lastIndex, 0
	}
	return f.isActive
}

// isRaftSettled reports whether Raft has no work in progress, and has applied an entry of its term.
func (f *fastPath) isRaftSettled() bool {
	if f.lastWrite > f.core.finishedWriteCount || f.install != nil || f.isDamaged {
		return false
	}
	if f.node.HasReady() || f.log.appliedIndex != f.hardState.Commit {
		return false
	}
	return f.getTermBound(f.log.appliedIndex) == f.hardState.Term && !slices.ContainsFunc(f.log.listUncommitted(), isMembershipChange)
}

// loadFollowers copies Raft's progress, and reports whether Raft would send the next entry to every follower.
func (f *fastPath) loadFollowers() (areReplicating bool) {
	if f.membership.isJoint() || len(f.membership.learners) > 0 || len(f.catchUp.streams) > 0 {
		return false
	}
	f.followers, areReplicating = f.followers[:0], true
	f.node.WithProgress(func(raftID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id := base.ReplicaID(raftID); id != f.id {
			f.followers = append(f.followers, fastPathFollower{id, f.core.getPeer(id.Node()), progress.Match})
			isSending := progress.State == tracker.StateReplicate && !progress.IsPaused() && progress.Next == f.lastIndex+1
			// Raft does not know the size of the previous activation's entries, so none of them may be in flight.
			areReplicating = areReplicating && isSending && progress.Match >= f.startIndex
		}
	})
	return areReplicating && !slices.ContainsFunc(f.followers, fastPathFollower.isUnwritable)
}

// tryPropose appends the one element of entries on a leader without a transferee, and sets its term and index.
// If it reports false, Raft must do that.
func (f *fastPath) tryPropose(entries []raftpb.Entry) bool {
	entry, term := &entries[0], f.hardState.Term
	if len(entry.Data) > maxFastPathEntryBytes || !f.tryEnter() {
		return false
	}
	if f.isFull() || slices.ContainsFunc(f.followers, fastPathFollower.isUnwritable) {
		return false
	}
	entry.Term, entry.Index = term, f.lastIndex+1
	f.byteCount, f.appendTime = f.byteCount+len(entry.Data), f.core.now
	message := raftpb.Message{Type: raftpb.MsgApp, From: uint64(f.id), Term: term, LogTerm: term, Index: f.lastIndex, Commit: f.hardState.Commit, Entries: entries}
	for _, follower := range f.followers {
		message.To = uint64(follower.id)
		f.core.queueRaftMessage(follower.peer, f.group, &message)
	}
	f.logEntries(entries)
	return true
}

func (f *fastPath) isFull() bool {
	return f.lastIndex-f.startIndex >= maxFastPathEntryCount || f.byteCount >= maxFastPathBytes
}

func (f *fastPath) logEntries(entries []raftpb.Entry) {
	f.core.fastPathEntryCount += uint64(len(entries))
	f.core.Environment.PrefetchEntries(f.group, entries)
	f.core.writeEntries(f.replica, entries, true, nil)
}

// GetFastPathEntryCount returns how many entries this Core has logged without calling Raft.
func (c *Core) GetFastPathEntryCount() uint64 { return c.fastPathEntryCount }

// tryReceive reports whether it has handled message. If not, Raft must.
func (f *fastPath) tryReceive(message *raftpb.Message) (isHandled bool) {
	switch {
	case message.Term != f.hardState.Term:
	case f.isLeader():
		isHandled = message.Type == raftpb.MsgAppResp && f.isActive && f.receiveAcknowledgement(message)
	case message.From != uint64(f.leader):
	case message.Type == raftpb.MsgApp:
		isHandled = f.receiveAppend(message)
	case message.Type == raftpb.MsgHeartbeat && f.isActive && message.Commit <= f.lastIndex:
		f.hardState.Commit, isHandled = max(f.hardState.Commit, message.Commit), true
		f.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: message.To, To: message.From, Term: message.Term, Context: message.Context})
	}
	if isHandled {
		f.markDirty()
	}
	return isHandled
}

func (f *fastPath) receiveAcknowledgement(message *raftpb.Message) bool {
	index := slices.IndexFunc(f.followers, func(follower fastPathFollower) bool { return uint64(follower.id) == message.From })
	if index < 0 || message.Reject || message.Index > f.lastIndex {
		return false
	}
	f.followers[index].matchIndex = max(f.followers[index].matchIndex, message.Index)
	return true
}

func (f *fastPath) receiveAppend(message *raftpb.Message) bool {
	if len(message.Entries) == 0 || message.Index != f.lastIndex || message.LogTerm != message.Term {
		return false
	}
	if slices.ContainsFunc(message.Entries, isMembershipChange) || !f.tryEnter() || f.isFull() {
		return false
	}
	f.hardState.Commit = max(f.hardState.Commit, min(message.Commit, message.Index+uint64(len(message.Entries))))
	f.logEntries(message.Entries)
	return true
}

// processProgress commits, acknowledges and applies what the messages and syncs since the last call allow.
func (f *fastPath) processProgress() {
	durableIndex := f.log.getLastIndex()
	if f.isLeader() {
		f.advanceCommit(durableIndex)
	} else if durableIndex > f.acknowledgedIndex {
		f.acknowledgedIndex = durableIndex
		f.sendMessage(&raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(f.id), To: uint64(f.leader), Term: f.hardState.Term, Index: f.acknowledgedIndex})
	}
	if count := min(f.hardState.Commit, durableIndex) - f.log.appliedIndex; count > 0 {
		f.backlog.queueApply(f.log.listUncommitted()[:count])
		f.log.evictAppliedInPlace()
	}
}

func (f *fastPath) advanceCommit(durableIndex uint64) {
	indexes := append(make([]uint64, 0, 8), durableIndex)
	for _, follower := range f.followers {
		indexes = append(indexes, follower.matchIndex)
	}
	slices.Sort(indexes)
	if quorumIndex := indexes[(len(indexes)-1)/2]; quorumIndex > f.hardState.Commit {
		f.hardState.Commit, f.leadership.isQuiescent = quorumIndex, false
	}
}

// tryTick replaces Raft's tick on a leader, and announces the commit index. It reports false if a follower
// lags or may have missed an append.
func (f *fastPath) tryTick() bool {
	if !f.isActive {
		return false
	}
	matchIndex := f.lastIndex
	for _, follower := range f.followers {
		matchIndex = min(matchIndex, follower.matchIndex)
	}
	f.leadership.retainedIndex, f.leadership.needsResponses = 0, false
	if matchIndex < f.lastIndex {
		if matchIndex < f.lag.requiredIndex || f.core.isExpired(f.appendTime, tickInterval/4) {
			return false
		}
		f.leadership.retainedIndex, f.leadership.isQuiescent = max(matchIndex, f.log.compactedIndex)+1, false
	}
	for _, follower := range f.followers {
		commitIndex := min(follower.matchIndex, f.hardState.Commit)
		f.sendMessage(&raftpb.Message{Type: raftpb.MsgHeartbeat, From: uint64(f.id), To: uint64(follower.id), Term: f.hardState.Term, Commit: commitIndex})
	}
	return true
}

// leave brings Raft to the state that the path has reached, and discards the output that the path has
// already produced. It must precede a compaction of the log.
func (f *fastPath) leave() {
	if !f.isActive || f.isRemoved {
		return
	}
	f.processProgress()
	f.isActive = false
	f.replayToRaft()
	f.startIndex = f.lastIndex
	ready, actual := f.node.Ready(), f.node.BasicStatus().HardState
	unsyncedCount := int(f.lastIndex - f.log.getLastIndex())
	if actual != f.hardState || len(ready.Entries) != unsyncedCount || len(ready.CommittedEntries) > 0 {
		panic(fmt.Sprintf("%s: Raft has hard state %+v, %d unsynced and %d unapplied entries after the fast path, expected %+v, %d and 0",
			f.group, actual, len(ready.Entries), len(ready.CommittedEntries), f.hardState, unsyncedCount))
	}
	for index := range ready.Messages {
		if message := &ready.Messages[index]; message.Type == raftpb.MsgStorageAppend && unsyncedCount > 0 {
			f.core.writeEntries(f.replica, nil, false, message.Responses)
		}
	}
}

// replayToRaft passes Raft one append, one sync, one acknowledgement of each voter and one apply.
func (f *fastPath) replayToRaft() {
	id, term, durableIndex := uint64(f.id), f.hardState.Term, f.log.getLastIndex()
	step := func(message raftpb.Message) {
		message.To = id
		_ = f.node.Step(message) // leave checks the resulting state.
	}
	f.log.hiddenCount = durableIndex - f.startIndex
	if f.isLeader() {
		step(raftpb.Message{Type: raftpb.MsgProp, From: id, Entries: f.listReplayedEntries()})
	} else {
		step(raftpb.Message{Type: raftpb.MsgApp, From: uint64(f.leader), Term: term, LogTerm: term, Index: f.startIndex, Commit: f.hardState.Commit, Entries: f.listReplayedEntries()})
	}
	f.log.hiddenCount = 0
	if durableIndex > f.startIndex {
		step(raftpb.Message{Type: raftpb.MsgStorageAppendResp, From: raft.LocalAppendThread, Term: term, LogTerm: term, Index: durableIndex})
	}
	if f.isLeader() {
		step(raftpb.Message{Type: raftpb.MsgAppResp, From: id, Term: term, Index: durableIndex})
		for _, follower := range f.followers {
			step(raftpb.Message{Type: raftpb.MsgAppResp, From: uint64(follower.id), Term: term, Index: follower.matchIndex})
		}
	}
	step(raftpb.Message{Type: raftpb.MsgStorageApplyResp, From: raft.LocalApplyThread, Entries: []raftpb.Entry{{Index: f.log.appliedIndex}}})
}

// listReplayedEntries returns the entries after startIndex. The durable ones have no data: Raft drops them
// within the replay, and from then on reads them from replicaLog.
func (f *fastPath) listReplayedEntries() []raftpb.Entry {
	entries := make([]raftpb.Entry, f.lastIndex-f.startIndex)
	for offset := range entries {
		entries[offset] = raftpb.Entry{Index: f.startIndex + 1 + uint64(offset), Term: f.hardState.Term}
	}
	for _, entry := range f.core.listUnsyncedEntries(f.replica) {
		entries[entry.Index-f.startIndex-1] = entry
	}
	return entries
}
