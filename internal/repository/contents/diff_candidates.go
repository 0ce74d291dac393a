package contents

import (
	"bytes"
	"context"
	"slices"

	"github.com/lirawell/stillpoint/internal/repository"
)

// candidateKeys lets the work of Diff follow the changes. If two chains start with the same pieces, a
// key can differ only if a later piece or a committed intent has it, or if it expired in between.
type candidateKeys struct {
	before, after *cursor
	// unshared merges the later pieces of both chains.
	unshared *repository.Iterator
	target   []byte
}

// newCandidateKeys returns nil if every key of the two cursors has to be compared.
func newCandidateKeys(ctx context.Context, before, after *cursor) *candidateKeys {
	beforePieces, afterPieces := before.shard.Pieces, after.shard.Pieces
	sharedCount := repository.CountSharedPieces(beforePieces, afterPieces)
	// A pending intent stops the clock of its keys.
	mayClocksDiffer := before.state.Header.ClockMillis != after.state.Header.ClockMillis || len(before.state.Intents)+len(after.state.Intents) > 0
	canExpire := (before.state.Header.HasExpiries || after.state.Header.HasExpiries) && mayClocksDiffer
	if sharedCount == 0 || canExpire || before.snapshot.source != after.snapshot.source {
		return nil
	}
	unshared := slices.Concat(beforePieces[sharedCount:], afterPieces[sharedCount:])
	return &candidateKeys{before: before, after: after, unshared: repository.NewPieceReader(after.snapshot.repository).NewIterator(ctx, unshared)}
}

// skipUnchanged makes both cursors skip to the first key after recordKey that can differ. It returns
// false if the range has no such key, or after an error.
func (c *candidateKeys) skipUnchanged(recordKey []byte) bool {
	var next []byte
	if c.unshared.SeekGE(recordKey) && (!c.before.isStarted() || !bytes.Equal(c.unshared.Key(), recordKey) || c.unshared.Next()) {
		next = c.unshared.Key()
	}
	for _, effects := range [][]pendingEffect{c.before.effects, c.after.effects} {
		if len(effects) > 0 && (next == nil || bytes.Compare(effects[0].recordKey, next) < 0) {
			next = effects[0].recordKey
		}
	}
	if upperBound := c.before.upperBound; next == nil || c.unshared.Err() != nil || upperBound != nil && bytes.Compare(next, upperBound) >= 0 {
		return false
	}
	c.target = append(c.target[:0], next...)
	if bytes.Compare(c.target, recordKey) < 0 {
		// Before the first seek, the effects include those of earlier ranges of the shard.
		c.target = append(c.target[:0], recordKey...)
	}
	c.before.seek(c.target)
	c.after.seek(c.target)
	return true
}

func (c *candidateKeys) getError() error {
	return c.after.snapshot.wrapError(c.after.shard.ID, c.unshared.Err())
}
