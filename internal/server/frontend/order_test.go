package frontend

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

func TestReadBehindHeldWriteSeesItAndOtherConnectionsDoNotWait(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		writer := f.connect()
		writer.send("SET a 1", "SET b 1").expect("+OK", "+OK")
		f.store.hold()
		writer.send("GET a", "SET a 2", "GET a", "GET b", "SET a 3", "PING", "GET a", "SET b 2").expect(`"1"`)
		f.expectHeld(5) // Three writes and the two reads of a.
		f.connect().send("GET a").expect(`"1"`)
		f.store.release()
		writer.expect("+OK", `"2"`, `"1"`, "+OK", "+PONG", `"3"`, "+OK")
	})
}

func TestPipelinedCallsOverlapUnlessTheyConflict(t *testing.T) {
	for _, test := range []struct {
		first, second string
		heldCount     int
	}{
		{"TXN 1 IFGE b 1 INCRBY b -1 INCRBY a 1", "TXN 2 IFGE c 1 INCRBY c -1 INCRBY a 1", 2},
		{"TXN 1 IFGE a 1 SET b x", "TXN 2 IFGE a 2 SET c x", 2},
		{"TXN 1 INCRBY a 1", "TXN 2 IFGE a 1 INCRBY a -1", 2},
		{"TXN 1 IFGE a 1 INCRBY a -1", "TXN 2 IFGE a 1 INCRBY a -1", 2},
		{"TXN 1 IFGE a 1", "SET a x", 1},
		{"TXN 1 INCRBY a 1", "TXN 1 INCRBY a 1", 1},
		{"TXN 1 INCRBY a 1", "TXN 2 INCRBY a 1 SET a x", 1},
		{"TXN 1 SET a x", "TXN 2 INCRBY a 1", 1},
		{"TXN 1 INCRBY a 1", "SET a x", 1},
		{"TXN a INCRBY b 1", "SET a x", 2},
		{"SET a x", "TXN 1 INCRBY a 1", 1},
		{"SET a x", "TXN 1 INCRBY b 1", 2},
	} {
		t.Run(test.first+" then "+test.second, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				f.store.hold()
				client := f.connect().send(test.first, test.second)
				f.expectHeld(test.heldCount)
				f.store.release()
				client.expect("+OK", "+OK")
			})
		})
	}
}

func TestConflictDelaysOnlyTheCallsOnItsKeys(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("TXN 1 SET a 1", "GET a", "TXN 2 SET b 1", "SET b 2", "GET b", "SET c 1", "SET a 2")
		f.expectHeld(3)
		// The next request overwrites the reader's buffer, from which the deferred calls were parsed.
		client.send("SET d " + strings.Repeat("x", 1000))
		f.expectHeld(4)
		f.store.release()
		client.expect("+OK", `"1"`, "+OK", "+OK", `"2"`, "+OK", "+OK", "+OK")
		client.send("GET a").expect(`"2"`)
	})
}

func TestCallWithVeryManyKeysRunsAlone(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("TXN 1 SET a 1", "DEL"+strings.Repeat(" a", maxOrderedKeyCount+1), "TXN 2 SET a 2")
		for range 3 {
			f.expectHeld(1)
			f.store.releaseOne(rand.New(rand.NewPCG(0, 0)))
			client.expect("+OK")
		}
	})
}

func TestBoundsAndIncrementsListTheirPredecessors(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		f.connect().send("TXN 1 INCRBY a 1", "TXN 2 INCRBY a 1", "TXN 3 IFGE a 2 INCRBY a -2", "TXN 4 INCRBY a 1", "TXN 5 INCRBY a 1", "TXN 6 IFGE a 1", "TXN 7 IFGE b 1")
		f.expectHeld(7)
		if actual, expected := fmt.Sprint(f.store.predecessorIDs), "map[3:[1 2] 4:[3] 5:[3] 6:[3 4 5]]"; actual != expected {
			t.Fatalf("predecessors = %s, expected %s", actual, expected)
		}
	})
}

func TestIncrementAfterAnIncrementMayOvertake(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		f.connect().send("TXN 1 INCRBY a 1", "TXN 2 INCRBY b 1 INCRBY a 1", "TXN 3 INCRBY a 1", "TXN 4 IFGE a 1 INCRBY a -1", "TXN 5 INCRBY a 1")
		f.expectHeld(5)
		if actual, expected := fmt.Sprintf("%q", f.store.overtakingEvents), `["2 follows 1" "2 flags a" "3 follows 2" "3 flags a"]`; actual != expected {
			t.Fatalf("overtakingEvents = %s, expected %s", actual, expected)
		}
	})
}

// The first debit is answered early, as by TRYAGAIN. Only it links the second debit to the credit.
func TestAnsweredTransactionStaysAPredecessorUntilEarlierOnesFinish(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("TXN 1 INCRBY a 1", "TXN 2 IFGE a 1 INCRBY a -1")
		f.expectHeld(2)
		f.store.update(func() {
			f.store.held[1].apply()
			f.store.held = f.store.held[:1]
		})
		client.send("TXN 3 IFGE a 1 INCRBY a -1")
		f.expectHeld(2)
		if actual, expected := fmt.Sprint(f.store.predecessorIDs), "map[2:[1] 3:[2]]"; actual != expected {
			t.Fatalf("predecessors = %s, expected %s", actual, expected)
		}
	})
}

