package frontend

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/txn"
)

// immediateStore completes every request at once, so that a benchmark measures only the front end.
type immediateStore struct{ *fakeStore }

func (immediateStore) SubmitWithin(_ int, requests ...*kv.Request) (count, readBytes int) {
	for _, request := range requests {
		request.Replies = append(request.Replies[:0], kv.ReplyOK)
		request.Done.Complete()
	}
	return len(requests), 0
}

func (immediateStore) Begin(request *txn.Request) *txn.Transaction {
	request.Reply = kv.ReplyOK
	request.Done.Complete()
	return nil
}

func BenchmarkCommand(b *testing.B) {
	benchmarkCommands(b)
}

func BenchmarkCommandOfConfinedUser(b *testing.B) {
	benchmarkCommands(b, "pay:", "journal:", "merchant", "account:")
}

func benchmarkCommands(b *testing.B, keyPrefixes ...string) {
	value := strings.Repeat("x", 100)
	for _, format := range []string{
		"SET account:%d " + value,
		"GET account:%d",
		"TXN pay:%[1]d IFGE account:%[1]d 5 INCRBY account:%[1]d -5 INCRBY merchant 5 SET journal:%[1]d " + value,
	} {
		for _, depth := range []int{1, 256} {
			b.Run(fmt.Sprint(format[:3], "/depth=", depth), func(b *testing.B) {
				f := newConfinedFixture(b, keyPrefixes...)
				f.server.store, f.server.transactions = immediateStore{}, immediateStore{}
				var request []byte
				for index := range depth {
					request = resp.AppendCommand(request, strings.Fields(fmt.Sprintf(format, index))...)
				}
				client, replies := f.connectTCP(), make([]byte, depth*len("+OK\r\n"))
				client.send("AUTH password").expect("+OK")
				b.ReportAllocs()
				b.ResetTimer()
				for count := 0; count < b.N; count += depth {
					if _, err := io.ReadFull(client.sendBytes(request).socket, replies); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
