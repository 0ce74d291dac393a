package snapshot

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
)

const (
	// scrubCheckInterval is how often the coordinator checks that the packs of the newest snapshot
	// exist, whether a pass is due, and records the progress of a pass.
	scrubCheckInterval = time.Minute
	// scrubConfirmationDelay separates the two failed reads that count as damage.
	scrubConfirmationDelay = time.Second
	// packReadTimeout is the time allowed for one read of a pack, or for a listing.
	packReadTimeout = 5 * time.Minute
)

// scrubber is one pass over snapshots or packs.
type scrubber struct {
	*coordinator
	store   *repository.Repository
	limiter *rate.Limiter
	report  ScrubReport
}

func (c *coordinator) newScrubber(store *repository.Repository) *scrubber {
	bytesPerSecond := c.getHeader().Settings.ScrubBytesPerSecond
	return &scrubber{coordinator: c, store: store, limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), 1<<20), report: ScrubReport{FailedIDs: []string{}}}
}

// runScrubSchedule returns when the term ends.
func (c *coordinator) runScrubSchedule() {
	for {
		c.mutex.Lock()
		header, changed := c.manager.GetHeader(), c.changes.Changes()
		c.mutex.Unlock()
		interval := time.Duration(header.Settings.ScrubInterval)
		if interval == 0 {
			select {
			case <-changed:
				continue
			case <-c.ctx.Done():
				return
			}
		}
		if err := c.waitForScrubCheck(header.Settings.ScrubInterval); errors.Is(err, context.DeadlineExceeded) {
			c.logFailure("the snapshot scrub was interrupted", c.scrubIfDue())
		} else if err != nil {
			return
		}
	}
}

// waitForScrubCheck returns context.DeadlineExceeded when it is time, or nil if the interval changes.
func (c *coordinator) waitForScrubCheck(interval catalog.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), min(time.Duration(interval), scrubCheckInterval))
	defer cancel()
	return c.waitUntil(ctx, func() bool { return c.manager.GetHeader().Settings.ScrubInterval != interval })
}

func (c *coordinator) scrubIfDue() error {
	header := c.getHeader()
	if header.Latest.ID == "" {
		return nil
	}
	if header.Scrub.FinishTime.IsZero() {
		c.recordScrub(catalog.ScrubState{FinishTime: header.Latest.CutTime}) // The first pass is one interval after the first snapshot.
		return nil
	}
	store, err := c.openRepository(c.ctx)
	if err != nil {
		return err
	}
	if header.Scrub.Cursor == "" && c.readClock().Wall.Sub(header.Scrub.FinishTime).Abs() < time.Duration(header.Settings.ScrubInterval) {
		return c.scrubMissingPacks(store, header.BaseID)
	}
	_, err = c.scrubAll(c.ctx, store, header.Scrub.Cursor)
	return err
}

func (c *coordinator) recordScrub(state catalog.ScrubState) {
	c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.RecordScrub(now, state) })
}

// scrubMissingPacks finds lost packs of the newest snapshot from listings alone.
func (c *coordinator) scrubMissingPacks(store *repository.Repository, id string) error {
	if id == "" {
		return nil
	}
	summary, err := c.loadBase(id)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(c.ctx, packReadTimeout)
	defer cancel()
	missing, err := store.FindMissingPacks(ctx, summary.Packs)
	if err != nil {
		return err
	}
	return c.scrubPacks(ctx, store, missing)
}

func (c *coordinator) scrubPacks(ctx context.Context, store *repository.Repository, packs []repository.Pack) error {
	s := c.newScrubber(store)
	for _, pack := range packs {
		if err := s.checkPack(ctx, pack); err != nil {
			return err
		}
	}
	return nil
}

// scrubAll checks every manifest and shard table of the cluster, and each pack whose path sorts after cursor.
func (c *coordinator) scrubAll(ctx context.Context, store *repository.Repository, cursor string) (ScrubReport, error) {
	s := c.newScrubber(store)
	packsByPath, err := s.checkManifests(ctx)
	if err != nil {
		return s.report, err
	}
	recordTime := time.Now()
	for _, path := range slices.Sorted(maps.Keys(packsByPath)) {
		if path <= cursor {
			continue
		}
		if err := s.checkPack(ctx, packsByPath[path]); err != nil {
			return s.report, err
		}
		if time.Since(recordTime) > scrubCheckInterval {
			recordTime = time.Now()
			c.recordScrub(catalog.ScrubState{FinishTime: c.getHeader().Scrub.FinishTime, Cursor: path})
		}
	}
	c.recordScrub(catalog.ScrubState{FinishTime: c.readClock().Wall})
	return s.report, nil
}

