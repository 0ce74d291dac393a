package multiraft

import "time"

// roundTimers runs the rounds that the Core's roundPolicy has chosen. coreMutex guards it.
type roundTimers struct {
	schedule roundSchedule
	// roundTimer runs while schedule has an interval. The last round started at roundTime.
	roundTime  time.Time
	roundTimer *time.Timer
	// The last sync started at syncTime. While isSyncDelayed, the log writer waits for syncTimer.
	syncTime      time.Time
	syncTimer     *time.Timer
	isSyncDelayed bool
}

// takeRequestsLocked passes the waiting requests to the Core, unless they wait for the next round.
func (h *Host) takeRequestsLocked(hasSyncEnded bool) {
	h.updateScheduleLocked()
	if h.schedule.interval != 0 {
		elapsed, expectsSync := time.Since(h.roundTime), h.core.isWriting || h.schedule.isExclusive
		if h.schedule.getTimeUntilRound(elapsed, hasSyncEnded, expectsSync) > 0 && !h.proposals.isFull() {
			h.roundTimer.Reset(h.schedule.getTimeUntilRound(elapsed, false, expectsSync))
			return
		}
		h.roundTime = h.roundTime.Add(elapsed)
		h.roundTimer.Reset(h.schedule.getTimeUntilRound(0, false, h.schedule.isExclusive))
	}
	h.core.startRound(h.schedule)
	h.takeProposalsLocked()
	h.confirmations.drain(h.core.Confirm)
}

func (h *Host) updateScheduleLocked() {
	schedule := h.core.rounds.roundSchedule
	if schedule == h.schedule {
		return
	}
	h.schedule = schedule
	h.proposals.setPolled(schedule.interval != 0)
	h.confirmations.setPolled(schedule.interval != 0)
	roundIntervalSeconds.Set(schedule.interval.Seconds())
	if schedule.isExclusive {
		h.config.Transport.SetWriteInterval(schedule.interval)
	} else {
		h.config.Transport.SetWriteInterval(0)
	}
}

// getSyncDelayLocked returns how long the next frame of the log waits for more entries.
func (h *Host) getSyncDelayLocked() time.Duration {
	if next := h.core.next; !h.schedule.isExclusive || next.isUrgent || len(next.payload) > maxInlineProposalBytes {
		return 0
	}
	return max(h.schedule.interval-time.Since(h.syncTime), 0)
}

// takeLogWriteLocked returns the frame to write now, or nil.
func (h *Host) takeLogWriteLocked() []byte {
	if !h.core.HasLogWrite() {
		return nil
	}
	delay := h.getSyncDelayLocked()
	if h.isSyncDelayed = delay > 0; h.isSyncDelayed {
		h.syncTimer.Reset(delay)
		return nil
	}
	h.syncTime = time.Now()
	return h.core.TakeLogWrite()
}
