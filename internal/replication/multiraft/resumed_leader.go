package multiraft

// A leader whose process was paused cannot know whether it has been deposed. Its next entries would have a later
// time than those that its successor has committed. If `shard recover` then chooses its log, they would expire keys
// before the redo of the successor's transactions. So it logs nothing until a new quorum check has succeeded.

// maxUncheckedPause is too short for an election, even if the last heartbeat was already due.
const maxUncheckedPause = peerTimeout / 2

// resumeCheck is the quorum check that a leader needs in term. The zero value is none.
type resumeCheck struct{ term, round uint64 }

// notePause must precede each tick.
func (c *Core) notePause() {
	if c.now-c.nextTickTime <= maxUncheckedPause {
		return
	}
	for _, r := range c.ordered {
		if r.isLeader() {
			r.quorumChecks.resumeCheck = resumeCheck{r.hardState.Term, c.confirmationRound + 1}
		}
	}
}

// passResumeCheck reports whether the leader may propose. Otherwise it makes sure that a quorum check is running.
func (q *confirmationQueue) passResumeCheck() bool {
	if q.resumeCheck.term != q.hardState.Term || q.isRoundConfirmed(q.resumeCheck.round) {
		q.resumeCheck = resumeCheck{}
		return true
	}
	if count := len(q.confirmations); count == 0 || q.confirmations[count-1].round < q.resumeCheck.round {
		q.core.Confirm(&Confirmation{Group: q.group, Term: q.hardState.Term, Done: CompleterFunc(func() {})})
	}
	return false
}
