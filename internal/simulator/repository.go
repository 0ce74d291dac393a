package simulator

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/catalog"
)

type piece struct {
	snapshotID string
	shard      base.ShardID
	records    records
	isDeleted  bool
}

// manifest lists indexes into repository.pieces.
type manifest []uint64

type repository struct {
	pieces    []*piece
	published map[string]manifest
	failedIDs []string
	// Until these times, calls fail, or do not return.
	fullUntil, hungUntil time.Duration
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
		if s.repository.pieces[index].isDeleted {
			return result, fmt.Errorf("the piece of shard %d is missing", described.Shard)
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
	} else if !slices.Equal(previous, published) {
		s.fail(fmt.Errorf("P5: snapshot %s was published twice with different pieces", publish.ID))
	}
	s.repository.published[publish.ID] = published
	s.checkCompleteSnapshot(publish.ID, 0)
}

// checkCompleteSnapshot checks a snapshot that is listed, or that a request made at requestTime got.
func (s *simulation) checkCompleteSnapshot(id string, requestTime time.Duration) {
	published := s.repository.published[id]
	if len(published) != s.shardCount || slices.Contains(s.repository.failedIDs, id) {
		s.fail(fmt.Errorf("P3: snapshot %s is COMPLETE with %d of %d pieces; FAILED are %v", id, len(published), s.shardCount, s.repository.failedIDs))
		return
	}
	shards := make([]records, s.shardCount)
	for position, index := range published {
		stored := s.repository.pieces[index]
		if stored.isDeleted || stored.snapshotID != id || int(stored.shard) != position+1 {
			s.fail(fmt.Errorf("P9: snapshot %s has piece %+v for shard %d", id, stored, position+1))
			return
		}
		shards[position] = stored.records
	}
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
	s.repository.failedIDs = append(s.repository.failedIDs, attempt.ID)
	if _, isPublished := s.repository.published[attempt.ID]; isPublished {
		s.fail(fmt.Errorf("P3: snapshot %s is published and FAILED", attempt.ID))
	}
}

func (s *simulation) reclaimSnapshots(ids []string) {
	for _, id := range ids {
		if _, isPublished := s.repository.published[id]; isPublished {
			s.fail(fmt.Errorf("P9: the objects of COMPLETE snapshot %s were reclaimed", id))
		}
	}
	for _, stored := range s.repository.pieces {
		stored.isDeleted = stored.isDeleted || slices.Contains(ids, stored.snapshotID)
	}
}

func (s *simulation) sweepRepository(sweep catalog.Sweep) {
	for _, stored := range s.repository.pieces {
		number, _ := strconv.ParseUint(stored.snapshotID, 10, 64)
		if _, isPublished := s.repository.published[stored.snapshotID]; !isPublished && number < sweep.FirstProtectedNumber {
			stored.isDeleted = true
		}
	}
}

// isReclaimed reports whether no pin and no object of a failed attempt is left.
func (s *simulation) isReclaimed() bool {
	hasGarbage := slices.ContainsFunc(s.repository.pieces, func(stored *piece) bool {
		_, isPublished := s.repository.published[stored.snapshotID]
		return !isPublished && !stored.isDeleted
	})
	return !hasGarbage && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.process != nil && n.process.member.pin != nil })
}
