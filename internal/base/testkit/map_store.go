package testkit

import (
	"bytes"
	"maps"
	"slices"
)

// MapStore implements storage.Writer in memory.
type MapStore map[string][]byte

// Get returns the value of key.
func (s MapStore) Get(key []byte) ([]byte, bool, error) {
	value, isFound := s[string(key)]
	return value, isFound, nil
}

// Scan visits the keys in [lower, upper) in ascending order. A nil upper means no bound.
func (s MapStore) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	for _, key := range s.listKeys(lower, upper) {
		if !visit([]byte(key), s[key]) {
			break
		}
	}
	return nil
}

// ScanReverse is Scan in descending order.
func (s MapStore) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	for _, key := range slices.Backward(s.listKeys(lower, upper)) {
		if !visit([]byte(key), s[key]) {
			break
		}
	}
	return nil
}

// ScanBounded is Scan, because a map has no tombstones.
func (s MapStore) ScanBounded(lower, upper []byte, _ int, visit func(key, value []byte) bool) ([]byte, error) {
	return nil, s.Scan(lower, upper, visit)
}

func (s MapStore) listKeys(lower, upper []byte) (keys []string) {
	for key := range s {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	return keys
}

// Set stores a copy of value.
func (s MapStore) Set(key, value []byte) { s[string(key)] = bytes.Clone(value) }

// Delete removes key.
func (s MapStore) Delete(key []byte) { delete(s, string(key)) }

// DiscardRange removes the keys in [lower, upper).
func (s MapStore) DiscardRange(lower, upper []byte) {
	maps.DeleteFunc(s, func(key string, _ []byte) bool { return key >= string(lower) && key < string(upper) })
}
