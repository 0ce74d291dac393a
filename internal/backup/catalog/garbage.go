package catalog

import (
	"errors"
	"slices"
)

// ErrUnknownReferences means that a snapshot is too damaged to say which objects it refers to.
var ErrUnknownReferences = errors.New("the snapshot's references are unreadable")

// Object identifies one of a cluster's objects in the repository.
type Object struct {
	// Number is the attempt that wrote the object.
	Number uint64
	Name   string
}

// FindGarbage returns those objects of attempts before firstProtectedNumber that no snapshot in
// remainingNumbers, which is ascending, refers to. It calls listReferences at most once for each.
//
// A snapshot builds only on the one that was published just before it. So once a snapshot has
// dropped a pack, no later one refers to it, and the first remaining snapshot after a pack's attempt
// decides whether the pack is live. A damaged snapshot protects only the objects that it decides.
func FindGarbage(objects []Object, remainingNumbers []uint64, firstProtectedNumber uint64, listReferences func(number uint64) ([]Object, error)) ([]Object, error) {
	candidates := make([][]Object, len(remainingNumbers)+1)
	for _, object := range objects {
		if index, isRemaining := slices.BinarySearch(remainingNumbers, object.Number); !isRemaining && object.Number < firstProtectedNumber {
			candidates[index] = append(candidates[index], object)
		}
	}
	garbage := candidates[len(remainingNumbers)]
	for index, number := range remainingNumbers {
		if len(candidates[index]) == 0 {
			continue
		}
		references, err := listReferences(number)
		if errors.Is(err, ErrUnknownReferences) {
			continue
		} else if err != nil {
			return nil, err
		}
		isLive := make(map[Object]bool, len(references))
		for _, object := range references {
			isLive[object] = true
		}
		garbage = append(garbage, slices.DeleteFunc(candidates[index], func(object Object) bool { return isLive[object] })...)
	}
	return garbage, nil
}
