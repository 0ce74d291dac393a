package barrier

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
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

func (c *Coordinator) startExport(now time.Duration) {
	c.confirmations = collection{}
	c.startPhase(now, PhaseExport)
	for _, member := range c.members {
		member.responseTime = now
	}
	c.sendPoll(now)
}

func (c *Coordinator) sendPoll(now time.Duration) {
	c.deadline = now + pollInterval
	c.sendToTree(Message{Kind: KindExport, ExportPlan: c.plan.ExportPlan, Leaders: c.listLeaders()},
		func(member *memberState) Assignment { return Assignment{PieceCount: len(member.pieces)} })
}

func (c *Coordinator) pollExport(now time.Duration) {
	if stall := now - c.deadline; stall > memberSilenceLimit-2*pollInterval {
		c.abort(newFailure(c.plan.Attempt.Coordinator, CauseSlowMember, "the coordinator was stalled for %v", stall.Round(time.Millisecond)))
		return
	}
	elapsed := now - c.status.Phases[len(c.status.Phases)-1].StartTime
	for _, nodes := range c.tree {
		relay := c.membersByNode[nodes[0]]
		for _, node := range nodes {
			switch member := c.membersByNode[node]; {
			case !c.dependsOn(member):
			case now-member.responseTime > memberSilenceLimit:
				if now-relay.responseTime > memberSilenceLimit-2*pollInterval {
					node = relay.node
				}
				c.abort(newFailure(node, CauseMemberLost, "no response for %v during the export", memberSilenceLimit))
				return
			case elapsed > c.plan.ExportTimeout && !member.isFinished:
				c.abort(newFailure(node, CauseRepository, "the export to the repository did not finish within the export timeout of %v", c.plan.ExportTimeout))
				return
			}
		}
	}
	c.sendPoll(now)
}

func (c *Coordinator) receiveProgress(now time.Duration, member *memberState, progress *Message) {
	if c.status.GetPhase() != PhaseExport {
		return
	}
	member.responseTime = now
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
	c.finishedCount++
	timing := &c.status.Phases[len(c.status.Phases)-1]
	timing.Slowest = append([]Measurement{{Node: member.node, Duration: now - timing.StartTime}}, timing.Slowest[:min(len(timing.Slowest), maxSlowestCount-1)]...)
	if c.finishedCount < len(c.members) {
		return
	}
	if failure := c.checkCoverage(); failure != nil {
		c.abort(*failure)
		return
	}
	c.startPhase(now, PhaseCommit)
	c.sendEnd()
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
	pieceCounts := make([]int, len(c.claims))
	for _, member := range c.members {
		for _, piece := range member.pieces {
			if piece.Shard == 0 || int(piece.Shard) > len(c.claims) || c.claims[piece.Shard-1] != (claim{member: member, term: piece.Term}) {
				return describe(member.node, "the piece of shard %d in term %d was not assigned to this member", piece.Shard, piece.Term)
			}
			pieceCounts[piece.Shard-1]++
		}
	}
	for index, pieceCount := range pieceCounts {
		if pieceCount != 1 {
			return describe(c.claims[index].member.node, "shard %d has %d pieces, expected 1", index+1, pieceCount)
		}
	}
	return nil
}
