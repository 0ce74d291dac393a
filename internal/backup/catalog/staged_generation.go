package catalog

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// The first cut after a restore must not wait for a full copy. So the chains of the new generation start at
// repository.StagedIndex, either from the restored cut as their parent, or from bases that were uploaded during staging.

const (
	// After maxStagedUploadFailures of one node in a row, a restore no longer waits for its uploads.
	maxStagedUploadFailures = 2
	maxUnusedParentCount    = 16
)

// StagedGeneration describes the shards that a restore is staging.
type StagedGeneration struct {
	Generation base.Generation `json:"generation"`
	// Parent is the restored cut, if the series still has it and the restore holds it.
	Parent *repository.Manifest `json:"parent,omitempty"`
	// IsParentVerified is that of Header.
	IsParentVerified bool `json:"is_parent_verified,omitempty"`
	// IsEncrypted forbids uploads while the cluster has no recipients.
	IsEncrypted bool `json:"is_encrypted,omitempty"`
	// IsUnpaced is set if the cluster has no keys, and so no clients whose latency matters.
	IsUnpaced bool `json:"is_unpaced,omitempty"`
}

// stagedUploads has the merges that upload the bases of Header.Staged.
type stagedUploads struct {
	jobs          []*mergeJob
	failureCounts map[base.NodeID]int
	// isCovered has the shards of jobs.
	isCovered map[base.ShardID]bool
}

func newStagedUploads() stagedUploads {
	return stagedUploads{failureCounts: map[base.NodeID]int{}, isCovered: map[base.ShardID]bool{}}
}

func (s *stagedUploads) addJob(job *mergeJob) {
	s.jobs, job.isStaged = append(s.jobs, job), true
	s.setCovered(job.Ranges, true)
}

func (s *stagedUploads) setCovered(ranges []export.Range, isCovered bool) {
	for _, planned := range ranges {
		s.isCovered[planned.Shard] = isCovered
	}
}

// SetStagedGeneration announces a restore, or with the zero value, its failure. It is idempotent.
func (m *Manager) SetStagedGeneration(now Clock, staged StagedGeneration) []Action {
	m.now = now
	m.attempts.refreshCluster() // It takes over the generation of the previous restore.
	if !m.chains.canInheritFrom(staged.Parent) {
		staged.Parent = nil
	}
	if staged.Generation != m.catalog.Staged.Generation {
		m.chains.discardStagedGeneration()
		m.catalog.Staged = staged
	}
	return m.advance()
}

// OnRestored makes a recovery point due at once.
func (m *Manager) OnRestored(now Clock) []Action {
	m.now = now
	m.attempts.refreshCluster()
	m.attempts.points.pointAttemptCount = 0
	return m.advance()
}

// UploadStagedShards starts an upload of those of shards that have none, unless node is busy with one. node must have
// staged them. isDone is false while the restore should wait, and call it again.
func (m *Manager) UploadStagedShards(now Clock, generation base.Generation, node base.NodeID, shards []base.ShardID) (_ []Action, isDone bool) {
	staged, uploads := &m.catalog.Staged, &m.chains.staged
	if slices.ContainsFunc(uploads.jobs, func(job *mergeJob) bool { return job.Node == node && job.finished == nil }) {
		return nil, m.isSuspended()
	}
	needsBases := staged.Generation == generation && staged.Parent == nil
	isRepositoryUsable := !m.isSuspended() && m.statementError == nil && m.catalog.Head.Number > 0
	isPermitted := (!staged.IsEncrypted || len(m.catalog.Settings.Recipients) > 0) && uploads.failureCounts[node] < maxStagedUploadFailures
	job := &mergeJob{Merge: Merge{Node: node, Generation: generation, IsUrgent: true}}
	for _, shard := range shards {
		if !uploads.isCovered[shard] {
			job.Ranges = append(job.Ranges, export.Range{Shard: shard})
		}
	}
	if canUpload := needsBases && isRepositoryUsable && isPermitted; !canUpload || len(job.Ranges) == 0 {
		return nil, true
	}
	m.now, job.UploadPlan = now, m.openUpload()
	job.requiredVersion, job.IsUnpaced = m.version, staged.IsUnpaced
	uploads.addJob(job)
	return m.advance(), false
}

// endStagedUpload records the results of job, which are nil if it has failed.
func (s *chainSet) endStagedUpload(job *mergeJob, results []export.Result) {
	s.closeUpload(job.ID)
	s.staged.setCovered(job.Ranges[len(results):], false)
	if results == nil {
		s.staged.failureCounts[job.Node]++
		s.staged.jobs = slices.DeleteFunc(s.staged.jobs, func(other *mergeJob) bool { return other == job })
		s.abandonUpload(job.ID)
		return
	}
	// The engine stores a staged shard at index 0.
	for index := range results {
		results[index].AppliedIndex, results[index].Pieces[0].AppliedIndex = repository.StagedIndex, repository.StagedIndex
	}
	job.finished = &FinishedMerge{ID: job.ID, IsUrgent: true, Ranges: job.Ranges[:len(results)], Results: results, IsStaged: true}
	s.staged.failureCounts[job.Node], s.isMergeListOutdated = 0, true
}

