//go:build nobarrier

package snapshot

// isBarrierEnabled is false in this test build: members hold no writes and pin their shards at
// uncoordinated times, so snapshots are inconsistent. It exists to show that the checkers can fail.
const isBarrierEnabled = false
