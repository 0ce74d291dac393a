package simulator

import (
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
)

// damageSnapshot corrupts one of the pieces that the snapshot id needs. Only reading it shows that.
func (s *simulation) damageSnapshot(id string) {
	pieces := s.repository.cuts[id].listPieces()
	if len(pieces) == 0 {
		return
	}
	damaged := pieces[s.random.IntN(len(pieces))]
	s.log(func() string {
		return fmt.Sprintf("the piece of %s in upload %s is corrupt", damaged.group, damaged.uploadID)
	})
	damaged.isCorrupt = true
}

// findDamage returns a corrupt piece of a COMPLETE snapshot, or nil.
func (r *repository) findDamage() *piece {
	for _, number := range r.listComplete() {
		for _, stored := range r.cuts[formatSnapshotID(number)].listPieces() {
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
		// A real scrub reads only the cuts that the catalog knows to be published.
		if damaged == nil || int(c.manager.GetHeader().Head.Number) != len(s.repository.sequence) {
			continue
		}
		if c.handleDamage(damaged) == nil {
			damaged.isScrubbed = true
			for _, number := range s.repository.listComplete() {
				s.checkScrubbedPieces(formatSnapshotID(number))
			}
		}
	}
}

// checkScrubbedPieces checks that a COMPLETE snapshot needs no piece that a scrub has dealt with.
func (s *simulation) checkScrubbedPieces(id string) {
	for _, stored := range s.repository.cuts[id].listPieces() {
		if stored.isScrubbed {
			s.fail(fmt.Errorf("P9: snapshot %s is COMPLETE and needs a piece of upload %s, which the scrub found corrupt", id, stored.uploadID))
		}
	}
}

// handleDamage takes the steps of a real scrub that has found a damaged piece. Cuts complete between them.
func (c *coordinator) handleDamage(damaged *piece) error {
	p, s, r := c.process, c.process.simulation, &c.process.simulation.repository
	readRepository := func() error {
		if s.drawChance(25) {
			_ = p.sleep(c.ctx, s.drawDuration(0, 2*time.Second))
		}
		return p.waitForRepository(c.ctx)
	}
	isInChain := slices.Contains(r.cuts[c.manager.GetHeader().Head.Cut.ID].listPieces(), damaged)
	if err := readRepository(); err != nil {
		return err
	}
	if _, err := p.updateCatalog(c.ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
		return m.ResetDamagedChains(p.readClock(), func(shard base.ShardID) bool { return isInChain && shard == damaged.group.Shard() }), nil
	}); err != nil {
		return err
	}
	decision := c.manager.GetHeader().Decision
	if err := c.waitUntil(c.ctx, func() bool { return decision == nil || c.manager.GetHeader().Decision != decision }); err != nil {
		return err
	}
	for _, snapshot := range c.manager.GetCatalog().Snapshots {
		if !slices.Contains(r.cuts[snapshot.ID].listPieces(), damaged) {
			continue
		}
		if err := readRepository(); err != nil {
			return err
		}
		if _, err := p.updateCatalog(c.ctx, func(m *catalog.Manager) ([]catalog.Action, error) {
			return m.SetDamage(p.readClock(), snapshot.ID, "a piece is corrupt"), nil
		}); err != nil {
			return err
		}
	}
	return c.waitUntil(c.ctx, func() bool { return new(c.manager.GetHeader()).IsPublished() })
}
