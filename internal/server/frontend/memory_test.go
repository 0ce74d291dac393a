package frontend

import (
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

var largeValue = strings.Repeat("v", kv.MaxValueBytes)

// expectBoundedMemory checks, once the server is idle, that the values in flight fit in its memory.
func (f *fixture) expectBoundedMemory() {
	f.t.Helper()
	synctest.Wait()
	const maxBytes = testMemoryBytes * 5 / 4
	valueBytes := (f.store.countReads() + f.store.countHeld()) * kv.MaxValueBytes
	if usedBytes := f.server.Memory.GetUsedBytes(); usedBytes > maxBytes || valueBytes > maxBytes || usedBytes == 0 {
		f.t.Fatalf("%d bytes are charged and %d bytes of values were read, expected 1 to %d", usedBytes, valueBytes, maxBytes)
	}
}

func TestLargeRepliesTakeTurnsAndSmallRequestsPassThem(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.values["large"] = []byte(largeValue)
		var clients []*testClient
		for range 60 {
			clients = append(clients, f.connect().send("GET large"))
		}
		f.expectBoundedMemory()
		startTime := time.Now()
		f.connect().send("SET a 1", "GET a", "GET b").expect("+OK", `"1"`, `""`)
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("small requests took %v, expected no wait", elapsed)
		}
		var readers sync.WaitGroup
		for _, client := range clients {
			readers.Go(func() {
				if reply, err := client.replies.ReadReply(); len(reply.Text) != kv.MaxValueBytes {
					t.Errorf("reply = %.100s, %v, expected the value", reply.Text, err)
				}
			})
		}
		readers.Wait()
	})
}

func TestPipelinedLargeValuesStayWithinTheMemoryLimit(t *testing.T) {
	for name, prefix := range map[string][]string{"plain reads": nil, "reads of a pending write": {"SET large " + largeValue}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				if prefix == nil {
					f.store.values["large"] = []byte(largeValue)
				}
				f.store.hold()
				commands := append(prefix, slices.Repeat([]string{"GET large"}, 100)...)
				client := f.connect().send(commands...)
				f.expectBoundedMemory()
				f.store.release()
				for range commands {
					if reply, err := client.replies.ReadReply(); err != nil || reply.Kind == resp.KindError {
						t.Fatal(reply, err)
					}
				}
			})
		})
	}
}

func TestReplyThatOutgrewItsReservationIsRefused(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		client := f.connect().send("SET a 1")
		f.expectHeld(1)
		f.connect().send("SET a " + largeValue)
		f.expectHeld(2)
		client.send(slices.Repeat([]string{"GET a"}, 100)...)
		f.expectHeld(102)
		f.store.release()
		f.store.update(func() { f.store.readCount = 0 })
		f.expectBoundedMemory()
		client.expect(append(make([]string, 100), "-TRYAGAIN")...)
	})
}

func TestClientThatReadsNoRepliesIsClosed(t *testing.T) {
	runSimulated(t, Limits{WriteTimeout: 200 * time.Millisecond}, func(t *testing.T, f *fixture) {
		f.store.values["large"] = []byte(largeValue)
		f.connect().send(slices.Repeat([]string{"GET large"}, 1000)...)
		f.expectBoundedMemory()
		readCount := f.store.countReads()
		time.Sleep(stallTimeout / 2)
		synctest.Wait()
		if f.server.CountConnections() != 0 || f.store.countReads() > readCount+1 {
			t.Fatalf("connections = %d and further reads = %d, expected 0, and at most the read that was waiting", f.server.CountConnections(), f.store.countReads()-readCount)
		}
	})
}

