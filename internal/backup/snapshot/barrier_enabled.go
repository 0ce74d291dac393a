//go:build !nobarrier

package snapshot

// isBarrierEnabled is false only under the build tag nobarrier.
const isBarrierEnabled = true
