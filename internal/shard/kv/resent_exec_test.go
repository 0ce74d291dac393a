package kv

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// The keys of these tests are in one slot, except for keyInOtherSlot.
const keyA, keyB, keyC, keyInOtherSlot = "{s}a", "{s}b", "{s}c", "x"

var (
	writeA, writeB = newSet(keyA, "resent", 0, 0), newSet(keyB, "resent", 0, 0)
	changeA        = newSet(keyA, "changed", 0, 0)
)

func (h *testHost) watchAs(user, key string) []Watch {
	watched, err := h.AddWatch(testGroup, [][]byte{[]byte(key)}, &WatchOwner{User: user})
	if err != nil {
		h.t.Fatal(err)
	}
	return []Watch{watched}
}

// newExec returns an EXEC on a new connection.
func (h *testHost) newExec(user string, watches []Watch, operations ...Operation) *Request {
	return &Request{Group: testGroup, Operations: operations, Watches: watches, Sender: &ExecSender{User: user, ConnectionID: rand.Uint64() | 1, HasDigests: !h.lacksDigests}}
}

// expectOutcome runs request as package frontend does.
func (h *testHost) expectOutcome(expected error, request *Request) {
	h.t.Helper()
	done := make(chan struct{})
	request.Done = multiraft.CompleterFunc(func() { close(done) })
	if wait := h.BeginExec(request); wait != nil {
		wait(context.Background())
	}
	h.Submit(request)
	<-done
	if !h.lacksDigests {
		h.EndExec(request)
	}
	if !errors.Is(request.Err, expected) {
		h.t.Errorf("error of EXEC = %v, expected %v", request.Err, expected)
	}
}

func (h *testHost) expectExec(expected error, user string, watches []Watch, operations ...Operation) {
	h.t.Helper()
	h.expectOutcome(expected, h.newExec(user, watches, operations...))
}

func (h *testHost) expectWatchCount(expected int) {
	h.t.Helper()
	synctest.Wait()
	if actual := len(h.getShard(testGroup).watches.listOwned()); actual != expected {
		h.t.Errorf("watch count = %d, expected %d", actual, expected)
	}
}

// runWithWatch runs each of checks after a WATCH of keyA by the user app.
func runWithWatch(t *testing.T, lacksDigests bool, checks map[string]func(*testHost, []Watch)) {
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				h := newTestHost(t)
				h.lacksDigests = lacksDigests
				check(h, h.watchAs("app", keyA))
			})
		})
	}
}

// resendChecks hold with and without base.FeatureExecDigests.
var resendChecks = map[string]func(*testHost, []Watch){
	"connection that seems open": func(h *testHost, watches []Watch) {
		h.expect("OK", changeA)
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeB)
		second := h.watchAs("app", keyC)
		h.expectExec(ErrUnfinishedWatch, "app", second, newSet(keyA, "second", 0, 0))
		h.Unwatch(second)
		h.expect("changed nil", newGet(keyA), newGet(keyB))
		h.expectExec(nil, "app", nil, newSet(keyInOtherSlot, "1", 0, 0))
		h.expectExec(nil, "app", nil, newGet(keyA))
		h.expectExec(nil, "other", nil, writeA)
		h.Unwatch(watches)
		h.expectExec(nil, "app", nil, writeA)
	},
	"second watch": func(h *testHost, watches []Watch) {
		h.AbandonWatches(append(watches, h.watchAs("app", keyB)...))
		h.expect("OK", changeA)
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeB)
	},
	"expired key": func(h *testHost, watches []Watch) {
		h.Unwatch(watches)
		h.expect("OK", newSet("lease", "1", FlagExpireAfter, 100))
		h.watchAs("app", "lease")
		time.Sleep(time.Second)
		h.expectExec(ErrUnfinishedWatch, "app", nil, newSet("lease", "2", 0, 0))
	},
	"watch that ends during the wait": func(h *testHost, watches []Watch) {
		h.expect("OK", changeA)
		time.AfterFunc(200*time.Millisecond, func() {
			h.watchAs("app", keyA) // A later watch does not count.
			h.expect("OK", changeA)
			h.expectExec(ErrWatchFailed, "app", watches, writeA)
		})
		startTime := time.Now()
		h.expectExec(nil, "app", nil, newSet(keyA, "plain", 0, 0))
		if duration := time.Since(startTime); duration != 200*time.Millisecond {
			h.t.Errorf("EXEC has waited for %v, expected 200ms", duration)
		}
	},
	"watched EXECs that name each other's keys": func(h *testHost, watches []Watch) {
		others, startTime := h.watchAs("app", keyB), time.Now()
		go h.expectExec(nil, "app", others, newGet(keyA), newIncrement(keyC, 1))
		h.expectExec(nil, "app", watches, newGet(keyB), newIncrement(keyC, 2))
		synctest.Wait()
		if duration := time.Since(startTime); duration != 0 {
			h.t.Errorf("the EXECs have waited for %v, expected 0", duration)
		}
	},
	"lost reply null": func(h *testHost, watches []Watch) {
		h.expect("OK", changeA)
		h.expectExec(ErrWatchFailed, "app", watches, writeA)
		h.AbandonWatches(watches)
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
	},
	"lost reply of a success": func(h *testHost, watches []Watch) {
		h.expectExec(nil, "app", watches, writeA)
		h.expectExec(nil, "app", nil, changeA)
		h.expectExec(ErrRepeatedExec, "app", nil, writeA)
		h.expect("changed", newGet(keyA))
		h.expectExec(nil, "other", nil, writeA)
		h.expectExec(nil, "app", h.watchAs("app", keyA), writeA)
	},
	"reply lost before the cluster has digests": func(h *testHost, watches []Watch) {
		h.expectExec(nil, "app", watches, writeA)
		h.lacksDigests = false
		h.expectExec(ErrRepeatedExec, "app", nil, writeA)
	},
}

