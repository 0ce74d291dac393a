package repository

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrChainDamaged means that a shard table of the previous cut is lost. The next cut must start every
// chain anew.
var ErrChainDamaged = errors.New("the previous cut cannot be extended")

// maxCheckedUploadCount bounds the listings with which Stage checks that it sees what the nodes have stored.
// A cut can adopt one merge for each shard, so the caller checks each merge when it ends.
const maxCheckedUploadCount = 8

// MissingPacksError means that the caller of Stage does not see packs that the cut adds.
type MissingPacksError struct{ Packs []Pack }

func (e *MissingPacksError) Error() string {
	return fmt.Sprintf("the coordinator does not see %d packs, such as %s; every node must reach the same repository", len(e.Packs), e.Packs[0].GetPath())
}

func (e *MissingPacksError) Unwrap() error { return ErrNotFound }

// Cut is a new snapshot or recovery point.
type Cut struct {
	// Manifest needs the fields before Predecessor. The first snapshot of a sequence may also name a
	// snapshot of format 1 as its Predecessor.
	Manifest Manifest
	// Shards has every shard in order, with the pieces that the cut adds to its chain. AfterIndex is at
	// most the shard's index in the previous cut, or 0 to discard that chain. All pieces of one pack
	// must be added by the same cut, whose number is at least the pack's.
	Shards []Shard
	// IsRecoveryPoint keeps the cut restorable until it expires, even if it is deleted as a snapshot.
	IsRecoveryPoint bool
	// FollowsGap is true if recovery points were due since the previous cut, and were not taken.
	FollowsGap bool
	// User requested the snapshot.
	User string
}

// Change is what a statement decides. Every field but Time is optional.
type Change struct {
	Time   time.Time
	Cut    *Cut
	Events []Event
	// OldestNumber expires the statements with lower numbers, and the recovery points that only they hold.
	OldestNumber     uint64
	AbandonedUploads []string
	// ReinstatedCuts may repeat those of earlier statements.
	ReinstatedCuts ReinstatedCuts
	// Verification, unless zero, replaces that of the previous statement.
	Verification Verification

	isRetired bool
	// dropsCuts expires all recovery points, and the newest cut, on which nothing will build.
	dropsCuts bool
}

// countRequiredReserve returns the number of objects that the reserve must have before c is decided.
// Only a deletion or an expiry may use the last ones.
func (c Change) countRequiredReserve(previous Statement) int {
	switch {
	case c.Cut == nil && c.OldestNumber > previous.OldestNumber:
		return 0
	case c.dropsCuts || slices.ContainsFunc(c.Events, func(event Event) bool { return event.Kind == EventDeletion || event.Kind == EventRelease }):
		return 0
	case c.Cut == nil:
		return reserveObjectCount / 2
	}
	return reserveObjectCount
}

// SequenceWriter stages the statements of one cluster. It holds only caches and background work, so a
// new writer can continue any sequence. It is safe for concurrent use.
type SequenceWriter struct {
	repository *Repository
	clusterID  string

	mutex sync.Mutex
	merge *tableMerge
	// appliedIndexes has the index of each shard at the cut positionsID.
	positionsID    string
	appliedIndexes []uint64
}

// NewSequenceWriter returns a writer, which the caller must close.
func (r *Repository) NewSequenceWriter(clusterID string) *SequenceWriter {
	return &SequenceWriter{repository: r.withoutSignatureChecks(), clusterID: clusterID}
}

// Close stops the background work.
func (w *SequenceWriter) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.stopMerge()
}

func (w *SequenceWriter) stopMerge() {
	if w.merge != nil {
		w.merge.cancel()
		<-w.merge.done
		w.merge = nil
	}
}

// Stage returns the statement that follows previous, which must be published. It does every check that
// could stop PublishStatement, and stores the shard table of a cut. Nothing takes effect before
// PublishStatement. Its cost follows the change, not the chains or the repository.
func (w *SequenceWriter) Stage(ctx context.Context, previous Statement, change Change) (Statement, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	statement, err := w.stage(ctx, previous, change)
	if err != nil {
		return Statement{}, fmt.Errorf("stage statement %d: %w", previous.Number+1, err)
	}
	return statement, nil
}