// checkManifests returns the packs of the snapshots whose manifests and shard tables are intact.
func (s *scrubber) checkManifests(ctx context.Context) (map[string]repository.Pack, error) {
	own, err := s.listOwnSnapshots(ctx, s.store)
	if err != nil {
		return nil, err
	}
	if baseID := s.getHeader().BaseID; len(own.listIDs()) == 0 && baseID != "" {
		return nil, fmt.Errorf("the repository lists no snapshot of this cluster, expected %s: %w", baseID, repository.ErrEmpty)
	}
	var ids []string
	for _, manifest := range own.unreadable {
		ids = append(ids, manifest.ID)
	}
	for _, manifest := range own.complete {
		ids = append(ids, manifest.ID)
	}
	packsByPath := map[string]repository.Pack{}
	for _, id := range ids {
		s.report.SnapshotCount++
		damage, err := confirmDamage(ctx, func() error {
			packs, err := readPacks(ctx, s.store, id)
			for _, pack := range packs {
				packsByPath[pack.GetPath()] = pack
			}
			return err
		})
		if damage != nil {
			err = s.failSnapshot(ctx, id, damage)
		}
		if err != nil {
			return nil, err
		}
	}
	return packsByPath, nil
}

// confirmDamage returns the error of check as damage if it proves loss twice, and otherwise as err.
func confirmDamage(ctx context.Context, check func() error) (damage, err error) {
	if err = check(); repository.IsDamage(err) {
		if err = syncutil.Sleep(ctx, scrubConfirmationDelay); err == nil {
			err = check()
		}
	}
	if repository.IsDamage(err) {
		return err, nil
	}
	return nil, err
}

func (s *scrubber) checkPack(ctx context.Context, pack repository.Pack) error {
	damage, err := confirmDamage(ctx, func() error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stallTimer := time.AfterFunc(packReadTimeout, cancel)
		defer stallTimer.Stop()
		return s.store.CheckPack(ctx, pack, func(ctx context.Context, byteCount int) error {
			stallTimer.Reset(packReadTimeout)
			return errors.Join(s.limiter.WaitN(ctx, min(byteCount, s.limiter.Burst())), s.config.Pacer.Wait(ctx, byteCount))
		})
	})
	s.report.PackCount++
	s.report.CheckedBytes += pack.Size
	if damage == nil {
		return err
	}
	return catalog.FailDependentSnapshots(getAttemptNumber(pack.SnapshotID), &damagedPack{scrubber: s, passContext: ctx, pack: pack, damage: damage})
}

// damagedPack implements catalog.DamageHandler.
type damagedPack struct {
	*scrubber
	passContext context.Context
	pack        repository.Pack
	damage      error
}

func (d *damagedPack) ListComplete() (numbers []uint64, err error) {
	own, err := d.listOwnSnapshots(d.passContext, d.store)
	for _, manifest := range own.complete {
		numbers = append(numbers, getAttemptNumber(manifest.ID))
	}
	return numbers, err
}

func (d *damagedPack) RefersToObject(number uint64) (bool, error) {
	packs, err := readPacks(d.passContext, d.store, repository.FormatID(d.clusterID, number))
	if repository.IsDamage(err) {
		return false, catalog.ErrUnknownReferences
	}
	return slices.Contains(packs, d.pack), err
}

func (d *damagedPack) FailSnapshot(number uint64) error {
	return d.failSnapshot(d.passContext, repository.FormatID(d.clusterID, number), d.damage)
}

func (d *damagedPack) WaitForPublication() error {
	return d.waitUntil(d.passContext, func() bool { return d.manager.GetHeader().Decision == nil })
}

// failSnapshot takes a snapshot off the list. Its objects stay, since most may still be readable.
func (s *scrubber) failSnapshot(ctx context.Context, id string, damage error) error {
	if _, err := s.store.ReadManifest(ctx, id); errors.Is(err, repository.ErrNotFound) || errors.Is(err, repository.ErrFailed) {
		return nil // It has been deleted or marked meanwhile.
	}
	reason := "the scrub found damage: " + damage.Error()
	header, err := s.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) { return s.manager.MarkDamaged(now, id, reason), nil })
	if err == nil {
		_, err = s.checkSigningKey(&header.Settings)
	}
	if err == nil {
		err = s.store.MarkFailed(ctx, id, reason)
	}
	if err == nil {
		s.config.Logger.Error("a COMPLETE snapshot is damaged and is now FAILED", "snapshot", id, "error", damage)
		damagedSnapshots.Inc()
		s.report.FailedIDs = append(s.report.FailedIDs, id)
	}
	return err
}
