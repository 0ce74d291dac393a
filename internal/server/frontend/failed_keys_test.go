package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// finishHeld finishes the held call at index with err.
func (f *fakeStore) finishHeld(index int, err error) {
	f.update(func() {
		f.err = err
		f.held[index].apply()
		f.err, f.held = nil, append(f.held[:index], f.held[index+1:]...)
	})
}

func (f *fixture) setWritePause(isPaused bool) {
	editor := f.cluster.GetTopology().Edit()
	editor.SetDocument(writePauseKey, map[bool][]byte{true: []byte(`{"paused":true}`)}[isPaused])
	f.cluster.topology.Store(editor.Topology)
}

func TestCommandsBehindAFailedWriteOfTheirKeyAreRefused(t *testing.T) {
	manyKeys := strings.Repeat(" a", maxOrderedKeyCount+1)
	for name, test := range map[string]struct {
		err                error
		commands, expected []string
	}{
		"refused": {
			kv.ErrConflict,
			[]string{"SET a 1", "GET a", "TXN 1 SET a 2 SET b 2", "SET b 3", "GET c", "TXN 2 GET a"},
			[]string{"-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", `""`, "-TRYAGAIN"},
		},
		"undecided": {
			multiraft.ErrUnknown,
			[]string{"TXN 1 SET a 1", "GET a", "TXN 2 SET a 2", "SET a 3", "TXN 3 GET a", "SET b 1", "PREFIXSCAN {a}"},
			[]string{"-UNKNOWN", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "+OK", "-TRYAGAIN"},
		},
		"before untracked keys": {multiraft.ErrUnknown, []string{"TXN 1 SET a 1", "DEL" + manyKeys}, []string{"-UNKNOWN", "-TRYAGAIN"}},
		"final error":           {errSyntax, []string{"TXN 1 SET a 1", "SET a 2"}, []string{"-ERR", "+OK"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
				f.store.hold()
				client := f.connect().send(test.commands...)
				synctest.Wait()
				f.store.finishHeld(0, test.err)
				f.store.release()
				client.expect(test.expected...)
				client.send("SET a 4", "TXN 1 SET a 5 SET b 5", "GET a").expect("+OK", "+OK", `"5"`)
			})
		})
	}
}

func TestWriteBehindOneThatWasNotAdmittedIsRefusedUnlessTheyCommute(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("SET c 1")
		f.expectHeld(1)
		f.setWritePause(true)
		client.send("SET a 1", "TXN 1 INCRBY b 1")
		synctest.Wait()
		f.setWritePause(false)
		client.send("SET a 2", "TXN 2 INCRBY b 1", "SET b 1")
		synctest.Wait()
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "+OK", "-TRYAGAIN")
	})
}

// Node 3 leads the key a, and node 1 the id b.
func TestRedirectedWriteOrMultiRefusesItsKeyThroughoutALongPipeline(t *testing.T) {
	f := newFixture(t, newFakeCluster(3, 3), Limits{}, auth.Security{})
	const debit, paddingCount = "TXN b IFGE a 1", 5000
	f.connect().send("MULTI", "INCR a", "EXEC", debit).expect("+OK", "-MOVED", "-EXECABORT", "-TRYAGAIN")
	f.connect().send(slices.Concat([]string{"INCR a"}, slices.Repeat([]string{"PING"}, paddingCount), []string{debit})...).
		expect(slices.Concat([]string{"-MOVED"}, slices.Repeat([]string{"+PONG"}, paddingCount), []string{"-TRYAGAIN"})...)
}

func TestRefusedDeferredTransactionPassesOnItsPredecessors(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("TXN 1 INCRBY a 9", "SET b open", "TXN 2 IFEQ b open IFGE a 1 INCRBY a -1", "TXN 3 IFGE a 1 INCRBY a -1")
		f.expectHeld(2)
		f.setWritePause(true)
		f.store.finishHeld(1, nil)
		f.expectHeld(1)
		f.setWritePause(false)
		client.send("TXN 4 IFGE a 1 INCRBY a -1")
		f.expectHeld(2)
		if actual, expected := fmt.Sprint(f.store.predecessorIDs), "map[4:[1]]"; actual != expected {
			t.Fatalf("predecessors = %s, expected %s", actual, expected)
		}
	})
}

