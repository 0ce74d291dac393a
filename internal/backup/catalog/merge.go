package catalog

import (
	"cmp"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
)

const (
	// At most one in mergingNodeDivisor nodes runs a merge that is not urgent.
	mergingNodeDivisor = 4
	// After maxCatchUpFailures, attempts no longer wait for a shard's urgent merge.
	maxCatchUpFailures   = 3
	catchUpRetryInterval = 500 * time.Millisecond
	mergeRetryInterval   = 10 * time.Second
)

// chainSet extends the chains, and runs the merges that shorten them. A successor abandons the unfinished merges.
type chainSet struct {
	*termState
	merges []*mergeJob
	staged stagedUploads
	// isMergeListOutdated is set until Catalog.Merges has the finished ones of merges.
	isMergeListOutdated bool
	// shards holds the state of shard i+1 at index i.
	shards []shardState
	// deferredCount is the number of shards with deferredBytes.
	deferredCount int
	// planTime is when the shards are next checked for due merges.
	planTime time.Duration

	catchUpStartTime time.Duration
	catchUp          barrier.Progress
	// finishedCatchUp is the part of catchUp whose merges have ended.
	finishedCatchUp barrier.Progress
}

type shardState struct {
	// unmerged sums the pieces that attempts have added since the last merge.
	unmerged pieceTotals
	// isMerging lasts until the merge is adopted or abandoned.
	isMerging bool
	// uploadedIndex is where that merge ends, once it is uploaded.
	uploadedIndex uint64
	// deferredBytes is positive while attempts wait for a merge of this shard.
	deferredBytes int64
	failureCount  int
	retryTime     time.Duration
}

type mergeJob struct {
	Merge
	// merged[i] is the unmerged total of Ranges[i] when the job was planned.
	merged []pieceTotals
	// requiredVersion must be durable before the upload starts, so that a successor can reclaim it.
	requiredVersion uint64
	isStarted       bool
	processedBytes  int64
	// isStaged is set while the job belongs to stagedUploads.
	isStaged bool
	// finished is set when the job has ended.
	finished *FinishedMerge
}

// FinishedMerge is a merge whose pieces are uploaded. It is read-only.
type FinishedMerge struct {
	ID       string `json:"id"`
	IsUrgent bool   `json:"is_urgent,omitempty"`
	// Results has one element for each of Ranges.
	Ranges  []export.Range  `json:"ranges"`
	Results []export.Result `json:"results"`
	// IsStaged is set while the shards are those of Header.Staged.
	IsStaged bool `json:"is_staged,omitempty"`
}

// CatchUp is the progress of the uploads that were too large for an attempt: the first copy of the
// data, or the changes of an outage or a bulk load. Its total and its time are estimates.
type CatchUp struct {
	ShardCount       int     `json:"shard_count"`
	ProcessedBytes   int64   `json:"processed_bytes"`
	TotalBytes       int64   `json:"total_bytes"`
	RemainingSeconds float64 `json:"remaining_seconds"`
}

// GetCatchUp returns nil unless attempts are waiting for uploads.
func (m *Manager) GetCatchUp(now Clock) *CatchUp {
	if m.chains.deferredCount == 0 {
		return nil
	}
	// Nodes estimate compressed sizes and report uncompressed bytes, so the finished merges correct the total.
	progress := m.chains.catchUp
	if finished := m.chains.finishedCatchUp; finished.TotalBytes > 0 && finished.ProcessedBytes > 0 {
		progress.TotalBytes = int64(float64(progress.TotalBytes) * float64(finished.ProcessedBytes) / float64(finished.TotalBytes))
	}
	return &CatchUp{m.chains.deferredCount, progress.ProcessedBytes, max(progress.TotalBytes, progress.ProcessedBytes),
		estimateRemainingSeconds(progress, now.Monotonic-m.chains.catchUpStartTime)}
}

func estimateRemainingSeconds(progress barrier.Progress, elapsed time.Duration) float64 {
	if progress.ProcessedBytes == 0 {
		return 0
	}
	return elapsed.Seconds() * float64(max(progress.TotalBytes-progress.ProcessedBytes, 0)) / float64(progress.ProcessedBytes)
}

// deferShards makes attempts wait for merges of the shards that members deferred. A shard whose
// merge is already uploaded cannot have another before a cut, so the next attempt exports it.
func (s *chainSet) deferShards(pieces []barrier.Piece) {
	s.catchUp, s.finishedCatchUp = barrier.Progress{}, barrier.Progress{}
	s.catchUpStartTime, s.planTime = s.now.Monotonic, 0
	for _, piece := range pieces {
		if shard := &s.shards[piece.Shard-1]; piece.DeferredBytes > 0 && shard.uploadedIndex == 0 {
			shard.deferredBytes, shard.failureCount, shard.retryTime = piece.DeferredBytes, 0, 0
			s.catchUp.TotalBytes += piece.DeferredBytes
			s.deferredCount++
		}
	}
}

