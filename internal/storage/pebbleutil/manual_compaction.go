package pebbleutil

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// getOptions returns the copy of the options that database uses.
func getOptions(database *pebble.DB) *pebble.Options {
	return (*pebble.Options)(reflect.ValueOf(database).Elem().FieldByName("opts").UnsafePointer())
}

// SuspendAutomaticCompactions lets only manual compactions start until resume is called. Pebble otherwise prefers
// automatic ones, even if they always fail. It has no method for this, and copies its options in Open.
func SuspendAutomaticCompactions(database *pebble.DB) (resume func()) {
	fields, options := reflect.ValueOf(database).Elem(), getOptions(database)
	mutex := (*sync.Mutex)(fields.FieldByName("mu").FieldByName("Mutex").Addr().UnsafePointer())
	setDisabled := func(isDisabled bool) {
		mutex.Lock()
		defer mutex.Unlock()
		options.DisableAutomaticCompactions = isDisabled
	}
	setDisabled(true)
	return func() { setDisabled(false) }
}
