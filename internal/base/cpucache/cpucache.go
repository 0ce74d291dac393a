// Package cpucache starts loading memory that will be used soon. A cache miss takes 100 to 350 ns on a
// virtual machine, but about 20 ns if many overlap (journal/apply-cost.md). A prefetch reads and changes
// nothing, so it needs no lock, and accepts nil.
package cpucache

import "unsafe"

// PrefetchObject loads all of *object.
func PrefetchObject[T any](object *T) {
	if object != nil {
		prefetchRange(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))
	}
}

// PrefetchElements loads up to maxCount elements at the start of elements.
func PrefetchElements[T any](elements []T, maxCount int) {
	first := unsafe.SliceData(elements)
	prefetchRange(uintptr(unsafe.Pointer(first)), uintptr(min(len(elements), maxCount))*unsafe.Sizeof(*first))
}

// PrefetchPrefix loads up to maxBytes at the start of *object, which must not be nil.
func PrefetchPrefix[T any](object *T, maxBytes uintptr) {
	prefetchRange(uintptr(unsafe.Pointer(object)), min(maxBytes, unsafe.Sizeof(*object)))
}
