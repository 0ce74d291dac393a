package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// scrubCheckInterval is how often the coordinator checks whether a pass is due, and between passes,
	// that the packs of the newest cut exist. That check takes at most one part in presenceCheckDivisor of the time.
	scrubCheckInterval   = time.Minute
	presenceCheckDivisor = 100
	// maxRecheckInterval is how soon a snapshot whose objects have returned is listed again.
	maxRecheckInterval = time.Hour
	// maxRememberedPieceCount keys take about 10 MB.
	maxRememberedPieceCount = 1 << 18
)

// runScrubSchedule returns when the term ends.
func (c *coordinator) runScrubSchedule() {
	presenceCheckTime, recheckTime := time.Now(), time.Now()
	for c.ctx.Err() == nil {
		interval := c.getHeader().Settings.ScrubInterval
		if !c.waitForScrubCheck(interval) || interval == 0 {
			continue
		}
		var err error
		switch stored, startTime := c.getCatalog(), time.Now(); {
		case stored.Head.Cut.ID == "" && len(stored.Snapshots) == 0:
		case stored.Scrub.FinishTime.IsZero():
			c.recordScrub(catalog.ScrubState{FinishTime: c.readClock().Wall, IsBeforeFirstPass: true}) // The first pass is one interval after the first cut.
		case stored.Scrub.CheckedNumber != 0 || c.readClock().Wall.Sub(stored.Scrub.FinishTime).Abs() >= time.Duration(interval):
			_, err = c.scrub(c.ctx, scrubScope{isFull: true, checkedNumber: stored.Scrub.CheckedNumber, verification: stored.Scrub.Running})
		case startTime.After(recheckTime) && len(listDamagedIDs(&stored, nil)) > 0:
			_, err = c.scrub(c.ctx, scrubScope{isRecheck: true})
			recheckTime = time.Now().Add(min(presenceCheckDivisor*time.Since(startTime), maxRecheckInterval))
		case startTime.After(presenceCheckTime):
			err = c.scrubMissingPacks(&stored)
			presenceCheckTime = startTime.Add(presenceCheckDivisor * time.Since(startTime))
			c.isPresenceCheckSlow.Store(time.Since(startTime) > maxPresenceCheckDuration)
		}
		c.logFailure("the snapshot scrub was interrupted", err)
	}
}

// waitForScrubCheck returns true when it is time, and false if the interval changes or the term ends.
func (c *coordinator) waitForScrubCheck(interval catalog.Duration) bool {
	ctx, cancel := context.WithTimeout(context.Background(), min(cmp.Or(time.Duration(interval), scrubCheckInterval), scrubCheckInterval))
	defer cancel()
	err := c.waitUntil(ctx, func() bool { return c.manager.GetHeader().Settings.ScrubInterval != interval })
	return errors.Is(err, context.DeadlineExceeded)
}

func (c *coordinator) recordScrub(state catalog.ScrubState) {
	c.handle(func(now catalog.Clock) []catalog.Action { return c.manager.RecordScrub(now, state) })
}

func (c *coordinator) scrubMissingPacks(stored *catalog.Catalog) error {
	ctx, cancel := context.WithTimeout(c.ctx, maxRecheckInterval)
	defer cancel()
	store, head, err := c.openStatement(ctx, stored.GetTarget(), stored.Head)
	if err != nil || head.Manifest == nil {
		return err
	}
	missing, err := findMissingPacks(ctx, store, *head.Manifest, checkScope{listingCycle: c.newBackgroundDutyCycle()})
	if repository.IsDamage(err) {
		missing.paths, err = repository.ListNamedObjects(err.Error(), stored.Series), nil
	}
	if err != nil || missing.paths == nil {
		return err
	}
	if err := store.CheckSequence(ctx, stored.Series, head.Number); err != nil {
		return err
	}
	return c.addSuspectedPaths(ctx, missing.paths)
}

// scrubScope selects what a pass reads.
type scrubScope struct {
	// isFull includes the recovery points, and records the progress. It skips the snapshots up to checkedNumber.
	isFull        bool
	checkedNumber uint64
	// verification describes the start of a full pass, which an earlier coordinator made if checkedNumber is set.
	verification repository.Verification
	// isRecheck selects only the damaged snapshots.
	isRecheck bool
	// suspectedPaths, unless nil, selects the packs to read. It is sorted. All manifests and tables are checked.
	suspectedPaths []string
}

func (s *scrubScope) includesPack(pack repository.Pack) bool {
	if s.suspectedPaths == nil || len(s.suspectedPaths) == catalog.MaxSuspectedPathCount {
		return true
	}
	_, isSuspected := slices.BinarySearch(s.suspectedPaths, pack.GetPath())
	return isSuspected
}

