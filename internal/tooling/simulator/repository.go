package simulator

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	productionrepository "github.com/lirawell/stillpoint/internal/repository"
)

// piece stands for the changes of its shard after afterIndex. It holds the whole state at its end, and
// checkChain checks that a chain could rebuild that (models/backup/chain.pml).
type piece struct {
	uploadID   string
	group      base.GroupID
	afterIndex uint64
	state      groupState
	isDeleted  bool
	// isScrubbed is set once a scrub has finished with a corrupt piece.
	isCorrupt, isScrubbed bool
	// isLate is set if the piece arrived after its attempt had failed.
	isLate bool
}

// cut is a snapshot, a recovery point, or a cut that only uploads changes.
type cut struct {
	manifest productionrepository.Manifest
	// chains[i] is that of shard i+1. added also has the new pieces that others already cover.
	chains  [][]*piece
	added   []*piece
	isPoint bool
}

// statement is one of the sequence. cut is the newest up to it.
type statement struct {
	change productionrepository.Change
	cut    *cut
}

type repository struct {
	pieces []*piece
	// catalog.Statement.Encoded is an index in staged.
	staged, sequence []*statement
	oldestNumber     uint64
	// cuts holds every published cut, and snapshotIDs those that are or were snapshots.
	cuts                  map[string]*cut
	snapshotIDs           []string
	deletedIDs, failedIDs []string
	// damagedIDs lists the snapshots that a scrub has failed. Their objects stay.
	damagedIDs   []string
	abandonedIDs []string
	// startTimes holds the time at which each upload got its id.
	startTimes map[string]time.Duration
	// checkedGeneration is that of the snapshot that workload.checkSnapshot is given.
	checkedGeneration base.Generation
	// Until these times, calls fail, or do not return.
	fullUntil, hungUntil time.Duration
	// lastUploadTime is when the last late upload arrives.
	lastUploadTime time.Duration
}

func formatSnapshotID(number uint64) string { return productionrepository.FormatID(clusterID, number) }

func parseSnapshotID(id string) uint64 {
	_, number, _ := productionrepository.ParseID(id)
	return number
}

func (s *simulation) newUploadID(_ string, number uint64) string {
	r, id := &s.repository, formatSnapshotID(number)
	if r.startTimes == nil {
		r.startTimes, r.cuts = map[string]time.Duration{}, map[string]*cut{}
	}
	// A deposed coordinator may draw the same number later, and never records it.
	r.startTimes[id] = cmp.Or(r.startTimes[id], s.now)
	return id
}

// listSnapshots returns the numbers of the COMPLETE and the damaged snapshots, ascending.
func (r *repository) listSnapshots() (numbers []uint64) {
	for _, id := range r.snapshotIDs {
		if !slices.Contains(r.deletedIDs, id) {
			numbers = append(numbers, parseSnapshotID(id))
		}
	}
	slices.Sort(numbers)
	return numbers
}

func (r *repository) listComplete() []uint64 {
	return slices.DeleteFunc(r.listSnapshots(), func(number uint64) bool { return slices.Contains(r.damagedIDs, formatSnapshotID(number)) })
}

// listPoints returns the recovery points that the first statementCount statements leave unexpired.
func (r *repository) listPoints(statementCount int, oldestNumber uint64) (points []*cut) {
	for _, published := range r.sequence[min(int(max(oldestNumber, 1))-1, statementCount):statementCount] {
		if published.cut != nil && published.cut.isPoint {
			points = append(points, published.cut)
		}
	}
	return slices.Compact(points)
}

// listRestorable returns the listed snapshots and the unexpired recovery points.
func (r *repository) listRestorable() []*cut {
	cuts := r.listPoints(len(r.sequence), r.oldestNumber)
	for _, number := range r.listSnapshots() {
		cuts = append(cuts, r.cuts[formatSnapshotID(number)])
	}
	return cuts
}

func (c *cut) listPieces() []*piece {
	if c == nil {
		return nil
	}
	return slices.Concat(c.chains...)
}

// isIntact reports whether the cut id can be restored: it has all of its pieces, uncorrupted.
func (r *repository) isIntact(id string) bool {
	return slices.Contains(r.listRestorable(), r.cuts[id]) && !slices.Contains(r.deletedIDs, id) &&
		!slices.ContainsFunc(r.cuts[id].listPieces(), func(stored *piece) bool { return stored.isDeleted || stored.isCorrupt })
}