func (w *SequenceWriter) stage(ctx context.Context, previous Statement, change Change) (Statement, error) {
	if previous.Number > 0 {
		ctx = RequireCluster(ctx, w.clusterID)
	}
	table, err := w.prepareChange(ctx, previous, change)
	if table != nil {
		defer table.Abort()
	}
	if err != nil {
		return Statement{}, err
	}
	next := Statement{
		ClusterID: w.clusterID, Number: previous.Number + 1, PreviousHash: previous.GetHash(), Time: change.Time.UTC(), Nonce: rand.Text(),
		IsRetired: change.isRetired, Events: slices.Clone(change.Events), AbandonedUploads: change.AbandonedUploads,
		Manifest: previous.Manifest, NewestSnapshot: previous.NewestSnapshot, Runs: slices.Clone(previous.Runs), History: previous.History,
		ReinstatedCuts: previous.ReinstatedCuts, ChildCuts: previous.ChildCuts, Verification: cmp.Or(change.Verification, previous.Verification),
	}
	if next.FirstCutNumber = previous.FirstCutNumber; previous.Number == 0 {
		next.FirstCutNumber = new(uint64)
	}
	next.reinstateCuts(change.ReinstatedCuts)
	next.OldestNumber = min(max(1, previous.OldestNumber, change.OldestNumber), next.Number)
	if change.dropsCuts {
		next.Manifest, next.OldestNumber = nil, next.Number
	}
	if change.Cut != nil {
		manifest, err := w.stageCut(ctx, previous, *change.Cut, table)
		if err != nil {
			return Statement{}, fmt.Errorf("cut %s: %w", change.Cut.Manifest.ID, err)
		}
		next.addCut(manifest, *change.Cut)
	}
	if err := w.repository.expireRuns(ctx, &next); err != nil {
		return Statement{}, err
	}
	next.updateDamagedPoints(previous)
	if err := next.linkHistory(); err != nil {
		return Statement{}, err
	}
	return next.encode()
}

// prepareChange checks the repository and the cut of change, if that has one. While it waits for those requests, it
// encodes the cut's table. Unless that is nil, the caller aborts or commits it, also after an error.
func (w *SequenceWriter) prepareChange(ctx context.Context, previous Statement, change Change) (table *PackWriter, err error) {
	checkRepository := func(ctx context.Context) error { return w.checkRepository(ctx, previous, change) }
	cut := change.Cut
	if cut == nil {
		return nil, checkRepository(ctx)
	}
	checkCut := func(checkContext context.Context) error {
		packs, err := w.validateCut(previous.Manifest, *cut)
		if err == nil {
			err = runChecks(checkContext,
				func(ctx context.Context) error { return w.checkEncryptionPolicy(ctx, cut.Manifest, packs) },
				func(ctx context.Context) error {
					return NewCutChecker(w.repository).checkPacksExist(ctx, selectNewestPacks(slices.Clone(packs)))
				},
				func(context.Context) (err error) { // The writer outlives the checks.
					table, err = w.repository.encodeTable(ctx, cut.Manifest.ID, ShardTableName, cut.visitShards)
					return err
				})
		}
		if err != nil {
			return fmt.Errorf("cut %s: %w", cut.Manifest.ID, err)
		}
		return nil
	}
	err = runChecks(ctx, checkRepository, checkCut)
	return table, err
}

func (c *Cut) visitShards(visit func(Shard) error) error {
	for _, shard := range c.Shards {
		if err := visit(shard); err != nil {
			return err
		}
	}
	return nil
}

func (w *SequenceWriter) checkRepository(ctx context.Context, previous Statement, change Change) error {
	if previous.Number > 0 && previous.ClusterID != w.clusterID {
		return fmt.Errorf("the previous statement is of cluster %s, expected %s", previous.ClusterID, w.clusterID)
	}
	var hashErr error
	err := runChecks(ctx,
		func(ctx context.Context) error {
			return w.repository.checkAppend(ctx, w.clusterID, previous.Number, previous.Number)
		},
		func(ctx context.Context) error {
			if previous.Number > 0 {
				hashErr = w.repository.checkStatementHash(ctx, w.clusterID, previous.Number, previous.GetHash())
			}
			return nil
		})
	switch {
	case err != nil:
		return err
	case errors.Is(hashErr, base.ErrCorrupt) || errors.Is(hashErr, errUnreadable):
		// The cluster has published this number, and a copy of it writes only valid statements. So this is no fork.
		w.repository.reportDamage(hashErr)
	case hashErr != nil:
		return hashErr
	}
	return w.repository.fillReserve(ctx, w.clusterID, change.countRequiredReserve(previous))
}

