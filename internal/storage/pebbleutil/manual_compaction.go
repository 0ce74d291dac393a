package pebbleutil

import "github.com/cockroachdb/pebble/v2"

// SetAutomaticCompactions lets only manual compactions start, unless isEnabled. Pebble otherwise prefers
// automatic ones, even if they always fail. It has no method for this, and copies its options in Open.
func SetAutomaticCompactions(database *pebble.DB, isEnabled bool) {
	defer lockDatabase(database).Unlock()
	getOptions(database).DisableAutomaticCompactions = !isEnabled
}
