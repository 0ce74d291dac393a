package pebbleutil

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// CreateCheckpoint is pebble.DB.Checkpoint for spans. It returns the error of a failed sync of directory, for which
// Pebble panics. Pebble holds no lock then, and the database is unaffected. The caller deletes directory after an error.
func CreateCheckpoint(database *pebble.DB, directory string, spans []pebble.CheckpointSpan) (err error) {
	defer func() {
		cause := recover()
		if syncErr, isError := cause.(error); isError && errors.As(syncErr, new(syscall.Errno)) {
			err = fmt.Errorf("sync %s: %w", directory, syncErr)
		} else if cause != nil {
			panic(cause)
		}
	}()
	return database.Checkpoint(directory, pebble.WithRestrictToSpans(spans))
}
