package pebbleutil

import (
	"reflect"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// getField returns the settable field at path, even if it is not exported. It follows pointers and interfaces.
func getField(value reflect.Value, path ...string) reflect.Value {
	for _, name := range path {
		for value.Kind() != reflect.Struct {
			value = value.Elem()
		}
		value = value.FieldByName(name)
	}
	return reflect.NewAt(value.Type(), value.Addr().UnsafePointer()).Elem()
}

// getFieldAs returns a field that has the type of its last argument. Pebble does not export the name of that type.
func getFieldAs[Field any](value reflect.Value, name string, _ Field) *Field {
	return getField(value, name).Addr().Interface().(*Field)
}

// getOptions returns the copy of the options that database uses.
func getOptions(database *pebble.DB) *pebble.Options {
	return getField(reflect.ValueOf(database), "opts").Interface().(*pebble.Options)
}

// lockDatabase returns Pebble's mutex, locked.
func lockDatabase(database *pebble.DB) *sync.Mutex {
	mutex := getField(reflect.ValueOf(database), "mu", "Mutex").Addr().Interface().(*sync.Mutex)
	mutex.Lock()
	return mutex
}
