package driver

import (
	"context"
	"sync"
)

// A call that a hung file system blocks keeps its thread, and the Go runtime ends the process at 10,000 threads.
const maxDirectoryCallCount, maxProcessCallCount = 512, 4096

var blockingCalls = callLimiter{processSlots: make(chan struct{}, maxProcessCallCount), directories: map[string]*directorySlots{}}

// callLimiter bounds the calls in progress for each repository directory, so that a hung one leaves slots to the others.
// All drivers of a path share its limit, because a periodic reader opens a new driver each time.
type callLimiter struct {
	processSlots chan struct{}

	mutex       sync.Mutex
	directories map[string]*directorySlots
}

type directorySlots struct {
	slots chan struct{}
	// userCount counts the calls that hold or await a slot. callLimiter.mutex guards it.
	userCount int
}

// acquireSlot waits for a slot of path until ctx ends. If isAdmitted, the caller calls release when its call has returned.
func (l *callLimiter) acquireSlot(ctx context.Context, path string) (release func(), isAdmitted bool) {
	slots := l.addUsers(path, 1)
	select {
	case slots <- struct{}{}:
		select {
		case l.processSlots <- struct{}{}:
			return func() {
				<-l.processSlots
				<-slots
				l.addUsers(path, -1)
			}, true
		case <-ctx.Done():
			<-slots
		}
	case <-ctx.Done():
	}
	l.addUsers(path, -1)
	return nil, false
}

// addUsers returns the slots of path, which exist while it has users.
func (l *callLimiter) addUsers(path string, addend int) chan struct{} {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	limited := l.directories[path]
	if limited == nil {
		limited = &directorySlots{slots: make(chan struct{}, maxDirectoryCallCount)}
		l.directories[path] = limited
	}
	if limited.userCount += addend; limited.userCount == 0 {
		delete(l.directories, path)
	}
	return limited.slots
}
