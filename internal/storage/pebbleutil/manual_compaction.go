package pebbleutil

import "github.com/cockroachdb/pebble/v2"

// SuspendAutomaticCompactions lets only manual compactions start until resume is called. Pebble otherwise prefers
// automatic ones, even if they always fail. It has no method for this, and copies its options in Open.
func SuspendAutomaticCompactions(database *pebble.DB) (resume func()) {
	setDisabled := func(isDisabled bool) {
		defer lockDatabase(database).Unlock()
		getOptions(database).DisableAutomaticCompactions = isDisabled
	}
	setDisabled(true)
	return func() { setDisabled(false) }
}
