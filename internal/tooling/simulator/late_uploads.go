package simulator

import (
	"slices"
	"time"
)

const (
	maxUploadDelay = 30 * time.Second
	// lateReclaimTimeout bounds how long a late object stays, given maxUploadDelay.
	lateReclaimTimeout = 60 * time.Second
)

// scheduleLateUpload follows the failure of the attempt id. No lease stops a request that is already
// under way, so a frozen member or a slow network can store one more object at any later time.
func (s *simulation) scheduleLateUpload(id string) {
	r := &s.repository
	if !slices.ContainsFunc(r.pieces, func(stored *piece) bool { return stored.uploadID == id }) || !s.drawChance(75) {
		return
	}
	delay := s.drawDuration(0, maxUploadDelay)
	r.lastUploadTime = max(r.lastUploadTime, s.now+delay)
	s.schedule(delay, func() {
		s.LateUploadCount++
		s.log(func() string { return "a late upload of attempt " + id + " arrives" })
		r.pieces = append(r.pieces, &piece{uploadID: id, isLate: true})
	})
}

// checkLateUploads checks that an idle cluster deletes the late objects, without another snapshot.
func (s *simulation) checkLateUploads() {
	s.runFor(max(s.repository.lastUploadTime-s.now, 0))
	s.runUntil(lateReclaimTimeout, "late uploads to be reclaimed", func() bool {
		return !slices.ContainsFunc(s.repository.pieces, func(stored *piece) bool { return stored.isLate && !stored.isDeleted })
	})
}