// scrubber is one pass. Only a restore brings back a piece that has left a chain, so after the newest cut the pass goes
// through the cuts in order, and reads only the pieces that both that cut and the previous one lack, and that it does not remember.
type scrubber struct {
	*coordinator
	scrubScope
	target  catalog.Target
	store   *repository.Repository
	checker *pieceChecker
	// previousKeys holds the sorted keys of the pieces of each chain, by its position in the previous cut, and initialKeys
	// those in the cut that was the newest when the pass started.
	previousKeys, initialKeys map[int][]pieceKey
	// rememberedKeys has the bases that the pass has read, and its first maxRememberedPieceCount pieces. They return at
	// other positions in each cut that builds on a restored one.
	rememberedKeys map[pieceKey]bool
	// isChecked has the ids of the snapshots of this pass. A hold can add one with a lower number at any time.
	isChecked map[string]bool
	startTime time.Time
	// knownDamage describes an object of a snapshot that was already FAILED.
	knownDamage string
	report      ScrubReport
}

func (c *coordinator) scrub(ctx context.Context, scope scrubScope) (ScrubReport, error) {
	if err := c.requireCurrentCatalog(ctx); err != nil {
		return ScrubReport{}, err
	}
	header := c.getHeader()
	s := &scrubber{coordinator: c, scrubScope: scope, target: header.GetTarget(), checker: c.newPieceChecker(&header, false), isChecked: map[string]bool{},
		previousKeys: map[int][]pieceKey{}, rememberedKeys: map[pieceKey]bool{}, startTime: time.Now(), report: ScrubReport{FailedIDs: []string{}}}
	if count := len(scope.suspectedPaths); count > 0 && count < catalog.MaxSuspectedPathCount {
		s.checker.batch.BytesPerSecond = maxVerifiedBytesPerSecond // Cuts and restores wait for the verdict on these few objects.
	}
	for _, snapshot := range c.getCatalog().Snapshots {
		s.isChecked[snapshot.ID] = snapshot.Number <= scope.checkedNumber
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.ctx, cancel)()
	err := s.runPass(ctx)
	s.report.DamagedIDs, s.report.Damage = listDamagedIDs(new(c.getCatalog()), nil), cmp.Or(s.report.Damage, s.knownDamage)
	if len(s.report.DamagedIDs)+len(s.report.AllDamagedPoints) > 0 {
		s.report.Damage = cmp.Or(s.report.Damage, "another scrub has found the damage")
	}
	for _, snapshot := range c.getCatalog().Snapshots {
		if snapshot.IsUntrusted {
			s.report.UntrustedIDs = append(s.report.UntrustedIDs, snapshot.ID)
		}
	}
	return s.report, err
}

func (s *scrubber) runPass(ctx context.Context) (err error) {
	s.store, err = s.openRepository(ctx, s.target.Repository)
	if err != nil {
		return err
	}
	if s.isFull {
		// Readers of the repository see a cut before the catalog lists it.
		s.waitForPublicationWithTimeout(ctx, catalog.CommitTimeout)
	}
	if s.isFull && s.checkedNumber == 0 && s.system.GetTopology().ClusterVersion.Supports(base.FeatureCutTimes) {
		_, cutNumber, _ := repository.ParseID(s.getHeader().Head.Cut.ID) // It is 0 without a cut.
		s.verification = repository.Verification{StartTime: s.readClock().Wall.UTC(), CutNumber: cutNumber}
		for _, snapshot := range s.getCatalog().Snapshots { // No statement has those of release 0.1.
			s.verification.CutNumber = max(s.verification.CutNumber, snapshot.Number)
		}
	}
	if err := s.checkMounted(ctx); err != nil {
		return err
	}
	// A snapshot that was decided before the newest cut was checked can share its damage, and so can a point that
	// was held before its period was reported.
	steps := []func(context.Context) error{s.checkInitialCut, s.addForgottenSnapshots, s.checkSnapshots, s.checkNewestCut, s.checkSnapshots, s.checkPoints, s.checkSnapshots}
	for _, step := range steps {
		if err := step(driver.WithBackgroundPriority(ctx)); err != nil {
			return err
		}
	}
	if !s.isFull {
		s.waitForPublication(ctx)
		return nil
	}
	s.recordScrub(catalog.ScrubState{FinishTime: s.readClock().Wall, Finished: s.verification})
	s.waitForPublicationWithTimeout(ctx, catalog.CommitTimeout) // `shard recover` reads the result from the repository.
	return nil
}

func (s *scrubber) checkMounted(ctx context.Context) error {
	header := s.getHeader()
	if header.GetTarget() != s.target {
		return errors.New("the cluster has changed its repository or its series during the scrub")
	}
	return s.store.CheckSequence(ctx, s.target.Series, header.Head.Number)
}

