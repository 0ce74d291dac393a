package catalog

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/lirawell/stillpoint/internal/backup/export"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// A shard whose replicas were rolled back together reuses Raft indexes, so an index does not identify the
// end of a chain. An index and its term do. A cut continues a chain only if the leader's log has that entry.

const (
	// termEndsMarker starts a descriptor with term ends. One without them starts with a shard id, which is not 0.
	termEndsMarker = 0
	// earlierTermCount is the number of terms before an export's start that a member reports. The chain
	// ends in one of them if the export follows a merge of a later term.
	earlierTermCount = 4
)

// EncodeExport returns the barrier.Piece.Descriptor of result. termEnds describes the log of its leader.
func (p *UploadPlan) EncodeExport(result export.Result, termEnds []base.TermEnd) []byte {
	if !p.NeedsTermEnds {
		return repository.EncodeDescriptor(result.Shard)
	}
	start := sort.Search(len(termEnds), func(index int) bool { return termEnds[index].Index >= result.AfterIndex })
	termEnds = termEnds[max(start-earlierTermCount, 0):]
	descriptor := base.AppendUvarints([]byte{termEndsMarker}, uint64(result.SizeDeviation), uint64(len(termEnds)))
	for _, end := range termEnds {
		descriptor = base.AppendUvarints(descriptor, end.Term, end.Index)
	}
	return append(descriptor, repository.EncodeDescriptor(result.Shard)...)
}

// decodeExport adds the shard's own position to termEnds, which is nil for a member of release 0.2.0.
func decodeExport(descriptor []byte) (result export.Result, termEnds []base.TermEnd, err error) {
	if len(descriptor) == 0 || descriptor[0] != termEndsMarker {
		result.Shard, err = repository.DecodeDescriptor(descriptor)
		return result, nil, err
	}
	decoder := base.NewDecoder(descriptor[1:])
	result.SizeDeviation = int64(decoder.ReadUvarint())
	for range decoder.ReadCount() {
		termEnds = append(termEnds, base.TermEnd{Term: decoder.ReadUvarint(), Index: decoder.ReadUvarint()})
	}
	result.Shard, err = repository.DecodeDescriptor(decoder.ReadRest())
	return result, append(termEnds, base.TermEnd{Term: result.Term, Index: result.AppliedIndex}), cmp.Or(decoder.Err(), err)
}

// divergedChainsError lists the indexes of the shards that need new chains, in ascending order.
type divergedChainsError struct{ indexes []int }

func (e *divergedChainsError) Error() string {
	return fmt.Sprintf("%d shards, such as shard %d, need a full copy: their logs do not show the entry at which their last upload ended", len(e.indexes), e.indexes[0]+1)
}

func (e *divergedChainsError) hasIndex(index int) bool {
	_, isFound := slices.BinarySearch(e.indexes, index)
	return isFound
}

// checkChainHistories returns a *divergedChainsError unless each leader's log has the ends of the pieces that
// its export builds on. termEnds describes the log of shard i+1 at index i.
func (s *chainSet) checkChainHistories(extension *chainExtension, termEnds [][]base.TermEnd) error {
	merges := map[base.ShardID]repository.Shard{}
	for _, job := range extension.adopted {
		for _, result := range job.finished.Results {
			merges[result.ID] = result.Shard
		}
	}
	var diverged divergedChainsError
	for index, exported := range extension.exported {
		hasEntry := func(term, entryIndex uint64) bool {
			return termEnds[index] == nil || slices.ContainsFunc(termEnds[index], func(end base.TermEnd) bool { return end.Term == term && end.Index >= entryIndex })
		}
		chainTerm, decidedIndex := s.catalog.Chains[index].Term, s.catalog.DecidedIndexes[index]
		isContinued := !s.catalog.HasChainTerms || chainTerm == 0 || hasEntry(chainTerm, decidedIndex)
		if merge, isMerged := merges[exported.ID]; isMerged {
			isMergeInLog := merge.AppliedIndex == repository.StagedIndex || hasEntry(merge.Term, merge.AppliedIndex)
			isContinued = isMergeInLog && (isContinued || merge.AfterIndex == 0 && merge.AppliedIndex >= decidedIndex)
		}
		// A base replaces all pieces up to its index, whatever their history.
		if exported.AppliedIndex < extension.afterIndexes[index] || exported.AfterIndex != 0 && !isContinued {
			diverged.indexes = append(diverged.indexes, index)
		}
	}
	if len(diverged.indexes) > 0 {
		return &diverged
	}
	return nil
}

// getCutEnd returns the entry at which the newest cut has the shard at index. A field that is unknown is 0.
func (c *Catalog) getCutEnd(index int) base.TermEnd {
	switch {
	case c.DecidedIndexes[index] == 0:
		return c.Chains[index].DroppedEnd
	case c.HasChainTerms:
		return base.TermEnd{Term: c.Chains[index].Term, Index: c.DecidedIndexes[index]}
	default:
		return base.TermEnd{Index: c.DecidedIndexes[index]}
	}
}

// hasLostChainEnd reports whether the log of a shard proves that it has gone back to before the end of its chain. A log that
// no longer describes that entry proves nothing. The arguments have shard i+1 at index i.
func (s *chainSet) hasLostChainEnd(exported []repository.Shard, termEnds [][]base.TermEnd) bool {
	for index, ends := range termEnds {
		cutEnd := s.catalog.getCutEnd(index)
		chainTerm, decidedIndex := cutEnd.Term, cutEnd.Index
		if decidedIndex <= repository.StagedIndex {
			continue
		}
		if exported[index].AppliedIndex < decidedIndex {
			return true
		}
		position := slices.IndexFunc(ends, func(end base.TermEnd) bool { return end.Index >= decidedIndex })
		if position < 0 || chainTerm == 0 {
			continue
		}
		isTermKnown := position > 0 || ends[0].Index == decidedIndex
		if term := ends[position].Term; term < chainTerm || term > chainTerm && isTermKnown {
			return true
		}
	}
	return false
}

// recordChainTerms follows extendChains.
func (s *chainSet) recordChainTerms(extension *chainExtension) {
	c, isCloned := &s.catalog, false
	for index, shard := range extension.exported {
		chain := c.Chains[index]
		if chain.DroppedEnd = (base.TermEnd{}); c.DecidedIndexes[index] != 0 {
			chain.Term = shard.Term
		}
		if chain == c.Chains[index] {
			continue
		}
		if !isCloned {
			c.Chains, isCloned = slices.Clone(c.Chains), true
		}
		c.Chains[index] = chain
	}
	c.HasChainTerms = true
}