func TestExecWithoutItsWatchOverwritesNothing(t *testing.T) { runWithWatch(t, false, resendChecks) }

func TestExecWithoutItsWatchOverwritesNothingInClusterVersion4(t *testing.T) {
	runWithWatch(t, true, resendChecks)
	runWithWatch(t, true, map[string]func(*testHost, []Watch){"no command needs version 5": func(h *testHost, watches []Watch) {
		h.expectExec(nil, "app", nil, writeB)
		h.expectExec(nil, "app", watches, writeA)
		h.AbandonWatches(watches)
		time.Sleep(minWatchRetention + 2*watchSweepInterval)
		h.expectWatchCount(0)
		if h.getShard(testGroup).execDigests.hasRecord {
			h.t.Error("the shard has a record of digest buckets, expected none")
		}
	}})
}

func TestExecRunsAtMostOnce(t *testing.T) {
	increment := newIncrement(keyB, 1)
	runWithWatch(t, false, map[string]func(*testHost, []Watch){
		"original after its resend": func(h *testHost, watches []Watch) {
			h.expectExec(ErrUnfinishedWatch, "app", nil, increment)
			h.expectExec(ErrUnfinishedWatch, "app", watches, increment)
			h.expectExec(nil, "app", h.watchAs("app", keyA), increment)
			h.expect("1", newGet(keyB))
		},
		"other commands after a refusal": func(h *testHost, watches []Watch) {
			h.expectExec(ErrUnfinishedWatch, "app", nil, increment)
			h.expectExec(nil, "app", watches, writeA)
		},
		"original during the wait of its resend": func(h *testHost, watches []Watch) {
			time.AfterFunc(otherWatchTimeout/2, func() { h.expectExec(nil, "app", watches, increment) })
			h.expectExec(ErrRepeatedExec, "app", nil, increment)
			h.expect("1", newGet(keyB))
		},
		"later transactions of the connection": func(h *testHost, watches []Watch) {
			watched := h.newExec("app", watches, increment)
			h.expectOutcome(nil, watched)
			h.expectWatchCount(0)
			h.expectOutcome(nil, &Request{Group: testGroup, Operations: watched.Operations, Sender: watched.Sender})
			h.Unwatch(watches)
			h.expectExec(ErrRepeatedExec, "app", nil, increment)
			h.expectExec(nil, "app", h.watchAs("app", keyA), increment)
			h.expectOutcome(ErrRepeatedExec, &Request{Group: testGroup, Operations: watched.Operations, Sender: watched.Sender})
		},
		"EXEC that is not logged": func(h *testHost, watches []Watch) {
			h.refusesProposals.Store(true)
			h.expectExec(multiraft.ErrNotProposed, "app", watches, increment)
			h.refusesProposals.Store(false)
			h.expectExec(nil, "app", nil, writeA)
			h.expectExec(ErrUnfinishedWatch, "app", nil, increment)
		},
		"undecided EXEC": func(h *testHost, watches []Watch) {
			h.reportsUnknown.Store(true)
			h.expectExec(multiraft.ErrUnknown, "app", watches, increment)
			h.reportsUnknown.Store(false)
			h.expectExec(ErrRepeatedExec, "app", nil, increment)
		},
		"EXEC that only reads": func(h *testHost, watches []Watch) {
			h.expectExec(nil, "app", watches, newGet(keyA))
			h.expectWatchCount(0)
		},
		"former leader": func(h *testHost, watches []Watch) {
			h.config.ForwardWatchEnd = func(_ context.Context, end WatchEnd) error { return h.HandleWatchEnd(end) }
			unwatched := h.watchAs("app", keyB)
			h.isFollower.Store(true)
			h.term.Add(1)
			h.expectExec(multiraft.ErrNotLeader, "app", watches, increment)
			h.Unwatch(unwatched)
			h.expectWatchCount(0)
			h.isFollower.Store(false)
			h.expectExec(nil, "app", nil, writeA)
			h.expectExec(ErrUnfinishedWatch, "app", nil, increment)
		},
	})
}

