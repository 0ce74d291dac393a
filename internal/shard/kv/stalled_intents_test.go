package kv

import (
	"errors"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// unavailableHome fails each probe after 400 ms, until isAvailable is set.
type unavailableHome struct{ isAvailable atomic.Bool }

func (*unavailableHome) HandleEvents(base.GroupID, Events) {}

func (h *unavailableHome) Probe(_ base.GroupID, _ []Pending, done func(bool, error)) {
	if h.isAvailable.Load() {
		done(false, nil)
	} else {
		time.AfterFunc(400*time.Millisecond, func() { done(false, ErrUndecided) })
	}
}

func TestStalledIntentDelaysOnlyOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, home := newTestHost(t), new(unavailableHome)
		h.SetTransactionHandler(home)
		h.mustExecute(encodeTestAction(1, ActionPrepare, "SET a 1"))
		h.mustExecute(encodeTestAction(2, ActionPrepare, "SET b 1"))
		h.isHolding.Store(true)
		var totalDelay time.Duration
		for range 20 {
			startTime := time.Now()
			h.expect(ErrUndecided.Error(), newGet("a"))
			h.expect(ErrUndecided.Error(), newGet("b"))
			totalDelay += time.Since(startTime)
			time.Sleep(100 * time.Millisecond)
		}
		if totalDelay > 500*time.Millisecond {
			t.Errorf("the reads took %v in total, expected at most 500 ms", totalDelay)
		}
		home.isAvailable.Store(true)
		time.Sleep(time.Second)
		h.expect(ErrUndecided.Error(), newGet("a"))
		h.expect("nil", newGet("a"))
	})
}

func TestStalledIntentFailsNoOtherReadOfItsPipeline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h, probeErrors := newTestHost(t), []error{ErrUndecided, nil}
		h.SetTransactionHandler(probeFunc(func([]Pending) (hasCommit bool, err error) {
			err, probeErrors = probeErrors[0], probeErrors[1:]
			return false, err
		}))
		h.mustExecute(encodeTestAction(1, ActionPrepare, "SET {a}1 1"))
		h.mustExecute(encodeTestAction(2, ActionPrepare, "SET {b}1 1"))
		newRead := func(keys string) *Request {
			return &Request{Group: testGroup, Operations: []Operation{newMultiKey(CodeMultiGet, keys)}, Done: multiraft.CompleterFunc(func() {})}
		}
		stalled, healthy := newRead("{a}1 {a}2"), newRead("{b}1 {b}2")
		h.Submit(stalled, healthy)
		synctest.Wait()
		if stalled.Err == nil || healthy.Err != nil {
			t.Errorf("errors = %v and %v, expected one for the first read only", stalled.Err, healthy.Err)
		}
	})
}

func TestManyStalledIntentsDelayAPipelineBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.SetTransactionHandler(new(unavailableHome))
		var reads []*Request
		for index := range 100 {
			key := "key" + strconv.Itoa(index)
			h.mustExecute(encodeTestAction(index+1, ActionPrepare, "SET "+key+" 1"))
			reads = append(reads, &Request{Group: testGroup, Operations: []Operation{newGet(key)}, Done: multiraft.CompleterFunc(func() {})})
		}
		h.isHolding.Store(true)
		startTime := time.Now()
		h.Submit(reads...)
		if delay := time.Since(startTime); delay > time.Second {
			t.Errorf("the pipeline took %v, expected at most 1 s", delay)
		}
		synctest.Wait()
		for index, read := range reads {
			if !errors.Is(read.Err, ErrUndecided) {
				t.Fatalf("read %d: error = %v, expected ErrUndecided", index, read.Err)
			}
		}
	})
}

// A TXN between two reads of a pipeline puts them into separate submissions.
func TestManyStalledIntentsDelaySeparateSubmissionsBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newTestHost(t)
		h.SetTransactionHandler(new(unavailableHome))
		for index := range 100 {
			h.mustExecute(encodeTestAction(index+1, ActionPrepare, "SET key"+strconv.Itoa(index)+" 1"))
		}
		h.isHolding.Store(true)
		startTime := time.Now()
		for index := range 100 {
			h.expect(ErrUndecided.Error(), newGet("key"+strconv.Itoa(index)))
		}
		if delay := time.Since(startTime); delay > time.Second {
			t.Errorf("the reads took %v, expected at most 1 s", delay)
		}
	})
}