// TestRandomPipelineHasTheRepliesOfRequestOrder finishes transactions in random order, and logged
// requests in the order of their submission, as the services do.
func TestRandomPipelineHasTheRepliesOfRequestOrder(t *testing.T) {
	for seed := range uint64(20) {
		runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
			t.Logf("seed %d", seed)
			random, values := rand.New(rand.NewPCG(seed, 0)), map[int]string{}
			var commands, expected []string
			for index := range 400 {
				key, otherKey, value := random.IntN(6), random.IntN(6), fmt.Sprint(index)
				switch random.IntN(3) {
				case 0:
					commands, expected = append(commands, fmt.Sprint("GET ", key)), append(expected, `"`+values[key]+`"`)
				case 1:
					commands, expected, values[key] = append(commands, fmt.Sprintf("SET %d %s", key, value)), append(expected, "+OK"), value
				default:
					commands = append(commands, fmt.Sprintf("TXN %s SET %d %s SET %d %s", value, key, value, otherKey, value))
					expected, values[key], values[otherKey] = append(expected, "+OK"), value, value
				}
			}
			f.store.hold()
			client := f.connect().send(commands...)
			for synctest.Wait(); f.store.countHeld() > 0; synctest.Wait() {
				f.store.releaseOne(random)
			}
			client.expect(expected...)
		})
	}
}

func TestWatchedKeysMustBeInTheShardOfExec(t *testing.T) {
	// Of 4 shards, a and d are in shards 4 and 3, and b and f in different slots of shard 1.
	client := newSingleNodeFixture(t, Limits{}).connect()
	client.send("WATCH b", "MULTI", "SET f 1", "EXEC").expect("+OK", "+OK", "+QUEUED", "*[+OK]")
	client.send("WATCH a", "MULTI", "SET d 1", "EXEC").expect("+OK", "+OK", "+QUEUED", "-CROSSSLOT")
	client.send("MULTI", "SET b 1", "SET f 1", "EXEC").expect("+OK", "+QUEUED", "+QUEUED", "-CROSSSLOT")
}

func TestReadsKeepTheirPositionAroundTransaction(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		client := f.connect()
		client.send("GET a", "TXN 1 SET a 1").expect(`""`, "+OK")
		f.store.hold()
		client.send("TXN 2 SET a 2", "GET a")
		f.expectHeld(1)
		f.store.release()
		client.expect("+OK", `"2"`)
	})
}

func TestDeepPipelineIsSentBeforeAnyReplyIsRead(t *testing.T) {
	f := newSingleNodeFixture(t, Limits{})
	var commands, expected []string
	for index := range 30_000 {
		commands = append(commands, fmt.Sprintf("SET key%d %d", index%1000, index), fmt.Sprintf("GET key%d", index%1000))
		expected = append(expected, "+OK", fmt.Sprintf(`"%d"`, index))
	}
	client := f.connectTCP().send(commands...)
	if err := client.socket.(*net.TCPConn).CloseWrite(); err != nil {
		t.Fatal(err)
	}
	client.expect(expected...)
	client.expectClosed()
}

func TestCloseAnswersSubmittedWritesAndRefusesDeferredOnes(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("SET a 1", "TXN 1 SET a 2")
		f.expectHeld(1)
		go f.server.Close()
		f.expectHeld(1)
		f.store.release()
		client.expect("+OK", "-TRYAGAIN")
		client.expectClosed()
	})
}

// FuzzCommands checks that every request gets exactly one well-formed reply.
func FuzzCommands(f *testing.F) {
	for _, command := range commandsByName {
		name := strings.ReplaceAll(command.name, "|", " ")
		f.Add(name + "\n" + name + " 1\n" + name + " a 1\nMULTI\n" + name + " a 1 1\nEXEC")
	}
	f.Add("WATCH a\nMULTI\nSET a b EX 1 NX GET\nUNWATCH\nEXEC\nTXN 1 IFGE a 1 DEL b\nHELLO 3 SETNAME a\nSCAN 0 MATCH * COUNT 1")
	f.Fuzz(func(t *testing.T, script string) {
		commands := slices.DeleteFunc(strings.Split(script, "\n"), func(line string) bool {
			words := strings.Fields(line)
			return len(words) == 0 || strings.EqualFold(words[0], "quit") || isHTTPRequest([]byte(words[0]))
		})
		client := newSingleNodeFixture(t, Limits{}).connect().send(append(commands, "QUIT")...)
		client.expect(append(make([]string, len(commands)), "+OK")...)
		client.expectClosed()
	})
}

func TestEveryCommandIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/commands.md")
	if err != nil {
		t.Fatal(err)
	}
	for name := range commandsByName {
		if !regexp.MustCompile("`" + strings.ReplaceAll(strings.ToUpper(name), "|", "[^`]*") + `\b`).Match(page) {
			t.Errorf("docs/commands.md lacks the command %s", name)
		}
	}
}