func TestWatchedExecGetsNullInPlaceOfARefusal(t *testing.T) {
	f := newFixture(t, newFakeCluster(3, 3), Limits{}, auth.Security{})
	client, null := f.connect(), resp.Reply{Kind: resp.KindNull}.String()
	client.send("WATCH b").expect("+OK")
	f.setWritePause(true)
	client.send("MULTI", "SET b 1", "EXEC").expect("+OK", "+QUEUED", null)
	f.setWritePause(false)

	client.send("WATCH b").expect("+OK")
	f.store.update(func() { f.store.err = multiraft.ErrNotProposed })
	client.send("MULTI", "SET b 1", "EXEC").expect("+OK", "+QUEUED", null)
	f.store.update(func() { f.store.err = multiraft.ErrUnknown })
	client.send("WATCH b", "MULTI", "SET b 1", "EXEC").expect("+OK", "+OK", "+QUEUED", "-UNKNOWN")
	f.store.update(func() { f.store.err = nil })

	// Node 3 leads the key a. Only a MULTI that was sent before the redirect depends on that WATCH.
	client.send("WATCH a", "MULTI", "SET b 1", "EXEC").expect("-MOVED", "+OK", "+QUEUED", null)
	client.send("WATCH a").expect("-MOVED")
	client.send("MULTI", "SET b 1", "EXEC").expect("+OK", "+QUEUED", "*[+OK]")

	client.send("WATCH b", "MULTI", "SET b 1", "SET a 1", "EXEC").expect("+OK", "+OK", "+QUEUED", "+QUEUED", "-CROSSSLOT")

	client.send("WATCH b").expect("+OK")
	f.cluster.setLeader(1, 2, 0)
	client.send("MULTI", "SET b 1", "SET b 2", "EXEC", "GET b").expect("+OK", "+QUEUED", "+QUEUED", null, "-MOVED")
}

func TestMultiAndExecAreNotDiscardedForLackOfMemory(t *testing.T) {
	request := []byte{}
	for _, command := range []string{"MULTI", "SET a 1", "EXEC"} {
		request = resp.AppendCommand(request, strings.Fields(command)...)
	}
	for _, splitOffset := range []int{len("*1\r\n$5\r\nM"), len(request) - len("XEC\r\n")} {
		runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
			client := f.connect()
			client.send("PING").expect("+PONG")
			connection := f.server.listConnections()[0]
			connection.addMemory(testMemoryBytes)
			client.sendBytes(request[:splitOffset])
			synctest.Wait()
			client.sendBytes(request[splitOffset:]).expect("+OK", "+QUEUED", "")
			connection.addMemory(-testMemoryBytes)
			client.send("PING").expect("+PONG")
		})
	}
}

// Node 1 leads the slot of {b} at first.
func TestRefusedMultiRefusesLaterWritesOfAllItsKeys(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.store.hold()
		client := f.connect().send("SET {b}held 1", "MULTI", "SET {b}before 1")
		f.expectHeld(1)
		f.cluster.setLeader(1, 2, 0)
		client.send("SET {b}refused 1")
		synctest.Wait()
		f.cluster.setLeader(1, 1, 0)
		client.send("SET {b}after 1", "EXEC", "SET {b}before 2", "SET {b}refused 2", "SET {b}after 2", "SET {b}other 2")
		synctest.Wait()
		f.store.release()
		client.expect("+OK", "+OK", "+QUEUED", "-MOVED", "+QUEUED", "-EXECABORT", "-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "+OK")
	})
}

