package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

// listNeededPieces returns the pieces of the restorable cuts, and of the cut that the next one extends.
func (r *repository) listNeededPieces() (pieces []*piece) {
	if len(r.sequence) == 0 {
		return nil
	}
	for _, needed := range append(r.listRestorable(), r.sequence[len(r.sequence)-1].cut) {
		pieces = append(pieces, needed.listPieces()...)
	}
	return pieces
}

func (s *simulation) checkRestorable() {
	for _, stored := range s.repository.listNeededPieces() {
		if stored.isDeleted {
			s.fail(fmt.Errorf("P9: a snapshot or a recovery point needs a deleted piece of upload %s", stored.uploadID))
		}
	}
}

func (s *simulation) reclaimUploads(reclaim catalog.Reclaim) {
	r := &s.repository
	for _, id := range reclaim.IDs {
		if !slices.Contains(r.abandonedIDs, id) {
			s.fail(fmt.Errorf("upload %s is reclaimed, although no published statement has abandoned it", id))
		}
	}
	for _, stored := range r.pieces {
		stored.isDeleted = stored.isDeleted || slices.Contains(reclaim.IDs, stored.uploadID)
	}
	s.checkRestorable()
}

// findOldestNumber returns the statement of the newest cut at or before find.Before.
func (r *repository) findOldestNumber(find catalog.FindExpired) (number uint64) {
	for _, published := range r.sequence[:find.Head.Number] {
		if published.change.Cut == nil {
			continue
		}
		if published.cut.manifest.CutTime.After(find.Before) {
			break
		}
		number = published.cut.manifest.SequenceNumber
	}
	return number
}

// collectGarbage stands in for Repository.Collect. Like that, it trusts the action, however old.
func (s *simulation) collectGarbage(collect catalog.Collect) {
	r := &s.repository
	retained := append(r.listPoints(int(collect.Head.Number), collect.Head.OldestNumber), r.sequence[collect.Head.Number-1].cut)
	for _, link := range collect.Retained {
		retained = append(retained, r.cuts[link.ID])
	}
	isNeeded := map[*piece]bool{}
	for _, kept := range retained {
		for _, stored := range kept.listPieces() {
			isNeeded[stored] = true
		}
	}
	var discarded []*cut
	for _, expired := range r.sequence[:max(collect.Head.OldestNumber, 1)-1] {
		discarded = append(discarded, expired.cut)
	}
	for _, link := range collect.Deleted {
		discarded = append(discarded, r.cuts[link.ID])
	}
	for _, dropped := range slices.Compact(discarded) {
		if dropped == nil {
			continue
		}
		for _, stored := range append(dropped.listPieces(), dropped.added...) {
			stored.isDeleted = stored.isDeleted || !isNeeded[stored]
		}
	}
	s.checkRestorable()
}

// isReclaimed reports whether no pin is left, and no piece that neither a snapshot nor an unexpired
// statement refers to. checkLateUploads covers the late ones. While shards keep changing, each cut adopts
// merges and plans others, so a merge that started after startTime may still await its cut.
func (s *simulation) isReclaimed(startTime time.Duration, finishedMerges []*catalog.FinishedMerge) bool {
	r := &s.repository
	live := r.listNeededPieces()
	for _, published := range r.sequence[max(r.oldestNumber, 1)-1:] {
		if published.cut != nil {
			live = slices.Concat(live, published.cut.added, published.cut.listPieces())
		}
	}
	hasGarbage := slices.ContainsFunc(r.pieces, func(stored *piece) bool {
		awaitsCut := r.startTimes[stored.uploadID] > startTime &&
			slices.ContainsFunc(finishedMerges, func(merge *catalog.FinishedMerge) bool { return merge.ID == stored.uploadID })
		return !stored.isDeleted && !stored.isLate && !awaitsCut && !slices.Contains(live, stored)
	})
	return !hasGarbage && !slices.ContainsFunc(s.nodes, func(n *node) bool {
		return n.process != nil && (n.process.member.pin != nil || n.process.member.statePin != nil)
	})
}