func (s *chainSet) discardStagedGeneration() {
	for _, job := range s.staged.jobs {
		s.closeUpload(job.ID)
		s.abandonUpload(job.ID)
		s.isMergeListOutdated = true
	}
	s.addUnusedParent(s.catalog.Staged.Parent)
	s.catalog.Staged, s.staged = StagedGeneration{}, newStagedUploads()
	s.markChanged()
}

func (s *chainSet) canInheritFrom(parent *repository.Manifest) bool {
	if parent == nil || !parent.CanBeParent() {
		return false
	}
	series, _, _ := repository.ParseID(parent.ID)
	snapshot, _ := s.catalog.FindSnapshot(parent.ID)
	hasSameLayout := parent.HasSameLayout(repository.Manifest{ShardCount: s.cluster.ShardCount, Recipients: s.catalog.Settings.Recipients})
	return series == s.catalog.Series && !snapshot.IsDamaged && hasSameLayout
}

// adoptStagedGeneration starts the empty chains of a new generation from what its restore has prepared.
func (s *chainSet) adoptStagedGeneration(replacedChains []Chain) {
	c := &s.catalog
	switch {
	case c.Staged.Generation > c.Generation:
		return
	case c.Staged.Generation < c.Generation:
	case s.canInheritFrom(c.Staged.Parent):
		c.Parent, c.IsParentVerified, c.Staged.Parent = c.Staged.Parent, c.Staged.IsParentVerified, nil
		copy(c.Chains, replacedChains)
		for index, replaced := range c.Chains {
			c.Chains[index] = Chain{
				InheritsBase: true, MergeIndex: repository.StagedIndex, MergeTime: s.now.Wall.Unix(), BaseTime: s.now.Wall.Unix(),
				Bytes: replaced.Bytes, LiveBytes: replaced.LiveBytes, RecordBytes: replaced.RecordBytes,
			}
			c.DecidedIndexes[index] = repository.StagedIndex
		}
	default:
		s.staged.jobs = slices.DeleteFunc(s.staged.jobs, s.adoptStagedUpload)
	}
	s.discardStagedGeneration()
}

// adoptStagedUpload makes job a merge that the next cut adopts, and reports whether that is possible.
func (s *chainSet) adoptStagedUpload(job *mergeJob) bool {
	if job.finished == nil || job.finished.Results[0].Pieces[0].Pack.KeyID != repository.ComputeKeyID(s.catalog.Settings.Recipients) {
		return false
	}
	adopted := *job.finished
	adopted.IsStaged = false
	s.addFinishedMerge(&adopted)
	return true
}

// dropDamagedParents keeps later cuts from naming a parent that the scrub has found damaged before any cut named it.
func (m *Manager) dropDamagedParents(isDamaged func(repository.Manifest) bool) {
	c := &m.catalog
	if c.Staged.Parent != nil && isDamaged(*c.Staged.Parent) {
		m.chains.addUnusedParent(c.Staged.Parent)
		c.Staged.Parent = nil
	}
	if c.Parent != nil && isDamaged(*c.Parent) && !c.IsParentNamed {
		m.attempts.resetChains("the restored cut is damaged", func(index int) bool { return c.Chains[index].InheritsBase })
	}
}

// releaseParent forgets Header.Parent once no chain inherits from it.
func (s *chainSet) releaseParent() {
	c := &s.catalog
	if c.Parent == nil || slices.ContainsFunc(c.Chains, func(chain Chain) bool { return chain.InheritsBase }) {
		return
	}
	if !c.IsParentNamed {
		s.addUnusedParent(c.Parent)
	}
	c.Parent, c.IsParentNamed, c.IsParentVerified = nil, false, false
}

func (s *chainSet) addUnusedParent(parent *repository.Manifest) {
	if parent != nil {
		s.catalog.UnusedParents = appendBounded(slices.Clip(s.catalog.UnusedParents), maxUnusedParentCount, *parent)
	}
}

// selectParent returns Header.Parent if a cut that adds shards to the chains still needs it.
func (c *Catalog) selectParent(shards []repository.Shard) *repository.Manifest {
	for index, shard := range shards {
		if c.Chains[index].InheritsBase && shard.AfterIndex != 0 && !hasBase(shard) {
			return c.Parent
		}
	}
	return nil
}

func hasBase(shard repository.Shard) bool {
	return slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return piece.AfterIndex == 0 })
}
