package contents

import (
	"bytes"
	"slices"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// keyFilter is the key selection of ScanOptions.
type keyFilter struct {
	// bounds has a prefix of every selected key, so that a cursor can skip the blocks between them.
	bounds prefixSet
	// prefixes is nil if only patterns select keys.
	prefixes prefixSet
	patterns [][]byte
}

func (o ScanOptions) newKeyFilter() keyFilter {
	filter, bounds := keyFilter{patterns: o.Patterns}, slices.Clone(o.Prefixes)
	for _, pattern := range o.Patterns {
		bounds = append(bounds, kv.FindLiteralPrefix(pattern))
	}
	filter.bounds = newPrefixSet(bounds)
	if len(o.Prefixes) > 0 || len(o.Patterns) == 0 {
		filter.prefixes = newPrefixSet(o.Prefixes)
	}
	return filter
}

func (f keyFilter) selectsKey(key []byte) bool {
	if f.prefixes != nil {
		if _, isMatch := f.prefixes.findPrefix(key); isMatch {
			return true
		}
	}
	return slices.ContainsFunc(f.patterns, func(pattern []byte) bool { return kv.MatchesPattern(pattern, key) })
}

// prefixSet is sorted and not empty, and none of its elements starts with another.
type prefixSet [][]byte

// newPrefixSet returns a set that matches every key if prefixes is empty.
func newPrefixSet(prefixes [][]byte) (set prefixSet) {
	if len(prefixes) == 0 {
		return prefixSet{nil}
	}
	for _, prefix := range slices.SortedFunc(slices.Values(prefixes), bytes.Compare) {
		if len(set) == 0 || !bytes.HasPrefix(prefix, set[len(set)-1]) {
			set = append(set, prefix)
		}
	}
	return set
}

// findPrefix returns the index of the prefix of key, or else of the first prefix after key.
func (p prefixSet) findPrefix(key []byte) (index int, isMatch bool) {
	if bytes.HasPrefix(key, p[0]) {
		return 0, true
	}
	return slices.BinarySearchFunc(p, key, func(prefix, key []byte) int { return bytes.Compare(prefix, key[:min(len(key), len(prefix))]) })
}

func (p prefixSet) getReadPattern() readPattern { return len(p[0]) == 0 }