// readSnapshot returns what the cut id held when it was published.
func (r *repository) readSnapshot(id string) (generation base.Generation, shards []records) {
	published := r.cuts[id]
	if published == nil {
		return 0, nil
	}
	shards = make([]records, len(published.chains))
	for index, chain := range published.chains {
		if len(chain) > 0 {
			shards[index] = chain[len(chain)-1].state.records
		}
	}
	return published.manifest.Generation, shards
}

// uploadPiece stands in for export.WriteRanges. It sometimes draws a gap in the change log.
func (s *simulation) uploadPiece(uploadID string, group base.GroupID, planned export.Range, state groupState) (export.Result, error) {
	r := &s.repository
	shard := productionrepository.Shard{ID: planned.Shard, AfterIndex: planned.AfterIndex, AppliedIndex: state.applied.Index, Term: state.applied.Term}
	switch minIndex := max(planned.AfterIndex, planned.MinIndex); {
	case shard.AppliedIndex < minIndex:
		return export.Result{}, fmt.Errorf("%s is at index %d, before the end of its chain at index %d", group, shard.AppliedIndex, minIndex)
	case shard.AppliedIndex == shard.AfterIndex, minIndex == 0 && len(state.records) == 0:
		return export.Result{Shard: shard}, nil
	case s.drawChance(10), planned.MaxBaseBytes > 0 && s.drawChance(50):
		shard.AfterIndex = 0
	}
	shard.Pieces = []productionrepository.Piece{{Pack: productionrepository.Pack{SnapshotID: uploadID, Name: strconv.Itoa(len(r.pieces)), Size: 1},
		Length: 1, RootLength: 1, MemoryBytes: 1, AfterIndex: shard.AfterIndex, AppliedIndex: shard.AppliedIndex, RecordCount: 1, LogicalBytes: s.random.Int64N(100_000)}}
	r.pieces = append(r.pieces, &piece{uploadID: uploadID, group: group, afterIndex: shard.AfterIndex, state: state})
	return export.Result{Shard: shard}, nil
}

func (s *simulation) useRepository(p *process, onDone func(err error)) {
	delay := max(s.repository.hungUntil-s.now, 0) + s.drawDuration(time.Millisecond, 30*time.Millisecond)
	p.schedule(delay, func() {
		if s.now < s.repository.fullUntil {
			onDone(errors.New("the repository is full"))
		} else {
			onDone(nil)
		}
	})
}

func (s *simulation) stageStatement(stage catalog.Stage) (result catalog.StageResult, err error) {
	r, staged := &s.repository, &statement{change: stage.Change}
	if int(stage.Previous.Number) != len(r.sequence) {
		return result, productionrepository.ErrForked // Only a deposed coordinator gets here.
	}
	if len(r.sequence) > 0 {
		staged.cut = r.sequence[len(r.sequence)-1].cut
	}
	if stage.Change.Cut != nil {
		staged.cut = s.extendCut(staged.cut, stage.Change.Cut)
		staged.cut.manifest.SequenceNumber = stage.Previous.Number + 1
	}
	if staged.cut != nil {
		result.Cut.ID = staged.cut.manifest.ID
	}
	result.Encoded, r.staged = []byte(strconv.Itoa(len(r.staged))), append(r.staged, staged)
	return result, nil
}

func (s *simulation) extendCut(previous *cut, described *productionrepository.Cut) *cut {
	next := &cut{manifest: described.Manifest, isPoint: described.IsRecoveryPoint}
	for index, shard := range described.Shards {
		var chain []*piece
		if shard.AfterIndex != 0 {
			chain = slices.Clone(previous.chains[index])
		}
		for _, reference := range shard.Pieces {
			pieceIndex, _ := strconv.Atoi(reference.Pack.Name)
			added := s.repository.pieces[pieceIndex]
			next.added = append(next.added, added)
			if !slices.ContainsFunc(chain, func(other *piece) bool { return other.contains(added) }) {
				chain = append(slices.DeleteFunc(chain, added.contains), added)
			}
		}
		slices.SortFunc(chain, func(a, b *piece) int { return cmp.Compare(a.state.applied.Index, b.state.applied.Index) })
		s.checkChain(chain, base.NewGroupID(described.Manifest.Generation, base.ShardID(index+1)), shard.AppliedIndex)
		next.chains = append(next.chains, chain)
	}
	return next
}

func (p *piece) contains(other *piece) bool {
	return p.afterIndex <= other.afterIndex && other.state.applied.Index <= p.state.applied.Index
}

