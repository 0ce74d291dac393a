package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/lirawell/stillpoint/internal/base"
)

// chunkTimeout is how long an unacknowledged chunk counts as in flight. The next one reveals a loss.
const chunkTimeout = 3 * tickInterval

type streamState uint8

const (
	streamIdle streamState = iota
	streamQueued
	streamReading
	streamInFlight
	streamClosed
)

// catchUpStream sends one follower the entries that are no longer in memory, one chunk at a time.
type catchUpStream struct {
	replica  *replica
	follower base.ReplicaID
	window   *catchUpWindow
	state    streamState
	// isUrgent exempts the stream from window: the group has no quorum without a lagging follower,
	// or it is the system group.
	isUrgent bool

	// The present chunk has byteCount bytes and ends at lastIndex. After it was sent, at sendTime,
	// Raft's next index for the follower was nextIndex. Only a rejection lowers that.
	byteCount            int64
	lastIndex, nextIndex uint64
	sendTime             time.Duration
}

// catchUpSender holds the streams of one leader.
type catchUpSender struct {
	*replica
	streams []*catchUpStream
}

func (r *replica) getProgress(follower base.ReplicaID) (result tracker.Progress) {
	r.getRaft().WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == uint64(follower) {
			result = progress
		}
	})
	return result
}

// needsOldEntries reports whether the next entry for follower has to be read from the log.
func (s *catchUpSender) needsOldEntries(follower base.ReplicaID, nextIndex uint64) bool {
	return s.isLeader() && follower != s.id && s.core.isUp(follower) &&
		nextIndex > max(s.log.compactedIndex, s.fetcher.damagedIndex) && nextIndex <= s.log.getLastEvictedIndex()
}

func (s *catchUpSender) hasStream(follower base.ReplicaID) bool {
	return slices.ContainsFunc(s.streams, func(stream *catchUpStream) bool { return stream.follower == follower })
}

// updateStreams runs after Raft's output is processed, and so at each tick while a follower lags.
func (s *catchUpSender) updateStreams() {
	if s.log.hasMissedEntry {
		s.log.hasMissedEntry = false
		s.getRaft().WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if follower := base.ReplicaID(id); s.needsOldEntries(follower, progress.Next) && !s.hasStream(follower) {
				s.streams = append(s.streams, &catchUpStream{replica: s.replica, follower: follower, window: &s.core.getPeer(follower.Node()).catchUp})
			}
		})
	}
	if len(s.streams) == 0 {
		return
	}
	hasQuorum := s.membership.hasQuorum(func(id base.ReplicaID) bool { return s.core.isUp(id) && !s.hasStream(id) })
	s.streams = slices.DeleteFunc(s.streams, func(stream *catchUpStream) bool {
		stream.isUrgent = s.group == base.SystemGroup || !hasQuorum && slices.Contains(s.membership.voters, stream.follower)
		stream.advanceState()
		return stream.state == streamClosed
	})
}

// closeStreams runs when the replica is removed.
func (s *catchUpSender) closeStreams() {
	for _, stream := range s.streams {
		stream.releaseChunk()
		stream.state = streamClosed
	}
	s.streams = nil
}

// observeCommit reports that entries of byteCount bytes have committed.
func (s *catchUpSender) observeCommit(byteCount int64) {
	for _, stream := range s.streams {
		stream.window.addCredit(byteCount)
	}
}

// isReadingTail reports whether a chunk that ends just before the entries in memory is being read.
// Evicting those meanwhile would leave the follower of a busy group one chunk behind for ever.
func (s *catchUpSender) isReadingTail() bool {
	return slices.ContainsFunc(s.streams, func(stream *catchUpStream) bool {
		return stream.state == streamReading && stream.lastIndex == s.log.getLastEvictedIndex() && !s.core.isExpired(stream.sendTime, tickInterval)
	})
}

func (s *catchUpStream) advanceState() {
	r, progress := s.replica, s.replica.getProgress(s.follower)
	if s.state == streamInFlight {
		switch {
		case !r.isLeader() || !r.core.isUp(s.follower) || progress.Next < s.nextIndex:
		case progress.Match >= s.lastIndex || r.core.isExpired(s.sendTime, chunkTimeout):
			s.window.observeRoundTrip(s.byteCount, s.sendTime, r.core.now)
		default:
			return
		}
		s.releaseChunk()
	}
	switch {
	case s.state != streamIdle:
	case !r.catchUp.needsOldEntries(s.follower, progress.Next):
		s.state = streamClosed
	case !progress.IsPaused():
		s.state, r.core.catchUpQueue = streamQueued, append(r.core.catchUpQueue, s)
	}
}

func (s *catchUpStream) releaseChunk() {
	s.replica.core.fetchedBytes -= s.byteCount
	s.window.inFlightBytes -= s.byteCount
	s.state, s.byteCount = streamIdle, 0
}

// startChunks starts the reads that the peers' windows allow. All chunks share half of QueueBytes.
func (c *Core) startChunks() {
	queuedCount := len(c.catchUpQueue)
	for _, isUrgent := range [2]bool{true, false} {
		c.catchUpQueue = slices.DeleteFunc(c.catchUpQueue, func(stream *catchUpStream) bool {
			if stream.state == streamQueued && stream.isUrgent == isUrgent && c.fetchedBytes < c.QueueBytes/2 {
				stream.startChunk(queuedCount)
			}
			return stream.state != streamQueued
		})
	}
}

func (s *catchUpStream) startChunk(queuedCount int) {
	r, maxBytes := s.replica, min(s.replica.core.QueueBytes/8, maxChunkBytes)
	if !s.isUrgent {
		maxBytes = min(maxBytes, s.window.getChunkBytes(queuedCount))
	}
	if maxBytes == 0 {
		return
	}
	progress := r.getProgress(s.follower)
	if !r.catchUp.needsOldEntries(s.follower, progress.Next) {
		s.state = streamIdle
		return
	}
	if progress.State == tracker.StateProbe && !s.isUrgent {
		maxBytes = 1 // The follower may reject a probe, so it has a single entry.
	}
	locations, byteCount := r.log.sliceLocations(progress.Next, r.log.getLastEvictedIndex(), maxBytes)
	s.state, s.byteCount, s.lastIndex, s.sendTime = streamReading, byteCount, progress.Next+uint64(len(locations))-1, r.core.now
	s.window.addChunk(byteCount)
	r.core.fetchedBytes += byteCount
	r.core.Environment.FetchEntries(&Fetch{replica: r, stream: s, firstIndex: progress.Next, locations: slices.Clone(locations)})
}

// sendChunk passes the result of the read to Raft. entries is empty if the read failed.
func (s *catchUpStream) sendChunk(entries []raftpb.Entry) {
	if s.state != streamReading {
		return
	}
	r := s.replica
	r.markDirty()
	s.nextIndex = r.getProgress(s.follower).Next
	if len(entries) == 0 || entries[0].Index != s.nextIndex || !r.catchUp.needsOldEntries(s.follower, s.nextIndex) {
		s.releaseChunk()
		return
	}
	s.state, s.sendTime, r.log.chunk = streamInFlight, r.core.now, entries
	for previousIndex := uint64(0); s.nextIndex > previousIndex; {
		// A heartbeat response makes Raft send a stalled follower one more append.
		r.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeatResp, From: uint64(s.follower), To: uint64(r.id), Term: r.hardState.Term})
		previousIndex, s.nextIndex = s.nextIndex, r.getProgress(s.follower).Next
	}
	s.lastIndex, r.log.chunk = min(s.lastIndex, max(s.nextIndex-1, entries[0].Index)), nil
}