// A client follows each redirect at once, so a later command must not be sent to another node than an earlier one.
func TestRedirectDoesNotLetACommandPassAFailedWriteOfItsKey(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.store.hold()
		client := f.connect().send("SET {b}held 1")
		f.expectHeld(1)
		f.setWritePause(true)
		client.send("SET {b}paused 1")
		synctest.Wait()
		f.setWritePause(false)
		f.cluster.setLeader(1, 2, 0)
		client.send("SET {b}paused 2", "SET {b}moved 1", "SET {b}moved 2")
		synctest.Wait()
		f.cluster.setLeader(1, 3, 0)
		client.send("SET {b}moved 3", "SET {b}other 1")
		synctest.Wait()
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", "-TRYAGAIN", "-MOVED", "-MOVED", "-TRYAGAIN", "-MOVED")
		client.send("SET {b}moved 4").expect("-MOVED")
	})
}

func runSimulatedOnThreeNodes(t *testing.T, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) }) // Lets the timers of closed connections end.
		test(newFixture(t, newFakeCluster(3, 3), Limits{}, auth.Security{}))
	})
}

func TestMultiThatWasDiscardedForMemoryRefusesLaterWrites(t *testing.T) {
	runSimulated(t, Limits{}, func(_ *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("SET held 1", "MULTI", "SET a 1")
		f.expectHeld(1)
		f.server.listConnections()[0].multi.discardQueue(errNoMemory)
		client.send("EXEC", "SET a 2")
		synctest.Wait()
		f.store.release()
		client.expect("+OK", "+OK", "+QUEUED", "-TRYAGAIN", "-TRYAGAIN")
	})
}

func TestRedirectDoesNotPassAWriteThatFailsLater(t *testing.T) {
	for name, test := range map[string]struct {
		err                error
		commands, expected []string
	}{
		"refused":    {kv.ErrConflict, []string{"SET b 2", "GET b", "SET {b}other 1"}, []string{"-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN", "-MOVED"}},
		"undecided":  {multiraft.ErrUnknown, []string{"GET b", "SET b 2"}, []string{"-UNKNOWN", "-TRYAGAIN", "-TRYAGAIN"}},
		"redirected": {multiraft.ErrNotLeader, []string{"SET b 2"}, []string{"-MOVED", "-MOVED"}},
		"applied":    {nil, []string{"SET b 2"}, []string{"+OK", "-MOVED"}},
		"transitive": {kv.ErrConflict, []string{"DEL b {b}c", "SET {b}c 1"}, []string{"-TRYAGAIN", "-TRYAGAIN", "-TRYAGAIN"}},
		"queued": {
			kv.ErrConflict,
			[]string{"MULTI", "SET {b}c 1", "SET b 2", "EXEC", "SET {b}c 2", "MULTI", "SET a 1", "EXEC"},
			[]string{"-TRYAGAIN", "+OK", "-TRYAGAIN", "-TRYAGAIN", "-EXECABORT", "-TRYAGAIN", "+OK", "-MOVED", "-EXECABORT"},
		},
		"queued behind a redirect": {
			multiraft.ErrNotLeader,
			[]string{"MULTI", "SET b 2", "EXEC", "SET b 3"},
			[]string{"-MOVED", "+OK", "-MOVED", "-EXECABORT", "-MOVED"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedOnThreeNodes(t, func(f *fixture) {
				f.store.hold()
				client := f.connect().send("SET b 1")
				f.expectHeld(1)
				f.cluster.setLeader(1, 2, 0)
				client.send(test.commands...)
				synctest.Wait()
				f.store.finishHeld(0, test.err)
				client.expect(test.expected...)
				client.send("SET b 4").expect("-MOVED")
			})
		})
	}
}

func TestSubmittedWriteIsNotRedirectedPastARefusedOne(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.store.hold()
		client := f.connect().send("SET b 1", "SET b 2")
		f.expectHeld(2)
		f.cluster.setLeader(1, 2, 0)
		f.store.finishHeld(0, multiraft.ErrNotProposed)
		f.store.finishHeld(0, multiraft.ErrNotLeader)
		client.expect("-TRYAGAIN", "-TRYAGAIN")
	})
}

func TestBusyKeyIsRedirectedAfterTheReplyOfItsRefusedWrite(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.store.hold()
		client := f.connect().send("SET b 1", "SET {b}held 1")
		f.expectHeld(2)
		f.cluster.setLeader(1, 2, 0)
		client.send("SET b 2")
		synctest.Wait()
		f.store.finishHeld(0, kv.ErrConflict)
		client.expect("-TRYAGAIN")
		client.send("SET b 3")
		synctest.Wait()
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", "-MOVED")
	})
}