// A client that follows a redirect keeps its connection to the former leader, and uses it again after a timeout.
func TestLaterRequestOnFormerLeaderDoesNotAdmitExecThatLostItsWatch(t *testing.T) {
	endDuringWait := func(h *testHost, watches []Watch) {
		h.term.Add(1)
		h.expect("OK", changeA)
		time.AfterFunc(otherWatchTimeout/4, func() { h.Unwatch(watches) })
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
		time.Sleep(otherWatchTimeout)
		h.expect("changed", newGet(keyA))
		h.expectExec(nil, "app", nil, writeA)
	}
	runWithWatch(t, true, map[string]func(*testHost, []Watch){"UNWATCH in cluster version 4": endDuringWait})
	runWithWatch(t, false, map[string]func(*testHost, []Watch){
		"UNWATCH": endDuringWait,
		"UNWATCH while the EXEC is deferred": func(h *testHost, watches []Watch) {
			h.term.Add(1)
			deferred := h.newExec("app", nil, writeA)
			deferred.Done = multiraft.CompleterFunc(func() {})
			h.BeginExec(deferred)
			h.Unwatch(watches)
			h.expectWatchCount(0)
			h.Submit(deferred)
			synctest.Wait()
			if !errors.Is(deferred.Err, ErrUnfinishedWatch) {
				h.t.Errorf("error of EXEC = %v, expected %v", deferred.Err, ErrUnfinishedWatch)
			}
		},
		"EXECs in another slot": func(h *testHost, watches []Watch) {
			intact := h.watchAs("app", keyB)
			h.EndExec(h.newExec("app", intact, newSet(keyInOtherSlot, "1", 0, 0)))
			h.expectWatchCount(1)
			h.term.Add(1)
			h.EndExec(h.newExec("app", watches, newSet(keyInOtherSlot, "1", 0, 0)))
			h.EndExec(h.newExec("app", watches, newGet(keyInOtherSlot)))
			h.expectWatchCount(1)
			h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
			time.Sleep(watchRetention + 3*watchSweepInterval)
			h.expectWatchCount(0)
		},
	})
}

func TestExecOnFormerLeaderEndsTheWatchesOfAllSlotsOfItsTransaction(t *testing.T) {
	writeOtherSlot := newSet(keyInOtherSlot, "1", 0, 0)
	runWithWatch(t, false, map[string]func(*testHost, []Watch){
		"same term": func(h *testHost, watches []Watch) {
			watches = append(watches, h.watchAs("app", keyInOtherSlot)...)
			h.term.Add(1)
			h.EndExec(h.newExec("app", watches, writeOtherSlot))
			h.expectWatchCount(0)
			h.expectExec(nil, "app", nil, writeA)
		},
		"second WATCH in a later term": func(h *testHost, watches []Watch) {
			h.term.Add(1)
			h.EndExec(h.newExec("app", append(watches, h.watchAs("app", keyInOtherSlot)...), writeOtherSlot))
			h.expectWatchCount(1)
			h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
		},
	})
}

