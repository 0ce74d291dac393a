package raftlog

import "errors"

// RemoveSpares deletes the files that wait to be recycled, except one, with which the log can continue on a full
// disk. It may run concurrently with all other methods.
func (l *Log) RemoveSpares() error {
	d := l.directory
	d.mutex.Lock()
	keptCount := min(len(d.spareNumbers), 1)
	numbers := d.spareNumbers[keptCount:]
	d.spareNumbers = d.spareNumbers[:keptCount:keptCount]
	d.mutex.Unlock()
	var errs []error
	for _, number := range numbers {
		errs = append(errs, d.fileSystem.Remove(d.getPath(number, spareSuffix)))
	}
	return errors.Join(errs...)
}
