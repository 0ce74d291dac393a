package driver

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"
)

// hungStore blocks each call until resume is closed, whatever its context does.
type hungStore struct {
	Driver
	resume chan struct{}
}

func (h hungStore) ReadAt(context.Context, string, []byte, int64) (int, error) {
	<-h.resume
	return 0, nil
}
func (h hungStore) Delete(context.Context, string) (bool, error)   { <-h.resume; return true, nil }
func (h hungStore) Create(context.Context, string) (Writer, error) { return h, nil }
func (h hungStore) Write([]byte) (int, error)                      { <-h.resume; return 0, nil }
func (h hungStore) Commit() error                                  { <-h.resume; return nil }
func (h hungStore) Abort()                                         { <-h.resume }
func (h hungStore) List(_ context.Context, _ string, visit func(string, int64) error) error {
	<-h.resume
	return visit("late", 0)
}

func TestHungFileSystemDoesNotBlockCallers(t *testing.T) {
	hung := hungStore{resume: make(chan struct{})}
	defer close(hung.resume)
	store := newCancellable(hung, t.Name())
	for name, call := range map[string]func(context.Context) error{
		"write":  func(ctx context.Context) error { return WriteObject(ctx, store, "a", nil) },
		"read":   func(ctx context.Context) error { _, err := store.ReadAt(ctx, "a", nil, 0); return err },
		"delete": func(ctx context.Context) error { _, err := store.Delete(ctx, "a"); return err },
		"list": func(ctx context.Context) error {
			return store.List(ctx, "", func(string, int64) error { t.Error("visit ran after List returned"); return nil })
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
		if err := call(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("%s: error = %v, expected the deadline", name, err)
		}
		cancel()
	}
}

func TestHungDirectoryLeavesCallsToOtherDirectories(t *testing.T) {
	hung := hungStore{resume: make(chan struct{})}
	defer close(hung.resume)
	var calls sync.WaitGroup
	for range 2 * maxDirectoryCallCount {
		calls.Go(func() {
			ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
			defer cancel()
			_, _ = newCancellable(hung, t.Name()).ReadAt(ctx, "a", nil, 0)
		})
	}
	calls.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	healthy, err := Open(ctx, t.TempDir())
	if err == nil {
		err = WriteObject(ctx, healthy, "a", []byte("data"))
	}
	if err != nil {
		t.Errorf("write to another directory: %v", err)
	}
}