// addCut makes manifest the newest cut of s.
func (s *Statement) addCut(manifest Manifest, cut Cut) {
	if cut.IsRecoveryPoint {
		s.addPoint(manifest, cut.FollowsGap)
	}
	if manifest.Parent != nil {
		s.addChildCut(manifest)
	}
	s.Manifest = &manifest
	if s.isFirstCutNumber(0) && s.decidesNamedCut() {
		s.FirstCutNumber = new(s.Number)
	}
	if manifest.Kind != KindPoint {
		s.NewestSnapshot = manifest.GetLink()
		event := Event{Kind: EventSnapshot, User: cut.User}
		event.describeSnapshot(manifest)
		s.Events = slices.Insert(s.Events, 0, event)
	}
}

// stageCut checks that cut continues its chains, commits its table and returns the finished manifest.
func (w *SequenceWriter) stageCut(ctx context.Context, previous Statement, cut Cut, encodedTable *PackWriter) (Manifest, error) {
	manifest := cut.Manifest
	manifest.CutTime, manifest.CutStartTime, manifest.CutEndTime = manifest.CutTime.UTC(), manifest.CutStartTime.UTC(), manifest.CutEndTime.UTC()
	manifest.SequenceNumber, manifest.stored = previous.Number+1, envelope{}
	manifest.Predecessor = cmp.Or(previous.NewestSnapshot, manifest.Predecessor)
	if manifest.Kind == KindPoint {
		manifest.Predecessor = Link{}
	}
	var earlierTables []TableReference
	var err error
	if !manifest.isFirstChild(previous.Manifest) && slices.ContainsFunc(cut.Shards, func(shard Shard) bool { return shard.AfterIndex > 0 }) {
		earlierTables, err = w.continueChains(ctx, previous.Manifest, cut)
	}
	if err != nil {
		return Manifest{}, err
	}
	var table TableReference
	err = runChecks(ctx,
		func(ctx context.Context) error {
			if manifest.Kind == KindPoint || earlierTables == nil {
				return nil
			}
			return wrapChainDamage(w.repository.visitEntries(ctx, earlierTables, 1, 1, func(Shard) error { return nil }))
		},
		func(ctx context.Context) (err error) {
			table, err = w.repository.commitTable(ctx, encodedTable)
			return err
		})
	if err != nil {
		return Manifest{}, err
	}
	w.setPositions(manifest.ID, cut.Shards)
	manifest.Tables = append(slices.Clip(earlierTables), table)
	return manifest, nil
}

// validateCut checks the entries of cut, and returns the packs that it adds.
func (w *SequenceWriter) validateCut(previous *Manifest, cut Cut) ([]Pack, error) {
	if err := checkOwnID(w.clusterID, cut.Manifest.ID); err != nil {
		return nil, err
	}
	if previous != nil && getAttemptNumber(cut.Manifest.ID) <= getAttemptNumber(previous.ID) {
		return nil, fmt.Errorf("its number is not higher than that of the previous cut %s", previous.ID)
	}
	if err := cut.checkInheritance(previous); err != nil {
		return nil, err
	}
	if len(cut.Shards) != cut.Manifest.ShardCount {
		return nil, fmt.Errorf("%d shards were given, expected %d", len(cut.Shards), cut.Manifest.ShardCount)
	}
	for index, shard := range cut.Shards {
		if int(shard.ID) != index+1 {
			return nil, fmt.Errorf("shard %d was given instead of shard %d", shard.ID, index+1)
		}
		if err := checkEntry(shard, w.clusterID); err != nil {
			return nil, err
		}
	}
	packs, keyID := ListPacks(cut.Shards), ComputeKeyID(cut.Manifest.Recipients)
	for _, pack := range packs {
		if getAttemptNumber(pack.SnapshotID) > getAttemptNumber(cut.Manifest.ID) {
			return nil, fmt.Errorf("pack %s has a higher number than the cut", pack.GetPath())
		}
		if pack.KeyID != keyID {
			return nil, fmt.Errorf("pack %s is not encrypted for the recipients in the snapshot settings", pack.GetPath())
		}
	}
	return packs, nil
}

func (w *SequenceWriter) checkEncryptionPolicy(ctx context.Context, manifest Manifest, addedPacks []Pack) error {
	if len(manifest.Recipients) > 0 || len(addedPacks) == 0 {
		return nil
	}
	return w.repository.enforcePolicy(ctx, encryptedPrefix, false, 0, errPlaintextRefused)
}

