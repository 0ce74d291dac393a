package testkit

import (
	"bytes"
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