// checkChain checks that the pieces cover the log of group from its start to markIndex, and no further.
func (s *simulation) checkChain(chain []*piece, group base.GroupID, markIndex uint64) {
	var coveredIndex uint64
	for _, stored := range chain {
		if stored.group != group || stored.afterIndex > coveredIndex {
			s.fail(fmt.Errorf("P5: the chain of %s reaches index %d, and continues with a piece of %s after index %d", group, coveredIndex, stored.group, stored.afterIndex))
		}
		coveredIndex = stored.state.applied.Index
	}
	if len(chain) > 0 && coveredIndex != markIndex {
		s.fail(fmt.Errorf("P6: the chain of %s ends at index %d, expected the mark %d", group, coveredIndex, markIndex))
	}
}

func (s *simulation) publishStatement(publish catalog.Publish) error {
	index, _ := strconv.Atoi(string(publish.Statement.Encoded))
	r, number := &s.repository, int(publish.Statement.Number)
	staged := r.staged[index]
	switch {
	case publish.Series != clusterID || number > len(r.sequence)+1 || number <= len(r.sequence) && r.sequence[number-1] != staged:
		s.fail(fmt.Errorf("P5: statement %d of series %s does not continue a sequence of %d", number, publish.Series, len(r.sequence)))
	case number < len(r.sequence):
		return productionrepository.ErrForked
	case number > len(r.sequence):
		r.sequence, r.oldestNumber = append(r.sequence, staged), staged.change.OldestNumber
		s.log(func() string {
			return fmt.Sprintf("statement %d expires those before %d and abandons %v", number, r.oldestNumber, staged.change.AbandonedUploads)
		})
		r.abandonedIDs = append(r.abandonedIDs, staged.change.AbandonedUploads...)
		if staged.change.Cut != nil {
			s.publishCut(staged.cut)
		}
		for _, event := range staged.change.Events {
			s.publishEvent(event)
		}
		s.checkRestorable()
	}
	return nil
}

func (s *simulation) publishCut(published *cut) {
	r, id := &s.repository, published.manifest.ID
	r.cuts[id] = published
	if slices.ContainsFunc(published.added, func(added *piece) bool { return added.uploadID != id }) {
		s.MergeCount++
	}
	s.checkScrubbedPieces(id)
	s.checkCompleteSnapshot(id, r.startTimes[id])
	s.checkCutChecksum(published)
	if published.manifest.Kind != productionrepository.KindPoint {
		s.CompleteCount++
		r.snapshotIDs = append(r.snapshotIDs, id)
		s.scheduleOperatorCommands(id)
	} else if published.isPoint && s.drawChance(10) {
		s.schedule(s.drawDuration(0, 5*time.Second), func() { s.holdPoint(published) })
	}
}

func (s *simulation) publishEvent(event productionrepository.Event) {
	switch r, id := &s.repository, event.Snapshot.ID; event.Kind {
	case productionrepository.EventSnapshot:
		r.snapshotIDs = append(r.snapshotIDs, id)
	case productionrepository.EventDeletion:
		s.DeletionCount++
		s.checkDeletion(event)
		r.deletedIDs = append(r.deletedIDs, id)
	case productionrepository.EventDamage:
		if r.isIntact(id) {
			s.fail(fmt.Errorf("P9: the scrub fails snapshot %s, which is intact", id))
		}
		s.DamagedCount++
		r.damagedIDs = append(r.damagedIDs, id)
	default:
	}
}

// checkCompleteSnapshot checks a published cut that was asked for at requestTime.
func (s *simulation) checkCompleteSnapshot(id string, requestTime time.Duration) {
	generation, shards := s.repository.readSnapshot(id)
	if len(shards) != s.shardCount || slices.Contains(s.repository.failedIDs, id) {
		s.fail(fmt.Errorf("P3: cut %s is COMPLETE with %d of %d shards; FAILED are %v", id, len(shards), s.shardCount, s.repository.failedIDs))
		return
	}
	s.repository.checkedGeneration = generation
	s.workload.checkSnapshot(requestTime, shards)
}

func (s *simulation) observeAttempt(attempt catalog.Attempt) {
	s.log(func() string {
		return fmt.Sprintf("attempt %s is %s in %s: %s", attempt.ID, attempt.State, attempt.Phase, attempt.Reason)
	})
	if attempt.State != catalog.StateFailed {
		return
	}
	s.FailedAttemptCount++
	s.scheduleLateUpload(attempt.ID)
	s.repository.failedIDs = append(s.repository.failedIDs, attempt.ID)
	if s.repository.cuts[attempt.ID] != nil {
		s.fail(fmt.Errorf("P3: cut %s is published and FAILED", attempt.ID))
	}
}