// The former leader gets the same requests from a client whose resent EXEC is still under way.
func TestKnownIssueExecInAnUnwatchedSlotLeavesItsWatchOnAFormerLeader(t *testing.T) {
	var violation error
	runWithWatch(t, false, map[string]func(*testHost, []Watch){"plain MULTI": func(h *testHost, watches []Watch) {
		h.term.Add(1)
		h.EndExec(h.newExec("app", watches, newSet(keyInOtherSlot, "1", 0, 0)))
		synctest.Wait()
		plain := h.newExec("app", nil, writeA)
		plain.Done = multiraft.CompleterFunc(func() {})
		h.BeginExec(plain)
		h.Submit(plain)
		synctest.Wait()
		violation = plain.Err
	}})
	testkit.ExpectFailure(t, violation, "unfinished WATCH")
}

func TestWatchRefusesUntilTheEndOfItsRetention(t *testing.T) {
	expectRetention := func(h *testHost, watchCount int) {
		h.expect("OK", changeA)
		time.Sleep(watchRetention - time.Second)
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
		time.Sleep(3 * watchSweepInterval)
		h.expectExec(nil, "app", nil, writeA)
		h.expectWatchCount(watchCount)
		if byteCount := h.watchMemoryBytes.Load(); watchCount == 0 && byteCount != 0 {
			t.Errorf("watches take %d bytes after the sweep, expected 0", byteCount)
		}
	}
	runWithWatch(t, false, map[string]func(*testHost, []Watch){
		"open connection": func(h *testHost, _ []Watch) { expectRetention(h, 1) },
		"closed connection": func(h *testHost, watches []Watch) {
			time.Sleep(2 * watchRetention)
			h.AbandonWatches(watches)
			expectRetention(h, 0)
		},
		"new leader": func(h *testHost, _ []Watch) {
			time.Sleep(2 * watchRetention)
			h.term.Add(1)
			time.AfterFunc(watchRetention/2, func() { h.term.Add(1) })
			expectRetention(h, 0)
		},
		"slow owner": func(h *testHost, watches []Watch) {
			time.Sleep(2 * watchRetention)
			h.expectExec(nil, "app", watches, writeA)
		},
		"digest": func(h *testHost, watches []Watch) {
			h.expectExec(nil, "app", watches, writeB)
			time.Sleep(execBucketDuration - time.Second)
			h.expectExec(nil, "app", h.watchAs("app", keyA), writeA)
			time.Sleep(watchRetention)
			h.expectExec(ErrRepeatedExec, "app", nil, writeA)
			time.Sleep(4 * watchSweepInterval)
			h.expectExec(nil, "app", nil, writeA)
			h.expectExec(nil, "app", h.watchAs("app", keyA), writeB)
			h.expectExec(ErrRepeatedExec, "app", nil, writeB)
		},
	})
}

func TestWatchesOfClosedConnectionsDoNotFillTheTable(t *testing.T) {
	runWithWatch(t, false, map[string]func(*testHost, []Watch){"one slot": func(h *testHost, watches []Watch) {
		h.AbandonWatches(watches)
		for range maxDisconnectedWatchCount {
			time.Sleep(time.Millisecond)
			h.AbandonWatches(h.watchAs("app", keyInOtherSlot))
		}
		time.Sleep(minWatchRetention + 2*watchSweepInterval)
		if count := len(h.getShard(testGroup).watches.listOwned()); count > maxDisconnectedWatchCount {
			h.t.Errorf("watch count = %d, expected at most %d", count, maxDisconnectedWatchCount)
		}
		h.expectExec(ErrUnfinishedWatch, "app", nil, writeA)
		h.expectExec(ErrUnfinishedWatch, "app", nil, newSet(keyInOtherSlot, "1", 0, 0))
	}})
}