func (s *chainSet) endDeferral(shard *shardState) {
	if shard.deferredBytes > 0 {
		shard.deferredBytes = 0
		s.deferredCount--
	}
}

func (s *chainSet) advanceMerges() {
	if s.now.Monotonic >= s.planTime {
		s.planTime = barrier.Never
		s.planMerges()
		if s.deferredCount > 0 {
			s.planTime = s.now.Monotonic + catchUpRetryInterval
		}
	}
	for _, job := range slices.Concat(s.merges, s.staged.jobs) {
		if !job.isStarted && s.storedVersion >= job.requiredVersion {
			job.isStarted = true
			s.actions = append(s.actions, job.Merge)
		}
	}
}

// planMerges gives each node at most one job, with the shards that it leads. A node that has one
// shard due also takes those that are half due, so that they share a pack.
func (s *chainSet) planMerges() {
	isUrgent := s.deferredCount > 0
	isBusy := map[base.NodeID]bool{}
	for _, job := range s.merges {
		if job.finished == nil && (job.IsUrgent || !isUrgent) {
			isBusy[job.Node] = true
		}
	}
	jobs, urgencies := map[base.NodeID]*mergeJob{}, map[base.NodeID]float64{}
	var nodes []base.NodeID
	for index := range s.shards {
		shard := &s.shards[index]
		planned, urgency := s.planMerge(index)
		if isUrgent {
			planned.MaxBaseBytes, urgency = 0, float64(min(shard.deferredBytes, 1))
		}
		if urgency < 0.5 || shard.isMerging || s.now.Monotonic < shard.retryTime {
			continue
		}
		node := s.cluster.selectReplica(index, shard.failureCount)
		if jobs[node] == nil {
			jobs[node], nodes = &mergeJob{Merge: Merge{Node: node, Generation: s.cluster.Generation, IsUrgent: isUrgent}}, append(nodes, node)
		}
		job := jobs[node]
		job.Ranges, job.merged, urgencies[node] = append(job.Ranges, planned), append(job.merged, shard.unmerged), max(urgencies[node], urgency)
	}
	slices.SortStableFunc(nodes, func(a, b base.NodeID) int { return cmp.Compare(urgencies[b], urgencies[a]) })
	for _, node := range nodes {
		isBelowLimit := isUrgent || len(isBusy)*mergingNodeDivisor < len(s.cluster.Candidates)
		if urgencies[node] >= 1 && !isBusy[node] && isBelowLimit {
			job := jobs[node]
			for _, planned := range job.Ranges {
				s.shards[planned.Shard-1].isMerging = true
			}
			job.UploadPlan = s.openUpload()
			job.requiredVersion, isBusy[node], s.merges = s.version, true, append(s.merges, job)
		}
	}
}

func (s *chainSet) findRunningMerge(id string) *mergeJob {
	for _, job := range slices.Concat(s.merges, s.staged.jobs) {
		if job.ID == id && job.finished == nil {
			return job
		}
	}
	return nil
}

// OnMergeProgress takes the bytes that the merge id has processed, and reports whether it is still needed.
func (m *Manager) OnMergeProgress(id string, processedBytes int64) bool {
	job := m.chains.findRunningMerge(id)
	if job != nil && job.IsUrgent && !job.isStaged {
		m.chains.catchUp.ProcessedBytes += processedBytes - job.processedBytes
		job.processedBytes = processedBytes
	}
	return job != nil
}

// OnMerged answers Merge. Unless err is set, results has one element for each of the first ranges,
// and the other ranges are planned again.
func (m *Manager) OnMerged(now Clock, id string, results []export.Result, err error) []Action {
	job := m.chains.findRunningMerge(id)
	if job == nil {
		return nil
	}
	m.now = now
	if err != nil || !job.isAnsweredBy(results) {
		results = nil
	}
	if job.isStaged {
		m.chains.endStagedUpload(job, results)
		return m.advance()
	}
	m.chains.planTime = 0
	if results != nil {
		for _, planned := range job.Ranges[len(results):] {
			m.chains.shards[planned.Shard-1].isMerging = false
		}
		m.closeUpload(job.ID)
		m.chains.finishMerge(job, &FinishedMerge{ID: job.ID, IsUrgent: job.IsUrgent, Ranges: job.Ranges[:len(results)], Results: results})
		return m.advance()
	}
	m.OnMergeProgress(id, 0)
	m.chains.abandonMerge(job)
	for _, planned := range job.Ranges {
		shard := &m.chains.shards[planned.Shard-1]
		shard.failureCount++
		shard.retryTime = now.Monotonic + min(mergeRetryInterval*time.Duration(shard.failureCount), m.config.MergeInterval)
		if shard.failureCount >= maxCatchUpFailures {
			m.chains.endDeferral(shard)
		} else if shard.deferredBytes > 0 {
			shard.retryTime = now.Monotonic + catchUpRetryInterval
		}
	}
	return m.advance()
}

