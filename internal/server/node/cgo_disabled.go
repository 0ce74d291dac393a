//go:build !cgo

package node

const isCgoEnabled = false

// configureMalloc does nothing, because Pebble allocates from the Go heap without cgo.
func configureMalloc() {}