func TestDigestsAndEvidenceAreRetiredSeparately(t *testing.T) {
	p, identity := newReplicaPair(t), &execIdentity{User: "app", Digest: 1, ConnectionID: 1}
	sequence := p.apply(encodeWatchCommand(p.timeMillis, p.term, [][]byte{[]byte(keyA)}, watchOrigin{1, "app"})).Number
	p.apply(WatchEnd{Sequence: sequence, FailedExec: identity}.encodeCommand())
	if err := record.VisitEvidence(p.records, 0, func(*record.Evidence) error { return errors.New("a digest was read as evidence") }); err != nil {
		t.Error(err)
	}
	p.apply(Retirement{EvidenceStartSequence: 1 << 62}.Encode())
	digestKey := record.AppendExecDigestKey(nil, 0, 0, identity.Digest, identity.User)
	if p.records[string(digestKey)] == nil || !new(record.Header).IsOmitted(digestKey) {
		t.Errorf("records = %q, expected the digest, as a record that backups omit", p.records)
	}
	p.apply(encodeNumberCommand(commandCloseExecBucket, 0))
	p.apply(encodeNumberCommand(commandRetireExecBucket, 0))
	if p.records[string(digestKey)] != nil {
		t.Error("the digest remains after its bucket was retired")
	}
}

func TestDigestsThatACutLacksRefuseOnlyTheirUserUntilTheirBucketIsRetired(t *testing.T) {
	p, identity := newReplicaPair(t), &execIdentity{User: "app", Digest: 1, ConnectionID: 1}
	addDigest := func(identity *execIdentity) {
		sequence := p.apply(encodeWatchCommand(p.timeMillis, p.term, [][]byte{[]byte(keyA)}, watchOrigin{1, identity.User})).Number
		p.apply(WatchEnd{Sequence: sequence, FailedExec: identity}.encodeCommand())
	}
	addDigest(identity)
	for key, data := range p.records {
		if _, kind, _, _ := record.ParseKey([]byte(key)); kind == record.KindWatch {
			marked, err := MarkDigestsLost(data)
			if err != nil {
				t.Fatal(err)
			}
			p.records[key], p.followerRecords[key] = marked, marked
		}
	}
	p.leader = p.openMachine(p.records)
	addDigest(&execIdentity{User: "other", Digest: 1, ConnectionID: 1})
	expectStatus := func(user string, expected Status) {
		t.Helper()
		p.leader.execDigests.exec.writer = p.records
		check := resendCheck{identity: &execIdentity{User: user, Digest: 2, ConnectionID: 1}}
		if status := p.leader.checkExecDigest(&command{resendCheck: check}); status != expected {
			t.Errorf("status for user %s = %d, expected %d", user, status, expected)
		}
	}
	expectStatus("app", statusRepeatedExec)
	expectStatus("other", StatusDone)
	var summary ReplacedWatches
	if err := summary.addDigests(p.records, p.leader.execDigests.buckets, 0, 1); err != nil || summary.Users["app"].UnlistedSlots == nil || summary.Users["other"].UnlistedSlots != nil {
		t.Errorf("summary for a restore = %+v, %v; expected unlisted slots for app alone", summary, err)
	}
	p.apply(encodeNumberCommand(commandRetireExecBucket, 0))
	expectStatus("app", StatusDone)
	expectStatus("other", StatusDone)
}

// replaceShard returns the host that a restore puts in the place of h.
func (h *testHost) replaceShard(edit func(*ReplacedWatches)) *testHost {
	h.mustExecute(EncodeFenceCommand(1))
	var summary ReplacedWatches
	err := h.stored.View(func(reader storage.Reader) error {
		read, err := ReadReplacedWatches(reader, 0, base.SlotCount, 1)
		summary.Merge(read)
		return err
	})
	edit(&summary)
	first, firstErr := AppendReplacedWatches(nil, summary, time.Now(), time.Now())
	document, secondErr := AppendReplacedWatches(first, ReplacedWatches{}, time.Now(), time.Now()) // A second restore keeps it.
	if err := errors.Join(err, firstErr, secondErr); err != nil {
		h.t.Fatal(err)
	}
	restored := newTestHost(h.t)
	restored.config.GetReplacedWatches = func() []byte { return document }
	return restored
}

