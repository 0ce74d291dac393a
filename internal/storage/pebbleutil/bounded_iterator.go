package pebbleutil

import "github.com/cockroachdb/pebble/v2"

// BoundedIterator is a Pebble iterator that can stop inside a long sequence of deleted keys. Pebble's
// own limit is a key, not a count. But it calls SkipPoint for each key, deleted or not, and then
// compares the next key with the caller's limit, which SkipPoint can thus lower.
type BoundedIterator struct {
	*pebble.Iterator
	isReverse bool
	// remainingCount is the number of deleted keys that may still be skipped.
	remainingCount int
	limit          []byte
	lastKey        []byte
	state          pebble.IterValidityState
}

// Open positions the iterator at the first key of snapshot in [lower, upper), or at the last one if
// isReverse. A maxTombstoneCount of 0 means no bound, which isReverse requires. The caller closes it.
func (i *BoundedIterator) Open(snapshot *pebble.Snapshot, lower, upper []byte, isReverse bool, maxTombstoneCount int) (err error) {
	i.isReverse, i.remainingCount = isReverse, maxTombstoneCount
	options := pebble.IterOptions{LowerBound: lower, UpperBound: upper}
	if maxTombstoneCount > 0 {
		i.limit, options.SkipPoint = append([]byte{}, upper...), i.countKey
	}
	i.Iterator, err = snapshot.NewIter(&options)
	switch {
	case err != nil:
	case isReverse:
		i.setValid(i.Last())
	default:
		i.state = i.SeekGEWithLimit(lower, i.limit)
	}
	return err
}

func (i *BoundedIterator) setValid(isValid bool) {
	i.state = pebble.IterExhausted
	if isValid {
		i.state = pebble.IterValid
	}
}

func (i *BoundedIterator) countKey(key []byte) (isSkipped bool) {
	i.remainingCount--
	if i.remainingCount < 0 {
		i.lastKey = append(i.lastKey[:0], key...)
		clear(i.limit)
	}
	return false
}

// HasKey reports whether the iterator is at a key.
func (i *BoundedIterator) HasKey() bool { return i.state == pebble.IterValid }

// Advance moves to the next key in the iterator's direction.
func (i *BoundedIterator) Advance() {
	if i.isReverse {
		i.setValid(i.Prev())
		return
	}
	if i.lastKey == nil {
		i.remainingCount++ // The current key was not a deleted one.
	}
	i.state = i.NextWithLimit(i.limit)
}

// GetResumeKey returns the least key that the iterator has not examined if it has stopped at its bound, and otherwise nil.
func (i *BoundedIterator) GetResumeKey() []byte {
	if i.state != pebble.IterAtLimit {
		return nil
	}
	return append(i.lastKey, 0)
}