// checkInitialCut checks the newest cut before the snapshots, which can take days, because every later
// cut inherits its damage. A resumed pass has already done so.
func (s *scrubber) checkInitialCut(ctx context.Context) error {
	if s.checkedNumber != 0 {
		return nil
	}
	err := s.checkNewestCut(ctx)
	s.initialKeys, s.previousKeys = s.previousKeys, map[int][]pieceKey{}
	if err == nil && s.suspectedPaths != nil {
		s.setClearedPaths(s.suspectedPaths)
	}
	return cmp.Or(err, fault.Inject("snapshot.scrub.initial_cut_checked"))
}

func (s *scrubber) checkSnapshots(ctx context.Context) error {
	recordTime := time.Now()
	for _, snapshot := range s.getCatalog().Snapshots {
		if s.isChecked[snapshot.ID] || s.isRecheck && !snapshot.IsDamaged {
			continue
		}
		if err := s.checkSnapshot(ctx, snapshot); err != nil {
			return err
		}
		s.checkedNumber, s.isChecked[snapshot.ID] = max(s.checkedNumber, snapshot.Number), true
		s.report.SnapshotCount++
		if s.isFull && time.Since(recordTime) > scrubCheckInterval {
			recordTime = time.Now()
			state := s.getHeader().Scrub
			state.CheckedNumber, state.Running = s.checkedNumber, s.verification
			s.recordScrub(state)
		}
	}
	return nil
}

// checkSnapshot takes a damaged snapshot off the list, and lists one again whose objects have returned.
func (s *scrubber) checkSnapshot(ctx context.Context, snapshot catalog.Snapshot) error {
	knownDamageCount := len(s.checker.damages)
	var manifest repository.Manifest
	var isUntrusted bool
	damage, err := s.checkCut(ctx, func() (_ repository.Manifest, err error) {
		manifest, isUntrusted, err = s.readManifest(ctx, snapshot.Link)
		return manifest, err
	})
	if err == nil && len(s.checker.damages) > knownDamageCount {
		err = s.resetDamagedChains(ctx)
	}
	if err != nil {
		return err
	}
	s.damageTimes.mutex.Lock()
	defer s.damageTimes.mutex.Unlock()
	// A pass over suspected packs has not read the others.
	mayRelist := s.damageTimes.recordFinding(snapshot.ID, s.startTime, damage != "") && s.suspectedPaths == nil
	switch current, isListed := new(s.getCatalog()).FindSnapshot(snapshot.ID); {
	case !isListed: // It was deleted during the pass.
	case damage != "" && current.HasLostData():
		s.knownDamage = cmp.Or(s.knownDamage, damage)
	case damage != "":
		return s.recordVerdict(ctx, snapshot, manifest, "the scrub found damage: "+damage)
	case isUntrusted && mayRelist && current.HasLostData():
		return s.markUntrusted(ctx, snapshot.ID)
	case !isUntrusted && mayRelist && current.IsDamaged:
		return s.recordVerdict(ctx, snapshot, manifest, "")
	}
	return nil
}

// recordVerdict marks a snapshot FAILED, or if damage is empty, COMPLETE with its authentic manifest.
func (s *scrubber) recordVerdict(ctx context.Context, snapshot catalog.Snapshot, manifest repository.Manifest, damage string) error {
	if _, err := s.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		if damage == "" {
			return s.manager.RepairSnapshot(now, manifest), nil
		}
		return s.manager.SetDamage(now, snapshot.ID, damage), nil
	}); err != nil {
		return err
	}
	if damage == "" {
		s.config.Logger.Info("a damaged snapshot is intact and COMPLETE again", "snapshot", snapshot.ID)
		s.report.RepairedIDs = append(s.report.RepairedIDs, snapshot.ID)
	} else {
		s.config.Logger.Error("a COMPLETE snapshot is damaged and is now FAILED", "snapshot", snapshot.ID, "error", damage)
		damagedSnapshots.Inc()
		s.report.FailedIDs, s.report.Damage = append(s.report.FailedIDs, snapshot.ID), cmp.Or(s.report.Damage, damage)
	}
	return nil
}

// readManifest checks the manifest of a snapshot against link, or as readLegacyManifest does if link has no hash.
func (s *scrubber) readManifest(ctx context.Context, link repository.Link) (manifest repository.Manifest, isUntrusted bool, err error) {
	if link.Hash == (repository.Hash{}) {
		return s.readLegacyManifest(ctx, link.ID)
	}
	for _, event := range listUnpublishedEvents(new(s.getHeader())) {
		if event.Point != nil && event.Snapshot == link {
			return *event.Point, false, nil
		}
	}
	manifest, err = s.store.ReadFailedManifest(ctx, link.ID)
	if err == nil && manifest.GetLink() != link {
		err = fmt.Errorf("the manifest of snapshot %s has been replaced: %w", link.ID, base.ErrCorrupt)
	}
	return manifest, false, err
}

