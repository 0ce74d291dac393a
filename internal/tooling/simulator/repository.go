package simulator

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
)

// piece holds the whole state of its shard, and is readable only while its chain is intact.
type piece struct {
	object catalog.Object
	// parent is the piece that this one is an increment on, or nil.
	parent    *piece
	group     base.GroupID
	state     groupState
	isDeleted bool
	// isScrubbed is set once a scrub has finished with a corrupt piece.
	isCorrupt, isScrubbed bool
	// isLate is set if the piece arrived after its attempt had failed.
	isLate bool
}

func (p *piece) isReadable() bool { return p == nil || !p.isDeleted && p.parent.isReadable() }

// manifest lists indexes into repository.pieces, one for each shard.
type manifest []uint64

type repository struct {
	pieces []*piece
	// published keeps the manifests of deleted snapshots too. deletedIDs are their deletion records.
	published             map[string]manifest
	deletedIDs, failedIDs []string
	// damagedIDs lists the snapshots that a scrub has failed. Their objects stay.
	damagedIDs []string
	// checkedGeneration is that of the snapshot that workload.checkSnapshot is given.
	checkedGeneration base.Generation
	// Until these times, calls fail, or do not return.
	fullUntil, hungUntil time.Duration
	// lastUploadTime is when the last late upload arrives.
	lastUploadTime time.Duration
}

func formatSnapshotID(number uint64) string { return clusterID + "-" + strconv.FormatUint(number, 10) }

func parseSnapshotID(id string) uint64 {
	number, _ := strconv.ParseUint(strings.TrimPrefix(id, clusterID+"-"), 10, 64)
	return number
}