func (s *chainSet) finishMerge(job *mergeJob, finished *FinishedMerge) {
	job.Ranges, job.finished, s.isMergeListOutdated = finished.Ranges, finished, true
	s.finishedCatchUp.ProcessedBytes += job.processedBytes
	for _, result := range finished.Results {
		shard := &s.shards[result.ID-1]
		s.finishedCatchUp.TotalBytes += shard.deferredBytes
		shard.isMerging, shard.failureCount, shard.uploadedIndex = true, 0, result.AppliedIndex
		s.endDeferral(shard)
	}
}

// recoverMerges takes over the merges that finished under an earlier coordinator.
func (s *chainSet) recoverMerges() {
	c := &s.catalog
	s.shards = make([]shardState, len(c.Chains))
	for index, chain := range c.Chains {
		if c.DecidedIndexes[index] > chain.MergeIndex {
			s.shards[index].unmerged = pieceTotals{pieceCount: 1, isLowerBound: true}
		}
	}
	for _, finished := range s.catalog.Merges {
		s.addFinishedMerge(finished)
	}
}

func (s *chainSet) addFinishedMerge(finished *FinishedMerge) {
	job := &mergeJob{Merge: Merge{UploadPlan: UploadPlan{ID: finished.ID}, IsUrgent: finished.IsUrgent}, merged: make([]pieceTotals, len(finished.Ranges)), isStarted: true}
	if finished.IsStaged {
		job.Ranges, job.finished = finished.Ranges, finished
		s.staged.addJob(job)
		return
	}
	s.merges = append(s.merges, job)
	s.finishMerge(job, finished)
}

// updateMergeList precedes each Store, so that a merge is atomically open, finished, adopted or abandoned.
func (s *chainSet) updateMergeList() {
	if !s.isMergeListOutdated {
		return
	}
	s.catalog.Merges, s.isMergeListOutdated = nil, false
	for _, job := range slices.Concat(s.merges, s.staged.jobs) {
		if job.finished != nil {
			s.catalog.Merges = append(s.catalog.Merges, job.finished)
		}
	}
}

func (j *mergeJob) isAnsweredBy(results []export.Result) bool {
	return len(results) > 0 && len(results) <= len(j.Ranges) && slices.EqualFunc(results, j.Ranges[:len(results)], func(result export.Result, planned export.Range) bool {
		isBase := result.AfterIndex == 0 && len(result.Pieces) > 0
		isIncrement := result.AfterIndex != 0 && result.AfterIndex == planned.AfterIndex
		reachesPlannedEnd := result.ID == planned.Shard && result.AppliedIndex >= planned.MinIndex
		return reachesPlannedEnd && (isBase || isIncrement)
	})
}

// areMergesFinished reports whether there are merges, all of which wait for a cut to adopt them.
func (s *chainSet) areMergesFinished() bool {
	return len(s.merges) > 0 && !slices.ContainsFunc(s.merges, func(job *mergeJob) bool { return job.finished == nil })
}

func (s *chainSet) listFinishedMerges() []*mergeJob {
	return slices.DeleteFunc(slices.Clone(s.merges), func(job *mergeJob) bool { return job.finished == nil })
}

func (s *chainSet) abandonMerge(job *mergeJob) {
	if slices.Contains(s.merges, job) {
		s.closeMerge(job)
		s.closeUpload(job.ID) // It is open if it is still running.
		s.abandonUpload(job.ID)
	}
}

// abandonMergesOf abandons each merge that includes one of shards.
func (s *chainSet) abandonMergesOf(shards map[base.ShardID]bool) {
	for _, job := range slices.Clone(s.merges) {
		if slices.ContainsFunc(job.Ranges, func(planned export.Range) bool { return shards[planned.Shard] }) {
			s.abandonMerge(job)
		}
	}
}

func (s *chainSet) closeMerge(job *mergeJob) {
	for _, planned := range job.Ranges {
		shard := &s.shards[planned.Shard-1]
		shard.isMerging, shard.uploadedIndex = false, 0
	}
	s.merges = slices.DeleteFunc(s.merges, func(other *mergeJob) bool { return other == job })
	s.isMergeListOutdated = true
}
