package pebbleutil

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// SuspendAutomaticCompactions lets only manual compactions start until resume is called. Pebble otherwise prefers
// automatic ones, even if they always fail. It has no method for this, and copies its options in Open.
func SuspendAutomaticCompactions(database *pebble.DB) (resume func()) {
	fields := reflect.ValueOf(database).Elem()
	options := (*pebble.Options)(fields.FieldByName("opts").UnsafePointer())
	mutex := (*sync.Mutex)(fields.FieldByName("mu").FieldByName("Mutex").Addr().UnsafePointer())
	setDisabled := func(isDisabled bool) {
		mutex.Lock()
		defer mutex.Unlock()
		options.DisableAutomaticCompactions = isDisabled
	}
	setDisabled(true)
	return func() { setDisabled(false) }
}