// listSnapshots returns the numbers of the COMPLETE and the damaged snapshots, ascending.
func (r *repository) listSnapshots() (numbers []uint64) {
	for id := range r.published {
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

// listPieces returns the chains of all shards of the snapshot id.
func (r *repository) listPieces(id string) (pieces []*piece) {
	for _, index := range r.published[id] {
		for stored := r.pieces[index]; stored != nil; stored = stored.parent {
			pieces = append(pieces, stored)
		}
	}
	return pieces
}

// isIntact reports whether the snapshot id is listed and has all of its pieces, uncorrupted.
func (r *repository) isIntact(id string) bool {
	return r.published[id] != nil && !slices.Contains(r.deletedIDs, id) &&
		!slices.ContainsFunc(r.listPieces(id), func(stored *piece) bool { return stored.isDeleted || stored.isCorrupt })
}

// readSnapshot returns what the snapshot id held when it was published.
func (r *repository) readSnapshot(id string) (generation base.Generation, shards []records) {
	for _, index := range r.published[id] {
		generation, shards = r.pieces[index].group.Generation(), append(shards, r.pieces[index].state.records)
	}
	return generation, shards
}

func (r *repository) listReferences(number uint64) (objects []catalog.Object, err error) {
	if slices.Contains(r.deletedIDs, formatSnapshotID(number)) {
		return nil, catalog.ErrUnknownReferences
	}
	for _, stored := range r.listPieces(formatSnapshotID(number)) {
		objects = append(objects, stored.object)
	}
	return objects, nil
}

// uploadPiece returns the descriptor of state. It builds on the base that plan names, except when
// it draws a gap in the change log, and uploads nothing for an unchanged shard.
func (s *simulation) uploadPiece(plan catalog.ExportPlan, shard base.ShardID, state groupState) []byte {
	r := &s.repository
	index, length := binary.Uvarint(plan.Reused[shard])
	hasBase := length > 0
	if previous := r.published[plan.BaseID]; !hasBase && previous != nil && r.pieces[previous[0]].group.Generation() == plan.Generation {
		index, hasBase = previous[shard-1], true
	}
	uploaded := &piece{object: catalog.Object{Number: parseSnapshotID(plan.SnapshotID), Name: strconv.Itoa(len(r.pieces))}, group: base.NewGroupID(plan.Generation, shard), state: state}
	if hasBase && s.drawChance(80) {
		uploaded.parent = r.pieces[index]
		switch baseIndex := uploaded.parent.state.applied.Index; {
		case uploaded.parent.group != uploaded.group:
			s.fail(fmt.Errorf("P5: a piece of %s builds on one of %s", uploaded.group, uploaded.parent.group))
		case baseIndex > state.applied.Index:
			s.fail(fmt.Errorf("P2: shard %d is pinned at index %d, before its base at index %d", shard, state.applied.Index, baseIndex))
		case baseIndex == state.applied.Index:
			return binary.AppendUvarint(nil, index)
		case length > 0:
			s.ReusedPieceCount++
		}
	}
	r.pieces = append(r.pieces, uploaded)
	return binary.AppendUvarint(nil, uint64(len(r.pieces)-1))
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

func (s *simulation) stageSnapshot(stage catalog.Stage) (result catalog.StageResult, err error) {
	var staged manifest
	for _, described := range stage.Pieces {
		index, _ := binary.Uvarint(described.Descriptor)
		if !s.repository.pieces[index].isReadable() {
			return result, fmt.Errorf("a piece of shard %d is missing", described.Shard)
		}
		staged = append(staged, index)
	}
	result.Decision, err = json.Marshal(staged)
	return result, err
}

func (s *simulation) publishSnapshot(publish catalog.Publish) {
	var published manifest
	s.fail(json.Unmarshal(publish.Decision, &published))
	if s.repository.published == nil {
		s.repository.published = map[string]manifest{}
	}
	if previous, exists := s.repository.published[publish.ID]; !exists {
		s.CompleteCount++
		s.repository.published[publish.ID] = published
		s.checkScrubbedPieces(publish.ID)
		s.scheduleOperatorCommands(publish.ID)
	} else if !slices.Equal(previous, published) {
		s.fail(fmt.Errorf("P5: snapshot %s was published twice with different pieces", publish.ID))
	}
	s.checkCompleteSnapshot(publish.ID, 0)
}

// checkCompleteSnapshot checks a snapshot that is listed, or that a request made at requestTime got.
func (s *simulation) checkCompleteSnapshot(id string, requestTime time.Duration) {
	published := s.repository.published[id]
	if len(published) != s.shardCount || slices.Contains(s.repository.failedIDs, id) {
		s.fail(fmt.Errorf("P3: snapshot %s is COMPLETE with %d of %d pieces; FAILED are %v", id, len(published), s.shardCount, s.repository.failedIDs))
		return
	}
	generation, shards := s.repository.readSnapshot(id)
	for position, index := range published {
		stored := s.repository.pieces[index]
		if !stored.isReadable() && !slices.Contains(s.repository.deletedIDs, id) || stored.group != base.NewGroupID(generation, base.ShardID(position+1)) {
			s.fail(fmt.Errorf("P9: snapshot %s has the wrong or unreadable piece %v for shard %d", id, stored.object, position+1))
			return
		}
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
	if _, isPublished := s.repository.published[attempt.ID]; isPublished {
		s.fail(fmt.Errorf("P3: snapshot %s is published and FAILED", attempt.ID))
	}
}

// deleteObjects deletes the selected pieces, and checks that no COMPLETE snapshot needed one.
func (s *simulation) deleteObjects(isSelected func(catalog.Object) bool) {
	r := &s.repository
	for _, stored := range r.pieces {
		stored.isDeleted = stored.isDeleted || isSelected(stored.object)
	}
	for _, number := range r.listSnapshots() {
		if slices.ContainsFunc(r.listPieces(formatSnapshotID(number)), func(stored *piece) bool { return stored.isDeleted }) {
			s.fail(fmt.Errorf("P9: a piece of COMPLETE snapshot %d was deleted", number))
		}
	}
}

// sweepRepository takes the steps of a real sweep one by one. Between them, other snapshots and
// sweeps can run, since it continues after its coordinator is deposed.
func (s *simulation) sweepRepository(p *process, sweep catalog.Sweep, onDone func(error)) {
	r := &s.repository
	var remainingNumbers []uint64
	var garbage []catalog.Object
	steps := []func() error{
		func() error {
			for _, deletion := range sweep.Deletions {
				s.DeletionCount++
				s.checkDeletion(deletion)
				r.deletedIDs = append(r.deletedIDs, deletion.ID)
			}
			return nil
		},
		func() error {
			if remainingNumbers = r.listSnapshots(); sweep.BaseID != "" && !slices.Contains(remainingNumbers, parseSnapshotID(sweep.BaseID)) {
				return errors.New("the base is not listed")
			}
			return nil
		},
		func() (err error) {
			objects := make([]catalog.Object, len(r.pieces))
			for index, stored := range r.pieces {
				objects[index] = stored.object
			}
			garbage, err = catalog.FindGarbage(objects, remainingNumbers, sweep.FirstProtectedNumber, r.listReferences)
			return err
		},
		func() error {
			s.deleteObjects(func(object catalog.Object) bool { return slices.Contains(garbage, object) })
			return nil
		},
	}
	var runStep func(err error)
	runStep = func(err error) {
		if err == nil {
			err, steps = steps[0](), steps[1:]
		}
		if err != nil || len(steps) == 0 {
			onDone(err)
		} else {
			s.useRepository(p, runStep)
		}
	}
	s.useRepository(p, runStep)
}

// isReclaimed reports whether no pin is left, and no object that no snapshot refers to.
// checkLateUploads covers the late ones.
func (s *simulation) isReclaimed() bool {
	var live []catalog.Object
	for _, number := range s.repository.listSnapshots() {
		references, _ := s.repository.listReferences(number)
		live = append(live, references...)
	}
	hasGarbage := slices.ContainsFunc(s.repository.pieces, func(stored *piece) bool {
		return !stored.isDeleted && !stored.isLate && !slices.Contains(live, stored.object)
	})
	return !hasGarbage && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil && n.process.member.pin != nil })
}
