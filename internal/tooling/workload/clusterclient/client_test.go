package clusterclient

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/resp"
)

// startServer runs a server that owns all slots. respond returns the encoded reply to each other
// command, or "" to close the connection.
func startServer(t testing.TB, respond func(name []byte) string) string {
	return startCountingServer(t, new(atomic.Int64), respond)
}

func startCountingServer(t testing.TB, slotMapCount *atomic.Int64, respond func(name []byte) string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	slotMap := fmt.Sprintf("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n$9\r\n127.0.0.1\r\n:%d\r\n", listener.Addr().(*net.TCPAddr).Port)
	serve := func(socket net.Conn) {
		defer func() { _ = socket.Close() }()
		for reader := resp.NewReplyReader(socket); ; {
			command, err := reader.ReadReply()
			if err != nil {
				return
			}
			reply := slotMap
			if name := command.Elements[0].Text; string(name) != "CLUSTER" {
				reply = respond(name)
			} else {
				slotMapCount.Add(1)
			}
			if _, err := socket.Write([]byte(reply)); err != nil || reply == "" {
				return
			}
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serve(socket)
		}
	}()
	return listener.Addr().String()
}

// sendWrite returns the text of the final reply or error.
func sendWrite(t *testing.T, options Options, timeout time.Duration) (string, *Request) {
	client, err := Connect(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	result := make(chan string)
	request := &Request{Command: resp.AppendCommand(nil, "SET", "key", "value"), Deadline: time.Now().Add(timeout)}
	request.OnDone = func(_ *Batch, reply resp.Reply, err error) {
		if err != nil {
			result <- "error: " + err.Error()
		} else {
			result <- reply.String()
		}
	}
	var batch Batch
	client.Send(&batch, request)
	batch.Flush()
	return <-result, request
}

func TestResendsReportWhetherAnEarlierSendMayBeApplied(t *testing.T) {
	other := startServer(t, func([]byte) string { return "+OK\r\n" })
	for _, test := range []struct {
		firstReply, expected string
		retryCount           int
		isAmbiguous          bool
	}{
		{"+OK\r\n", "+OK", 0, false},
		{"-TRYAGAIN busy\r\n", "+OK", 1, false},
		{"-MOVED 0 " + other + "\r\n", "+OK", 1, false},
		{"-UNKNOWN undecided\r\n", "+OK", 1, true},
		{"", "+OK", 1, true},
		{"-ERR syntax\r\n", "-ERR syntax", 0, false},
	} {
		var hasAnswered atomic.Bool
		address := startServer(t, func([]byte) string {
			if hasAnswered.Swap(true) {
				return "+OK\r\n"
			}
			return test.firstReply
		})
		result, request := sendWrite(t, Options{Addresses: []string{address}}, time.Minute)
		if result != test.expected || request.RetryCount != test.retryCount || request.IsAmbiguous != test.isAmbiguous {
			t.Errorf("result = %q after %d resends, ambiguous = %t, expected %+v", result, request.RetryCount, request.IsAmbiguous, test)
		}
	}
}

func TestSilentServerEndsTheRequestAsAmbiguous(t *testing.T) {
	address := startServer(t, func([]byte) string {
		<-t.Context().Done()
		return ""
	})
	result, request := sendWrite(t, Options{Addresses: []string{address}}, time.Millisecond)
	if !strings.Contains(result, "sent no reply") || !request.IsAmbiguous {
		t.Fatalf("result = %q, ambiguous = %t, expected an ambiguous timeout", result, request.IsAmbiguous)
	}
}

func TestWriteCompletesWithItsConfirmation(t *testing.T) {
	address := startServer(t, func(name []byte) string {
		if string(name) == "WAITAOF" {
			return "*2\r\n:1\r\n:1\r\n"
		}
		return "+OK\r\n"
	})
	options := Options{Addresses: []string{address}, ConfirmCommand: resp.AppendCommand(nil, "WAITAOF", "1", "1", "0")}
	if result, _ := sendWrite(t, options, time.Minute); result != "*[:1 :1]" {
		t.Fatalf("result = %q, expected the reply to WAITAOF", result)
	}
}

func TestOverloadCausesFewResendsAndNoRefresh(t *testing.T) {
	var slotMapCount atomic.Int64
	address := startCountingServer(t, &slotMapCount, func([]byte) string { return "-TRYAGAIN Not applied: " + pace.ErrOverloaded.Error() + "\r\n" })
	_, request := sendWrite(t, Options{Addresses: []string{address}}, time.Second)
	if mapCount := slotMapCount.Load(); mapCount != 1 || request.RetryCount > 7 {
		t.Errorf("%d slot maps and %d resends in 1 s, expected 1 and at most 7", mapCount, request.RetryCount)
	}
}

func TestKeyCountSurvivesAChangeOfLeader(t *testing.T) {
	var hasAnswered atomic.Bool
	client, err := Connect(t.Context(), Options{Addresses: []string{startServer(t, func([]byte) string {
		if hasAnswered.Swap(true) {
			return ":7\r\n"
		}
		return "-TRYAGAIN this node does not lead the group\r\n"
	})}})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if keyCount, err := client.CountKeys(t.Context()); keyCount != 7 {
		t.Errorf("key count = %d, %v, expected 7", keyCount, err)
	}
}

func TestUnavailableShardCausesFewResends(t *testing.T) {
	address := startCountingServer(t, new(atomic.Int64), func([]byte) string { return "-TRYAGAIN Not applied: no leader\r\n" })
	if _, request := sendWrite(t, Options{Addresses: []string{address}}, time.Second); request.RetryCount > 7 {
		t.Errorf("%d resends in 1 s, expected at most 7", request.RetryCount)
	}
}
