//go:build !cgo

package node

const isCgoEnabled = false
