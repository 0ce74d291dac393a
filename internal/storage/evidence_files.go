package storage

import (
	"bytes"
	"slices"
)

// The evidence of transactions is most of what a busy shard writes. Its keys ascend, and it is discarded oldest first,
// so merging it gains nothing. A flush gives it sstables of its own, which overlap no other. Pebble adds them to its lowest
// level, and deletes them unread once a range tombstone covers them.
const (
	// The record key of evidence is the first slot of its shard(2) | kindEvidence | sequence. Lower kinds use that slot too.
	kindEvidence = 0x0f
	// minEvidenceFileBytes is the size of a memtable's evidence that pays for its file, which every checkpoint and FileSet lists.
	minEvidenceFileBytes = 1 << 20
	// Only scans read evidence, and larger blocks compress faster and better.
	evidenceBlockBytes = 60 << 10
)

func isEvidenceKey(recordKey []byte) bool {
	return len(recordKey) > kindOffset && recordKey[kindOffset] == kindEvidence
}

// findLastKind returns the kind of the Pebble key last, if first and last are record keys of one slot of one keyspace.
func findLastKind(first, last []byte) (kind byte, isOneSlot bool) {
	const offset = prefixBytes + kindOffset
	if min(len(first), len(last)) <= offset || last[keyspaceBytes] != sectionRecords || !bytes.Equal(first[:offset], last[:offset]) {
		return 0, false
	}
	return last[offset], true
}

// isShardLevelRange reports whether no value and no id can be between the Pebble keys first and last.
func isShardLevelRange(first, last []byte) bool {
	kind, isOneSlot := findLastKind(first, last)
	return isOneSlot && kind <= kindEvidence
}

// isEvidenceRange reports whether only evidence can be between the Pebble keys first and last.
func isEvidenceRange(first, last []byte) bool {
	return isShardLevelRange(first, last) && isEvidenceKey(first[prefixBytes:])
}

// findOutputEnd returns the key before which a compaction ends the file that starts at startKey. One file that
// spanned the evidence would overlap all later evidence.
func (d *database) findOutputEnd(startKey []byte) []byte {
	space, sizes := d.number.decodeKeyspace(startKey), d.engine.sizes.Load()
	if !isShardLevelRange(startKey, startKey) || sizes == nil || !sizes.byKeyspace[space].hasEvidenceFile {
		return d.engine.findFileBoundary(space).encodeKey(sectionRecords, nil)
	}
	const offset = prefixBytes + kindOffset
	return append(slices.Clone(startKey[:offset]), max(startKey[offset]+1, kindEvidence))
}
