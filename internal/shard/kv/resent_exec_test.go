package kv

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

func (h *testHost) watchAs(user, key string, hasExecReply bool) []Watch {
	watched, err := h.AddWatch(testGroup, [][]byte{[]byte(key)}, &WatchOwner{User: user, WatchTime: time.Now(), HasExecReply: func() bool { return hasExecReply }})
	if err != nil {
		h.t.Fatal(err)
	}
	return []Watch{watched}
}

func (h *testHost) expectExec(expected error, user string, watches []Watch, operations ...Operation) {
	h.t.Helper()
	done := make(chan struct{})
	request := &Request{Group: testGroup, Operations: operations, Watches: watches, Sender: &ExecSender{user, cmp.Or(h.connectTime, time.Now())}, Done: multiraft.CompleterFunc(func() { close(done) })}
	h.Submit(request)
	<-done
	if !errors.Is(request.Err, expected) {
		h.t.Errorf("error of EXEC = %v, expected %v", request.Err, expected)
	}
}

func TestExecWithoutItsWatchOverwritesNothing(t *testing.T) {
	write := newSet("a", "resent", 0, 0)
	changeKey := func(h *testHost) { h.expect("OK", newSet("a", "changed", 0, 0)) }
	for name, check := range map[string]func(h *testHost, watches []Watch){
		"unchanged key": func(h *testHost, _ []Watch) {
			h.expectExec(nil, "app", nil, write)
		},
		"connection that seems open": func(h *testHost, watches []Watch) {
			changeKey(h)
			h.expectExec(ErrUnfinishedWatch, "app", nil, write)
			h.expectExec(ErrUnfinishedWatch, "app", nil, newGet("a"), newSet("b", "1", 0, 0))
			h.expectExec(ErrUnfinishedWatch, "app", h.watchAs("app", "c", true), write)
			h.expect("changed nil", newGet("a"), newGet("b"))
			h.expectExec(nil, "app", nil, newSet("b", "1", 0, 0))
			h.expectExec(nil, "app", nil, newGet("a"))
			h.expectExec(nil, "other", nil, write)
			h.Unwatch(watches)
			h.expectExec(nil, "app", nil, write)
		},
		"older connection": func(h *testHost, watches []Watch) {
			h.connectTime = time.Now().Add(-time.Second)
			changeKey(h)
			h.expectExec(nil, "app", nil, write)
			h.AbandonWatches(watches)
			h.expectExec(ErrUnfinishedWatch, "app", nil, write)
		},
		"expired key": func(h *testHost, _ []Watch) {
			h.expect("OK", newSet("lease", "1", FlagExpireAfter, 100))
			h.watchAs("app", "lease", false)
			time.Sleep(time.Second)
			h.expectExec(ErrUnfinishedWatch, "app", nil, newSet("lease", "2", 0, 0))
		},
		"watch that ends during the wait": func(h *testHost, watches []Watch) {
			changeKey(h)
			time.AfterFunc(otherWatchTimeout/2, func() {
				h.watchAs("app", "a", false) // A later watch does not count.
				changeKey(h)
				h.expectExec(ErrWatchFailed, "app", watches, write)
			})
			h.expectExec(nil, "app", nil, newSet("a", "plain", 0, 0))
		},
		"lost reply null": func(h *testHost, watches []Watch) {
			changeKey(h)
			h.expectExec(ErrWatchFailed, "app", watches, write)
			h.AbandonWatches(watches)
			h.expectExec(ErrUnfinishedWatch, "app", nil, write)
		},
		"lost reply of a success": func(h *testHost, watches []Watch) {
			h.expectExec(nil, "app", watches, write)
			h.AbandonWatches(watches)
			h.expectExec(nil, "app", nil, newSet("a", "changed", 0, 0))
			h.expectExec(ErrRepeatedExec, "app", nil, write)
			h.expect("changed", newGet("a"))
			h.expectExec(nil, "app", h.watchAs("app", "a", false), write)
		},
		"delivered reply": func(h *testHost, watches []Watch) {
			h.Unwatch(watches)
			h.expectExec(nil, "app", h.watchAs("app", "a", true), write)
			h.expectExec(nil, "app", nil, write)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newTestHost(t)
				check(h, h.watchAs("app", "a", false))
			})
		})
	}
}

func TestLostWatchIsReleasedAfterItsRetention(t *testing.T) {
	for name, test := range map[string]struct {
		loseWatches func(*testHost, []Watch)
		retention   time.Duration
	}{
		"closed connection": {func(h *testHost, watches []Watch) { h.AbandonWatches(watches) }, lostWatchRetention},
		"new leader":        {func(h *testHost, _ []Watch) { h.term.Add(1) }, lostWatchRetention},
		"silent leader":     {func(h *testHost, _ []Watch) { h.term.Add(1); h.isPeerDown.Store(true) }, silentNodeWatchRetention},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h, write := newTestHost(t), newSet("a", "1", 0, 0)
				test.loseWatches(h, h.watchAs("app", "a", false))
				h.expect("OK", write)
				time.Sleep(test.retention - time.Second)
				h.expectExec(ErrUnfinishedWatch, "app", nil, write)
				time.Sleep(2 * idleTimerInterval)
				h.expectExec(nil, "app", nil, write)
				if byteCount := h.watchMemoryBytes.Load(); byteCount != 0 {
					t.Errorf("watches take %d bytes, expected 0", byteCount)
				}
			})
		})
	}
}

// The follower of a replicaPair restarts before each command, so every state of a watch must be in its record.
func TestReplicasAgreeOnRandomWatchCommands(t *testing.T) {
	p, random := newReplicaPair(t), rand.New(rand.NewPCG(1, 1))
	watches, statuses := []Watch{{}}, map[Status]bool{}
	selectWatch := func() Watch { return watches[max(len(watches)-1-random.IntN(4), 0)] }
	for range 1000 {
		key := string(rune('a' + random.IntN(3)))
		switch choice := random.IntN(20); {
		case choice == 0:
			p.term++
		case choice < 8:
			keys, origin := bytes.Fields([]byte(key)), []watchOrigin{{}, {1, "app"}}[random.IntN(2)]
			watches = append(watches, Watch{sequence: p.apply(encodeWatchCommand(p.timeMillis, p.term, keys, origin)).Number, keys: keys})
		case choice < 12:
			p.apply(encodeNumberCommand(commandUnwatch, selectWatch().sequence))
		default:
			check := &resendCheck{digest: random.Uint64N(2), otherWatches: []uint64{selectWatch().sequence}}
			command := appendCheckedCommand(nil, check, p.timeMillis, []Operation{newIncrement(key, 1)}, []Watch{selectWatch()}[:random.IntN(2)])
			statuses[p.apply(command).Status] = true
		}
	}
	if len(statuses) != 4 {
		t.Errorf("statuses = %v, expected success and three refusals", statuses)
	}
	for _, released := range watches {
		p.apply(encodeNumberCommand(commandUnwatch, released.sequence))
	}
	p.expectNothingPending()
}
