package syncutil

import "sync/atomic"

// ReferenceCount counts the users of a resource.
type ReferenceCount struct{ count atomic.Int64 }

// Acquire adds the first user, or another one while the caller holds a reference.
func (r *ReferenceCount) Acquire() { r.count.Add(1) }

// TryAcquire adds a user unless the count is zero.
func (r *ReferenceCount) TryAcquire() bool {
	for {
		count := r.count.Load()
		if count == 0 {
			return false
		}
		if r.count.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

// Release reports whether the caller was the last user.
func (r *ReferenceCount) Release() bool { return r.count.Add(-1) == 0 }
