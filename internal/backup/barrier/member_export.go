package barrier

import "time"

// maxPiecesPerMessage keeps progress messages far below the transport's size limit.
const maxPiecesPerMessage = 1024

func (n *Node) acceptPoll(now time.Duration, poll *Message) {
	if n.step < stepValidated {
		return
	}
	n.deadline = now + ExportLease
	if n.step == stepValidated {
		n.startExport(now, poll)
		return
	}
	if len(poll.Leaders) == 0 {
		n.unpinState()
	}
	n.sentPieceCount = min(poll.Assignments[0].PieceCount, len(n.pieces))
	n.sendProgress()
}

func (n *Node) startExport(now time.Duration, poll *Message) {
	if !n.attempt.IsLegacy {
		n.leaderships = poll.Assignments[0].Leaderships
	}
	if n.hasStatePin {
		n.actions = append(n.actions, ComputeSum{Attempt: n.attempt, Leaders: poll.Leaders})
	}
	if n.attempt.Checksum == ChecksumOnly {
		n.step = stepExported
		return
	}
	n.step, n.progressTime = stepExporting, now
	n.actions = append(n.actions, Export{Plan: poll.ExportPlan, Attempt: n.attempt, Generation: n.generation, Leaderships: n.leaderships})
}

// OnExportProgress reports that the export is alive. pieces, which may be empty, have become
// durable since the last call.
func (n *Node) OnExportProgress(now time.Duration, attempt AttemptID, progress Progress, pieces []Piece) []Action {
	if n.isAt(attempt, stepExporting) {
		n.progressTime, n.progress, n.pieces = now, progress, append(n.pieces, pieces...)
	}
	return nil
}

// OnExportFinished reports the end of the export. cause classifies err, if that is not nil.
func (n *Node) OnExportFinished(_ time.Duration, attempt AttemptID, cause Cause, err error) []Action {
	if !n.isAt(attempt, stepExporting) {
		return nil
	}
	if err != nil {
		n.fail(cause, "%v", err)
		return n.takeActions()
	}
	n.step = stepExported
	n.sendProgress()
	n.actions = append(n.actions, Unpin{})
	return n.takeActions()
}

func (n *Node) sendProgress() {
	for isLast := false; !isLast; {
		start, end := n.sentPieceCount, min(n.sentPieceCount+maxPiecesPerMessage, len(n.pieces))
		n.sentPieceCount, isLast = end, end == len(n.pieces)
		n.respond(Message{Kind: KindProgress, FirstPieceIndex: start, Pieces: n.pieces[start:end:end],
			Progress: n.progress, Sum: n.sum, IsFinished: isLast && n.step == stepExported && !n.isSumPending()})
	}
}