func TestRestoreKeepsWatchesAndDigests(t *testing.T) {
	keepSummary, writeOtherSlot := func(*ReplacedWatches) {}, newSet(keyInOtherSlot, "1", 0, 0)
	runWithWatch(t, false, map[string]func(*testHost, []Watch){
		"open watch": func(h *testHost, _ []Watch) {
			h = h.replaceShard(keepSummary)
			h.expectExec(ErrUnfinishedWatch, "app", nil, writeB)
			h.expectExec(ErrUnfinishedWatch, "app", h.watchAs("app", keyC), changeA)
			h.expectExec(nil, "app", h.watchAs("app", keyA), writeA, writeB)
			h.expectExec(ErrRepeatedExec, "app", nil, writeA, writeB)
			h.expectExec(nil, "app", nil, writeOtherSlot)
			h.expectExec(nil, "other", nil, writeB)
			time.Sleep(watchRetention)
			h.expectExec(nil, "app", nil, writeB)
		},
		"digests": func(h *testHost, watches []Watch) {
			failed := h.watchAs("app", keyA)
			h.expectExec(nil, "app", watches, writeA)
			h.expectExec(ErrWatchFailed, "app", failed, writeB)
			h = h.replaceShard(keepSummary)
			h.expectExec(ErrRepeatedExec, "app", nil, writeA)
			h.expectExec(ErrUnfinishedWatch, "app", nil, writeB)
			h.expectExec(nil, "app", nil, changeA)
		},
		"too many digests": func(h *testHost, _ []Watch) {
			for delta := range int64(2 * maxReplacedEntryCount) {
				h.expectExec(nil, "app", h.watchAs("app", keyB), newIncrement(keyB, delta))
			}
			h = h.replaceShard(keepSummary)
			for delta := range int64(2 * maxReplacedEntryCount) {
				h.expectExec(ErrRepeatedExec, "app", nil, newIncrement(keyB, delta))
			}
			h.expectExec(nil, "other", nil, writeB)
		},
		"unread shard": func(h *testHost, _ []Watch) {
			h = h.replaceShard(func(summary *ReplacedWatches) { summary.AddUnreadShard(0, base.SlotCount) })
			h.expectExec(ErrRepeatedExec, "other", nil, writeOtherSlot)
			h.expectExec(nil, "other", h.watchAs("other", keyInOtherSlot), writeOtherSlot)
		},
	})
}

// The follower of a replicaPair restarts before each command, so every state of a watch must be in its record.
func TestReplicasAgreeOnRandomWatchCommands(t *testing.T) {
	p, random := newReplicaPair(t), rand.New(rand.NewPCG(1, 1))
	watches, statuses := []Watch{{}}, map[Status]bool{}
	selectWatch := func() Watch { return watches[max(len(watches)-1-random.IntN(4), 0)] }
	selectIdentity := func() *execIdentity {
		return &execIdentity{User: []string{"app", "other"}[random.IntN(2)], Digest: random.Uint64N(2), ConnectionID: 1 + random.Uint64N(2)}
	}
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
		case choice == 12:
			p.apply(WatchEnd{Sequence: selectWatch().sequence, FailedExec: selectIdentity()}.encodeCommand())
		case choice == 13:
			kind := []commandKind{commandCloseExecBucket, commandRetireExecBucket}[random.IntN(2)]
			p.apply(encodeNumberCommand(kind, p.leader.execDigests.buckets.firstNumber+random.Uint64N(3)))
		default:
			check := &resendCheck{digest: random.Uint64N(2), otherWatches: []uint64{selectWatch().sequence}}
			if random.IntN(2) == 0 {
				check.identity, check.hasOpenWatch, check.fenceSequence = selectIdentity(), random.IntN(4) == 0, selectWatch().sequence*random.Uint64N(2)
			}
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

func TestWatchOfAnEarlierTermDoesNotUseTheWatchThatHasItsSequence(t *testing.T) {
	runWithWatch(t, false, map[string]func(*testHost, []Watch){"loaded from a cut": func(h *testHost, watches []Watch) {
		earlier := watches[0]
		earlier.term--
		h.expectExec(ErrWatchFailed, "other", []Watch{earlier}, writeA)
		h.Unwatch([]Watch{earlier})
		h.expectExec(nil, "app", watches, writeA)
	}})
}