// visitShards visits the chains of a cut. It returns the error as damage if it proves loss twice.
func (s *scrubber) visitShards(ctx context.Context, readManifest func() (repository.Manifest, error), visit func(repository.Shard) error) (damage string, err error) {
	read := func() error {
		manifest, err := readManifest()
		if err != nil || manifest.ID == "" {
			return err
		}
		return s.store.VisitNeededChains(ctx, manifest, visit)
	}
	if err := read(); !repository.IsDamage(err) {
		return "", err
	}
	if err := syncutil.Sleep(ctx, scrubConfirmationDelay); err != nil {
		return "", err
	}
	err = read()
	if !repository.IsDamage(err) {
		return "", err
	}
	return err.Error(), s.checkMounted(ctx)
}

// checkCut describes a damaged object that the cut needs, or returns "".
func (s *scrubber) checkCut(ctx context.Context, readManifest func() (repository.Manifest, error)) (damage string, err error) {
	var chainCount int
	isCounted := map[repository.Pack]bool{}
	startVisit := func() (repository.Manifest, error) {
		chainCount = 0
		return readManifest()
	}
	damage, err = s.visitShards(ctx, startVisit, func(shard repository.Shard) error {
		keys := make([]pieceKey, len(shard.Pieces))
		for index, piece := range shard.Pieces {
			keys[index] = computePieceKey(&piece)
			_, isInPrevious := slices.BinarySearch(s.previousKeys[chainCount], keys[index])
			_, isInInitial := slices.BinarySearch(s.initialKeys[chainCount], keys[index])
			if isInPrevious || isInInitial || s.rememberedKeys[keys[index]] || !s.includesPack(piece.Pack) {
				continue
			}
			if piece.AfterIndex == 0 || len(s.rememberedKeys) < maxRememberedPieceCount {
				s.rememberedKeys[keys[index]] = true
			}
			isCounted[piece.Pack] = true
			s.report.CheckedBytes += piece.Length
			if err := s.checker.addPiece(ctx, piece); err != nil {
				return err
			}
		}
		slices.Sort(keys)
		s.previousKeys[chainCount] = keys
		chainCount++
		return nil
	})
	s.report.PackCount += len(isCounted)
	if err := errors.Join(err, s.checker.waitForBatches(ctx)); err != nil {
		return "", err
	}
	for index := 0; index < chainCount && damage == "" && len(s.checker.damages) > 0; index++ {
		for _, key := range s.previousKeys[index] {
			damage = cmp.Or(damage, s.checker.damages[key])
		}
	}
	if damage != "" {
		return damage, s.checkMounted(ctx)
	}
	return "", nil
}

// readHead returns the zero Statement if the series has ended.
func (s *scrubber) readHead() (repository.Statement, error) {
	header := s.getHeader()
	if header.GetTarget() != s.target {
		return repository.Statement{}, nil
	}
	return repository.DecodeStatement(header.Head.Encoded)
}

// readNewestCut returns the zero Manifest if the series has no cut, or has ended.
func (s *scrubber) readNewestCut() (repository.Manifest, error) {
	head, err := s.readHead()
	if head.Manifest == nil {
		return repository.Manifest{}, err
	}
	return *head.Manifest, nil
}

func (s *scrubber) checkNewestCut(ctx context.Context) error {
	if s.isRecheck {
		return nil
	}
	damage, err := s.checkCut(ctx, s.readNewestCut)
	if damage == "" || err != nil {
		return err
	}
	return s.resetDamagedChains(ctx)
}

// resetDamagedChains gives new bases to the shards whose current chains have known damage. When it
// returns, every cut that has the old chains is published.
func (s *scrubber) resetDamagedChains(ctx context.Context) error {
	isDamaged := map[base.ShardID]bool{}
	tableDamage, err := s.visitShards(ctx, s.readNewestCut, func(shard repository.Shard) error {
		if slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return s.checker.damages[computePieceKey(&piece)] != "" }) {
			isDamaged[shard.ID] = true
		}
		return nil
	})
	if err != nil || tableDamage == "" && len(isDamaged) == 0 {
		return err
	}
	header, err := s.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
		return s.manager.ResetDamagedChains(now, func(shard base.ShardID) bool { return tableDamage != "" || isDamaged[shard] }), nil
	})
	if err != nil || header.Decision == nil {
		return err
	}
	return s.waitUntil(ctx, func() bool { return s.manager.GetHeader().Decision != header.Decision })
}
