package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
)

// damageSnapshot corrupts one of the pieces that the snapshot id needs. Only reading it shows that.
func (s *simulation) damageSnapshot(id string) {
	pieces := s.repository.listPieces(id)
	damaged := pieces[s.random.IntN(len(pieces))]
	s.log(func() string { return fmt.Sprintf("piece %v is corrupt", damaged.object) })
	damaged.isCorrupt = true
}

// findDamage returns a corrupt piece of a COMPLETE snapshot, or nil.
func (r *repository) findDamage() *piece {
	for _, number := range r.listComplete() {
		for _, stored := range r.listPieces(formatSnapshotID(number)) {
			if stored.isCorrupt {
				return stored
			}
		}
	}
	return nil
}

// runScrubs stands in for the reads of the scrub, and passes what they find to the production logic.
func (c *coordinator) runScrubs() {
	p, s := c.process, c.process.simulation
	for p.sleep(c.ctx, s.drawDuration(0, 4*time.Second)) == nil {
		damaged := s.repository.findDamage()
		if damaged == nil {
			continue
		}
		if catalog.FailDependentSnapshots(damaged.object.Number, damageHandler{c, damaged}) == nil {
			damaged.isScrubbed = true
			for _, number := range s.repository.listComplete() {
				s.checkScrubbedPieces(formatSnapshotID(number))
			}
		}
	}
}

// checkScrubbedPieces checks that a COMPLETE snapshot needs no piece that a scrub has dealt with.
func (s *simulation) checkScrubbedPieces(id string) {
	for _, stored := range s.repository.listPieces(id) {
		if stored.isScrubbed {
			s.fail(fmt.Errorf("P9: snapshot %s is COMPLETE and needs piece %v, which the scrub found corrupt", id, stored.object))
		}
	}
}

// damageHandler implements catalog.DamageHandler.
type damageHandler struct {
	*coordinator
	damaged *piece
}

// useRepository is slow at times, as with a long listing, so that snapshots complete in between.
func (h damageHandler) useRepository() (*repository, error) {
	p, s := h.process, h.process.simulation
	if s.drawChance(25) {
		_ = p.sleep(h.ctx, s.drawDuration(0, 2*time.Second))
	}
	return &s.repository, p.waitForRepository(h.ctx)
}

func (h damageHandler) ListComplete() ([]uint64, error) {
	r, err := h.useRepository()
	return r.listComplete(), err
}

func (h damageHandler) RefersToObject(number uint64) (bool, error) {
	r, err := h.useRepository()
	if err != nil {
		return false, err
	}
	references, err := r.listReferences(number)
	return slices.Contains(references, h.damaged.object), err
}

func (h damageHandler) FailSnapshot(number uint64) error {
	p, s, id := h.process, h.process.simulation, formatSnapshotID(number)
	r, err := h.useRepository()
	if err != nil || !slices.Contains(r.listComplete(), number) {
		return err
	}
	if _, err := p.updateCatalog(h.ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		return m.MarkDamaged(p.readClock(), id, "a piece is corrupt"), nil
	}); err != nil {
		return err
	}
	if err := p.waitForRepository(h.ctx); err != nil {
		return err
	}
	if r.isIntact(id) {
		s.fail(fmt.Errorf("P9: the scrub fails snapshot %s, which is intact", id))
	}
	s.log(func() string { return fmt.Sprintf("the scrub fails snapshot %s", id) })
	s.DamagedCount++
	r.damagedIDs = append(r.damagedIDs, id)
	return nil
}

func (h damageHandler) WaitForPublication() error {
	return h.waitUntil(h.ctx, func() bool { return h.manager.GetHeader().Decision == nil })
}