func TestStalledClientsAreClosedOnlyIfOthersWait(t *testing.T) {
	partialSet := resp.AppendCommand(nil, "SET", "a", largeValue)[:1000]
	for name, test := range map[string]struct {
		request []byte
		count   int
	}{"unread reply": {resp.AppendCommand(nil, "GET", "large"), 15}, "incomplete request": {partialSet, 7}} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				f.store.values["large"] = []byte(largeValue)
				idle := f.connect()
				for range test.count {
					f.connect().sendBytes(test.request)
					synctest.Wait()
				}
				time.Sleep(5 * stallTimeout)
				if count := f.server.CountConnections(); count != test.count+1 {
					t.Fatalf("connection count = %d, expected %d while nobody waits", count, test.count+1)
				}
				f.connect().send("SET b " + largeValue).expect("+OK")
				idle.send("PING").expect("+PONG")
			})
		})
	}
}

func TestLargeRequestsTakeTurnsWithoutDeadlock(t *testing.T) {
	set := resp.AppendCommand(nil, "SET", "a", largeValue)
	for name, test := range map[string]struct {
		request  []byte
		expected []string
	}{
		"one value":      {slices.Repeat(set, 2), []string{"+OK", "+OK"}},
		"several values": {resp.AppendCommand(nil, "MSET", "a", largeValue, "a", largeValue, "a", largeValue), []string{"+OK"}},
		"MULTI":          {slices.Concat([]byte("MULTI\r\n"), set, set, []byte("EXEC\r\n")), []string{"+OK", "+QUEUED", "+QUEUED", "*[+OK +OK]"}},
	} {
		t.Run(name, func(t *testing.T) {
			runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
				f.store.hold()
				startTime, clients := time.Now(), make([]*testClient, 24)
				for index := range clients {
					clients[index] = f.connect()
					go func() { _, _ = clients[index].socket.Write(test.request) }()
				}
				synctest.Wait()
				// The limit, one overdraft, and the first buffer of each waiting connection.
				maxBytes := int64(testMemoryBytes + 2*resp.MaxRequestBytes + len(clients)*minShareBytes)
				if usedBytes := f.server.Memory.GetUsedBytes(); usedBytes > maxBytes {
					t.Errorf("memory = %d bytes, expected at most %d", usedBytes, maxBytes)
				}
				f.store.release()
				for _, client := range clients {
					client.expect(test.expected...)
				}
				if elapsed := time.Since(startTime); elapsed > 0 {
					t.Errorf("the requests waited %v for a timer", elapsed)
				}
			})
		})
	}
}

func TestRequestWithoutMemoryIsRefusedAndKeepsTheConnection(t *testing.T) {
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.values["large"] = []byte(largeValue)
		f.server.Memory.ChargeBytes(testMemoryBytes)
		defer f.server.Memory.ReleaseBytes(testMemoryBytes)
		client := f.connect()
		client.send("GET large", "SET a "+largeValue, "GET a").expect("-TRYAGAIN", "-TRYAGAIN", `""`)
		client.send("MULTI", "SET a 1", "SET a "+largeValue, "EXEC", "GET a").expect("+OK", "+QUEUED", "-TRYAGAIN", "-TRYAGAIN", `""`)
		client.send("SET a " + largeValue[:100_000]).expect("+OK")
		synctest.Wait()
		if idleBytes := f.server.Memory.GetUsedBytes() - testMemoryBytes; idleBytes > minShareBytes {
			t.Errorf("the idle connection holds %d bytes, expected at most %d", idleBytes, minShareBytes)
		}
	})
}

// Two of these requests fill over half of the memory, so the reader waits for the reply to the later ones.
func TestParsedRequestIsNotChargedBesideItsReservation(t *testing.T) {
	request := resp.AppendCommand(nil, "MSET", "a", largeValue, "a", largeValue, "a", largeValue)
	runSimulated(t, Limits{}, func(t *testing.T, f *fixture) {
		f.store.hold()
		defer f.store.release()
		for index := range 3 {
			f.connect().sendBytes(request)
			f.expectHeld(index + 1)
		}
		synctest.Wait()
		for _, connection := range f.server.listConnections() {
			if usedBytes, maxBytes := int(connection.memoryBytes.Load()), 5*len(request)/2; usedBytes > maxBytes {
				t.Errorf("connection memory = %d bytes, expected at most %d for the buffer and one copy", usedBytes, maxBytes)
			}
		}
	})
}
