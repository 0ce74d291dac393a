package frontend

import (
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/shard/kv"
)

func TestUnreadWriteDoesNotPassAFailedWrite(t *testing.T) {
	waitUntil := func(isTrue func() bool) {
		for deadline := time.Now().Add(testTimeout); !isTrue(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("the condition is false after %s", testTimeout)
			}
		}
	}
	// The reader waits in WATCH.
	readInput, unreadInput := []byte("TXN 1 SET a 1\r\nTXN 2 SET held 1\r\nWATCH other\r\n"), []byte("SET a 2\r\nSET b 2\r\n")
	f := newSingleNodeFixture(t, Limits{})
	f.store.hold()
	client := f.connectTCP().sendBytes(readInput)
	waitUntil(func() bool { return f.store.countHeld() == 2 })
	client.sendBytes(unreadInput)
	socket, totalBytes := f.server.listConnections()[0].tcpSocket, len(readInput)+len(unreadInput)
	waitUntil(func() bool { return getTotalReceivedBytes(socket) == uint64(totalBytes) })
	f.store.finishHeld(0, kv.ErrConflict)
	client.expect("-TRYAGAIN")
	f.store.release()
	client.expect("+OK", "+OK", "-TRYAGAIN", "+OK")
	client.send("SET a 3").expect("+OK")
}
