package driver

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// abortTimeout is how long Abort waits for the store. The removal continues afterwards.
	abortTimeout = time.Second
	// listQueueLength is the number of objects by which a listing may lead its visitor.
	listQueueLength = 256
	// maxListingCount bounds concurrent listings. Those of a local directory only compute, so more
	// of them would fill the run queue ahead of clients' requests (journal/coordinator-load.md).
	maxListingCount = 3
)

// cancellable makes the calls of a driver return when their context ends, even if a system call
// never does, as on a hard NFS mount whose server is down.
type cancellable struct {
	Driver
	path     string
	listings *semaphore.Weighted
}

func newCancellable(driver Driver, path string) cancellable {
	return cancellable{driver, path, semaphore.NewWeighted(maxListingCount)}
}

// runBlocking returns the result of call, which uses the repository directory path, or an error as soon as ctx ends.
// In that case call may still be running, and if it succeeds, its result goes to discard, which may be nil.
func runBlocking[Result any](ctx context.Context, path string, call func() (Result, error), discard func(Result)) (Result, error) {
	var result, zero Result
	var err error
	done := make(chan struct{})
	if release, isAdmitted := blockingCalls.acquireSlot(ctx, path); isAdmitted {
		go func() {
			defer release()
			result, err = call()
			select {
			case done <- struct{}{}:
			case <-ctx.Done():
				if err == nil && discard != nil {
					discard(result)
				}
			}
		}()
	}
	select {
	case <-done:
		return result, err
	case <-ctx.Done():
		return zero, fmt.Errorf("wait for the repository directory: %w", ctx.Err())
	}
}

func runBlockingAction(ctx context.Context, path string, action func() error) error {
	_, err := runBlocking(ctx, path, func() (struct{}, error) { return struct{}{}, action() }, nil)
	return err
}

func (c cancellable) Create(ctx context.Context, name string) (Writer, error) {
	writer, err := runBlocking(ctx, c.path, func() (Writer, error) { return c.Driver.Create(ctx, name) }, Writer.Abort)
	if err != nil {
		return nil, err
	}
	return &cancellableWriter{ctx: ctx, path: c.path, writer: writer}, nil
}

func (c cancellable) Replace(ctx context.Context, name string, data []byte) error {
	return runBlockingAction(ctx, c.path, func() error { return c.Driver.Replace(ctx, name, data) })
}

func (c cancellable) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	return runBlocking(ctx, c.path, func() (int, error) { return c.Driver.ReadAt(ctx, name, buffer, offset) }, nil)
}

func (c cancellable) Delete(ctx context.Context, name string) (bool, error) {
	return runBlocking(ctx, c.path, func() (bool, error) { return c.Driver.Delete(ctx, name) }, nil)
}

func (c cancellable) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (string, error) {
	return runBlocking(ctx, c.path, func() (string, error) { return c.Driver.FindFirst(ctx, directory, isAccepted) }, nil)
}

// List calls visit in the caller's goroutine, so visit never runs after List has returned.
func (c cancellable) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	type object struct {
		name string
		size int64
	}
	if err := c.listings.Acquire(ctx, 1); err != nil {
		return fmt.Errorf("wait for other listings: %w", err)
	}
	defer c.listings.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	objects, listErr := make(chan object, listQueueLength), make(chan error, 1)
	go func() {
		listErr <- runBlockingAction(ctx, c.path, func() error {
			return c.Driver.List(ctx, prefix, func(name string, size int64) error {
				select {
				case objects <- object{name, size}:
					return nil
				case <-ctx.Done():
					return ctx.Err()
				}
			})
		})
	}()
	// After a successful listing, the queue still has to be emptied.
	for isFinished := false; !isFinished || len(objects) > 0; {
		select {
		case listed := <-objects:
			if err := visit(listed.name, listed.size); err != nil {
				return err
			}
		case err := <-listErr:
			if err != nil {
				return err
			}
			isFinished = true
		}
	}
	return nil
}

type cancellableWriter struct {
	ctx  context.Context
	path string
	// mutex orders Abort after a call that is still blocked.
	mutex     sync.Mutex
	writer    Writer
	isAborted bool
}

func (w *cancellableWriter) Write(data []byte) (int, error) {
	return runBlocking(w.ctx, w.path, func() (int, error) {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.writer.Write(data)
	}, nil)
}

func (w *cancellableWriter) Commit() error {
	return runBlockingAction(w.ctx, w.path, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.writer.Commit()
	})
}

func (w *cancellableWriter) Abort() {
	if w.isAborted {
		return
	}
	w.isAborted = true
	ctx, cancel := context.WithTimeout(context.Background(), abortTimeout)
	defer cancel()
	_ = runBlockingAction(ctx, w.path, func() error {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		w.writer.Abort()
		return nil
	})
}