// selectNewestPacks returns the packs of the last maxCheckedUploadCount uploads. It reuses the memory of packs.
func selectNewestPacks(packs []Pack) []Pack {
	var numbers []uint64
	for _, pack := range packs {
		numbers = append(numbers, getAttemptNumber(pack.SnapshotID))
	}
	slices.Sort(numbers)
	numbers = slices.Compact(numbers)
	numbers = numbers[max(len(numbers)-maxCheckedUploadCount, 0):]
	return slices.DeleteFunc(packs, func(pack Pack) bool { return getAttemptNumber(pack.SnapshotID) < numbers[0] })
}

func (w *SequenceWriter) setPositions(id string, shards []Shard) {
	w.positionsID, w.appliedIndexes = id, w.appliedIndexes[:0]
	for _, shard := range shards {
		w.appliedIndexes = append(w.appliedIndexes, shard.AppliedIndex)
	}
}

// continueChains checks that cut continues previous without a gap, and returns the tables that it builds on.
func (w *SequenceWriter) continueChains(ctx context.Context, previous *Manifest, cut Cut) ([]TableReference, error) {
	if previous == nil || previous.Generation != cut.Manifest.Generation || !previous.HasSameLayout(cut.Manifest) {
		return nil, errors.New("it continues a chain, but no previous cut has the same generation, shard count and recipients")
	}
	if w.positionsID != previous.ID {
		positions, err := w.repository.ReadPositions(ctx, *previous)
		if err != nil {
			return nil, wrapChainDamage(err)
		}
		w.setPositions(previous.ID, positions)
	}
	for index, shard := range cut.Shards {
		if err := checkContinuity(w.appliedIndexes[index], shard); err != nil && shard.AfterIndex > 0 {
			return nil, err
		}
	}
	tables, err := w.adoptMerge(*previous)
	return tables, wrapChainDamage(err)
}

func wrapChainDamage(err error) error {
	if IsDamage(err) {
		return fmt.Errorf("%w: %w", ErrChainDamaged, err)
	}
	return err
}

// adoptMerge returns the tables of previous, with the output of a finished merge in place of its
// inputs. It keeps the merge until a published cut has adopted it, and then starts the next one.
func (w *SequenceWriter) adoptMerge(previous Manifest) ([]TableReference, error) {
	if w.merge != nil && w.merge.findInputs(previous.Tables) < 0 {
		w.stopMerge()
	}
	if w.merge == nil {
		w.merge = w.repository.startTableMerge(previous)
	}
	merge := w.merge
	if merge == nil || !merge.isDone() {
		return previous.Tables, nil
	}
	if merge.err != nil {
		w.merge = nil
		if IsDamage(merge.err) {
			return nil, merge.err
		}
		return previous.Tables, nil
	}
	start := merge.findInputs(previous.Tables)
	return slices.Replace(slices.Clone(previous.Tables), start, start+len(merge.inputs), merge.output), nil
}

// AppendChange stages and publishes the statement after previous, for a writer without a catalog. It
// first finishes previous, whose writer may have died.
func (r *Repository) AppendChange(ctx context.Context, clusterID string, previous Statement, change Change) (Statement, error) {
	if previous.Number > 0 {
		if err := r.PublishStatement(ctx, previous); err != nil {
			return Statement{}, err
		}
	}
	writer := r.NewSequenceWriter(clusterID)
	defer writer.Close()
	statement, err := writer.Stage(ctx, previous, change)
	if err != nil {
		return Statement{}, err
	}
	return statement, r.PublishStatement(ctx, statement)
}

// WriteSnapshot publishes a snapshot from whole chains, which may be in any order, and returns its
// finished manifest. It is idempotent. An empty Kind means KindManual.
func (r *Repository) WriteSnapshot(ctx context.Context, manifest Manifest, shards []Shard) (Manifest, error) {
	clusterID := getClusterID(manifest.ID)
	head, err := r.ReadHead(ctx, clusterID)
	if err != nil {
		return Manifest{}, err
	}
	if head.Manifest != nil && head.Manifest.ID == manifest.ID {
		return *head.Manifest, r.PublishStatement(ctx, head)
	}
	manifest.Kind = cmp.Or(manifest.Kind, KindManual)
	shards = slices.SortedFunc(slices.Values(shards), func(a, b Shard) int { return cmp.Compare(a.ID, b.ID) })
	head, err = r.AppendChange(ctx, clusterID, head, Change{Time: time.Now(), Cut: &Cut{Manifest: manifest, Shards: shards}})
	if err != nil {
		return Manifest{}, err
	}
	return *head.Manifest, nil
}
