package catalog

import "errors"

// DamageHandler is the I/O with which FailDependentSnapshots handles one damaged object.
type DamageHandler interface {
	// ListComplete lists the repository anew, and returns the COMPLETE snapshots in ascending order.
	ListComplete() (numbers []uint64, err error)
	// RefersToObject returns ErrUnknownReferences for a snapshot that is deleted or unreadable.
	RefersToObject(number uint64) (bool, error)
	// FailSnapshot makes Manager.MarkDamaged durable, and then takes the snapshot off the list. It
	// does nothing if the snapshot has left the list.
	FailSnapshot(number uint64) error
	// WaitForPublication returns once the stored header has no Decision.
	WaitForPublication() error
}

// FailDependentSnapshots fails every snapshot that needs a damaged object of attempt objectNumber.
// Until the newest of them is failed, another can build on it, so the repository is listed again
// for as long as that finds a snapshot that needs the object or has just been deleted.
func FailDependentSnapshots(objectNumber uint64, handler DamageHandler) error {
	isHandled := map[uint64]bool{}
	for {
		handledCount := len(isHandled)
		numbers, err := handler.ListComplete()
		if err != nil {
			return err
		}
		for _, number := range numbers {
			if number < objectNumber || isHandled[number] {
				continue
			}
			isDependent, err := handler.RefersToObject(number)
			if err == nil && !isDependent {
				break // No later snapshot refers to it either; see FindGarbage.
			}
			if err == nil {
				err = handler.FailSnapshot(number)
			}
			if err != nil && !errors.Is(err, ErrUnknownReferences) {
				return err
			}
			isHandled[number] = true
		}
		if len(isHandled) == handledCount {
			return nil
		}
		if err := handler.WaitForPublication(); err != nil {
			return err
		}
	}
}