// The queue of a shard reports a refusal before it completes the request, and checks later requests before it proposes them.
func TestRefusalInTheQueueRefusesOnlyLaterRequestsOfItsKeys(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		commands := []string{"DEL {t}a {t}b", "SET {t}a 1", "GET {t}b", "DEL {t}b", "DEL {t}a {t}c", "DEL {t}c"}
		client := f.connect().send(commands...)
		f.expectHeld(len(commands))
		synctest.Wait()
		getOrder := func(index int) multiraft.OrderChecker {
			return f.server.listConnections()[0].pipeline.findInRing(uint64(index + 1)).request.Order
		}
		getOrder(1).RecordFailure(multiraft.ErrDiskFull)
		errs := []error{getOrder(0).CheckOrder(), multiraft.ErrDiskFull}
		for index := len(errs); index < len(commands); index++ {
			errs = append(errs, getOrder(index).CheckOrder())
		}
		for _, err := range errs {
			f.store.finishHeld(0, err)
		}
		f.store.release()
		client.expect("+OK", "-TRYAGAIN", `""`, "+OK", "-TRYAGAIN", "-TRYAGAIN")
		client.send("DEL {t}a", "DEL {t}c").expect("+OK", "+OK")
	})
}

func TestRedirectOfUnknownKeysDoesNotPassAFailedTransaction(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.store.hold()
		client := f.connect().send("TXN b SET a 1", "MULTI", "SET {a}other 1", "SET a 2", "EXEC")
		synctest.Wait()
		f.store.finishHeld(0, multiraft.ErrUnknown)
		client.expect("-UNKNOWN", "+OK", "-TRYAGAIN", "-TRYAGAIN", "-EXECABORT")
		client.send("TXN b SET a 1", "PREFIXSCAN {a}")
		synctest.Wait()
		f.store.finishHeld(0, multiraft.ErrUnknown)
		client.expect("-UNKNOWN", "-TRYAGAIN")
	})
}

func TestIdleConnectionReleasesItsFailedKeys(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.connect().send("SET a 1").expect("-MOVED")
		synctest.Wait()
		if f.server.listConnections()[0].pipeline.failedKeys.isInUse.Load() {
			t.Error("failedKeys.isInUse = true, expected false")
		}
	})
}

func TestConnectionThatIdlesInsideARequestMergesItsFailedKeys(t *testing.T) {
	deletion := "DEL b"
	for index := range 2 * maxIdleFailedKeyCount {
		deletion += fmt.Sprint(" {b}", index)
	}
	for name, test := range map[string]struct {
		leader   base.NodeID
		err      error
		expected [2]string
	}{
		"refused":                 {1, kv.ErrConflict, [2]string{"-TRYAGAIN", "-TRYAGAIN"}},
		"refused before a change": {2, kv.ErrConflict, [2]string{"-TRYAGAIN", "-TRYAGAIN"}},
		"redirected":              {2, multiraft.ErrNotLeader, [2]string{"-MOVED", "-MOVED"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedOnThreeNodes(t, func(f *fixture) {
				f.store.hold()
				client := f.connect().send(deletion).sendBytes([]byte("*3\r\n$3\r\nSET\r\n$1\r\nb\r\n$2\r\n1"))
				f.expectHeld(1)
				f.cluster.setLeader(1, test.leader, 0)
				f.store.finishHeld(0, test.err)
				f.store.release()
				client.expect(test.expected[0])
				time.Sleep(2 * failedKeyMergeDelay)
				p := &f.server.listConnections()[0].pipeline
				p.mutex.Lock()
				keyCount := len(p.failedKeys.entries)
				p.mutex.Unlock()
				if keyCount > maxIdleFailedKeyCount {
					t.Errorf("keyCount = %d, expected at most %d", keyCount, maxIdleFailedKeyCount)
				}
				client.sendBytes([]byte("2\r\n")).expect(test.expected[1])
				client.send("SET b 3").expect(map[base.NodeID]string{1: "+OK", 2: "-MOVED"}[test.leader])
			})
		})
	}
}

