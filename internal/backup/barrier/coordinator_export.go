package barrier

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

const (
	pollInterval       = time.Second
	memberSilenceLimit = 5 * time.Second
)

// ListPieces returns the pieces received so far, ordered by shard. In PhaseCommit there is exactly
// one for each shard.
func (c *Coordinator) ListPieces() []Piece {
	pieces := make([]Piece, 0, c.status.PieceCount)
	for _, member := range c.members {
		pieces = append(pieces, member.pieces...)
	}
	slices.SortStableFunc(pieces, func(a, b Piece) int { return cmp.Compare(a.Shard, b.Shard) })
	return pieces
}

// ListPendingMembers returns the first few members that the export still waits for.
func (c *Coordinator) ListPendingMembers() (nodes []base.NodeID) {
	const maxPendingCount = 8
	for _, member := range c.members {
		if c.status.GetPhase() == PhaseExport && !member.isFinished && len(nodes) < maxPendingCount {
			nodes = append(nodes, member.node)
		}
	}
	return nodes
}

// startExport keeps only the members that have a pin that counts.
func (c *Coordinator) startExport(now time.Duration) {
	c.startPhase(now, PhaseExport)
	c.members = slices.DeleteFunc(c.members, func(member *memberState) bool {
		member.responseTime = now
		if len(member.pinned) == 0 {
			delete(c.membersByNode, member.node)
		}
		return len(member.pinned) == 0
	})
	c.status.MemberCount = len(c.members)
	c.sendPoll(now)
}

// sendPoll names no incarnation for the other nodes, which ends their attempts.
func (c *Coordinator) sendPoll(now time.Duration) {
	c.round++
	c.deadline = now + pollInterval
	c.sendRequest(Message{Kind: KindExport, Round: c.round, ExportPlan: c.plan.ExportPlan, Leaders: c.listLeaders()}, func(member *memberState) Assignment {
		assignment := Assignment{Incarnation: member.incarnation, PieceCount: len(member.pieces)}
		if !member.hasStartedExport {
			assignment.Leaderships = member.pinned
		}
		return assignment
	})
}

func (c *Coordinator) pollExport(now time.Duration) {
	if stall := now - c.deadline; stall > memberSilenceLimit-2*pollInterval {
		c.abortForOwnStall(now)
		return
	}
	elapsed := now - c.getPhaseTiming().StartTime
	for _, member := range c.members {
		switch {
		case !c.dependsOn(member):
		case now-member.responseTime > memberSilenceLimit:
			c.abort(newFailure(member.node, CauseMemberLost, "no response for %v during the export", memberSilenceLimit))
			return
		case elapsed > c.plan.ExportTimeout && !member.isFinished:
			c.abort(newFailure(member.node, CauseRepository, "the export to the repository did not finish within the export timeout of %v", c.plan.ExportTimeout))
			return
		}
	}
	c.sendPoll(now)
}

func (c *Coordinator) receiveProgress(now time.Duration, member *memberState, progress *Message) {
	if c.status.GetPhase() != PhaseExport {
		return
	}
	member.responseTime, member.hasStartedExport = now, true
	c.addSum(member, progress.Sum)
	knownCount := len(member.pieces) - progress.FirstPieceIndex
	if member.isFinished || knownCount < 0 || knownCount > len(progress.Pieces) {
		return
	}
	member.pieces = append(member.pieces, progress.Pieces[knownCount:]...)
	c.status.PieceCount += len(progress.Pieces) - knownCount
	if progress.ProcessedBytes >= member.progress.ProcessedBytes {
		c.status.ProcessedBytes += progress.ProcessedBytes - member.progress.ProcessedBytes
		c.status.TotalBytes += progress.TotalBytes - member.progress.TotalBytes
		member.progress = progress.Progress
	}
	if !progress.IsFinished {
		return
	}
	member.isFinished = true
	c.finishTimes = append(c.finishTimes, Measurement{Node: member.node, Duration: now - c.getPhaseTiming().StartTime})
	c.getPhaseTiming().summarize(c.finishTimes)
	if len(c.finishTimes) < len(c.members) {
		return
	}
	if failure := c.checkCoverage(); failure != nil {
		c.abort(*failure)
		return
	}
	c.startPhase(now, PhaseCommit)
	c.sendRequest(Message{Kind: KindEnd}, nil)
}

// checkCoverage verifies that each shard has exactly one piece, from the leader and the term that
// were validated.
func (c *Coordinator) checkCoverage() *Failure {
	if c.plan.Attempt.Checksum == ChecksumOnly {
		return nil
	}
	describe := func(node base.NodeID, format string, arguments ...any) *Failure {
		failure := newFailure(node, CauseCoverage, format, arguments...)
		return &failure
	}
	pieceCounts := make([]int, len(c.pins))
	for _, member := range c.members {
		for _, piece := range member.pieces {
			if piece.Shard == 0 || int(piece.Shard) > len(c.pins) || c.pins[piece.Shard-1] != (claim{member: member, term: piece.Term}) {
				return describe(member.node, "the piece of shard %d in term %d was not assigned to this member", piece.Shard, piece.Term)
			}
			pieceCounts[piece.Shard-1]++
		}
	}
	for index, pieceCount := range pieceCounts {
		if pieceCount != 1 {
			return describe(c.pins[index].member.node, "shard %d has %d pieces, expected 1", index+1, pieceCount)
		}
	}
	return nil
}
