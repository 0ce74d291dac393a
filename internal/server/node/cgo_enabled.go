//go:build cgo

package node

const isCgoEnabled = true