func TestRefusedRedirectDoesNotEndTheRefusalsOfAnotherFailure(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.cluster.setLeader(3, 1, 0)
		f.store.hold()
		client := f.connect().send("SET b 1", "SET {a}undecided 1")
		f.expectHeld(2)
		f.cluster.setLeader(1, 2, 0)
		client.send("SET b 2")
		synctest.Wait()
		f.store.finishHeld(0, kv.ErrConflict)
		client.expect("-TRYAGAIN")
		client.send("TXN a SET {a}other 1", "DEL {a}other {a}undecided")
		f.expectHeld(2)
		f.store.finishHeld(0, multiraft.ErrUnknown)
		client.expect("-UNKNOWN", "-TRYAGAIN")
		f.store.release()
		client.expect("", "-TRYAGAIN")
	})
}

func TestFailureIsSentBeforeALaterReplyWaitsForALeader(t *testing.T) {
	runSimulatedOnThreeNodes(t, func(f *fixture) {
		f.cluster.setLeader(3, 1, 0)
		f.store.hold()
		client, startTime := f.connect().send("SET a 1", "SET b 1"), time.Now()
		f.expectHeld(2)
		f.cluster.setLeader(1, 0, 0)
		f.store.finishHeld(1, multiraft.ErrNotLeader)
		f.store.finishHeld(0, kv.ErrConflict)
		client.expect("-TRYAGAIN")
		if delay := time.Since(startTime); delay != 0 {
			t.Errorf("delay of the failure = %s, expected 0: a write that arrives meanwhile passes it", delay)
		}
		client.expect("-TRYAGAIN")
	})
}

func TestFailedKeysOfBusyConnectionsAreBounded(t *testing.T) {
	const maxKeyCount, keysPerCommand = testMemoryBytes / 2 / failedKeyBytes, 1000
	deletion := "DEL b"
	for index := range keysPerCommand {
		deletion += fmt.Sprint(" {b}", index)
	}
	for name, test := range map[string]struct {
		otherKeyCount int64 // of other connections
		leader        base.NodeID
		// expected is the reply to a write of a key that has not failed.
		expected string
	}{
		"below the limit":          {0, 1, "+OK"},
		"redirect below the limit": {0, 2, "-MOVED"},
		"at the limit":             {maxKeyCount, 1, "-TRYAGAIN"},
		"redirect at the limit":    {maxKeyCount, 2, "-TRYAGAIN"},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulatedOnThreeNodes(t, func(f *fixture) {
				f.server.failedKeyCount.Store(test.otherKeyCount)
				f.store.hold()
				client := f.connect().send(deletion).sendBytes([]byte("SET b"))
				f.expectHeld(1)
				f.cluster.setLeader(1, test.leader, 0)
				f.store.finishHeld(0, kv.ErrConflict)
				f.store.release()
				client.expect("-TRYAGAIN")
				synctest.Wait()
				keyCount := len(f.server.listConnections()[0].pipeline.failedKeys.entries)
				chargedCount := f.server.failedKeyCount.Load() - test.otherKeyCount
				if isKept := test.otherKeyCount == 0; keyCount > maxIdleFailedKeyCount != isKept || chargedCount > 2*keysPerCommand != isKept {
					t.Errorf("keyCount = %d and chargedCount = %d, expected isKept = %t", keyCount, chargedCount, isKept)
				}
				client.sendBytes([]byte(" 2\r\nSET {b}other 2\r\n")).expect("-TRYAGAIN", test.expected)
				client.send("SET b 3").expect(map[base.NodeID]string{1: "+OK", 2: "-MOVED"}[test.leader])
				synctest.Wait()
				if chargedCount := f.server.failedKeyCount.Add(-test.otherKeyCount); chargedCount != 0 {
					t.Errorf("chargedCount of the idle connection = %d, expected 0", chargedCount)
				}
				client.sendBytes([]byte(deletion + "\r\nSET b")).expect("") // The fixture checks the charge after Close.
			})
		})
	}
}
