package batchclient

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"
)

// connectToMock returns a client of one server, whose replies come from getReply. One without a final CRLF ends its connection.
func connectToMock(t *testing.T, getReply func(request string) string) *Client {
	serve := func(connection net.Conn) {
		defer connection.Close()
		for buffer := make([]byte, 1<<16); ; {
			count, err := connection.Read(buffer)
			reply := "-ERR unknown command\r\n"
			if request := string(buffer[:count]); !strings.Contains(request, "hello") && !strings.Contains(request, "command") {
				reply = getReply(request)
			}
			if _, writeErr := connection.Write([]byte(reply)); err != nil || writeErr != nil || !strings.HasSuffix(reply, "\r\n") {
				return
			}
		}
	}
	client := New(redis.ClusterOptions{
		Protocol: 2, DisableIdentity: true,
		ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) {
			return []redis.ClusterSlot{{End: 16383, Nodes: []redis.ClusterNode{{Addr: "127.0.0.1:1"}}}}, nil
		},
		Dialer: func(context.Context, string, string) (net.Conn, error) {
			local, remote := net.Pipe()
			go serve(remote)
			return local, nil
		},
	}, 1, "tool")
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestTruncatedReplyIsReadAgain(t *testing.T) {
	var requestCount atomic.Int64
	client := connectToMock(t, func(string) string {
		if requestCount.Add(1) == 1 {
			return "$5\r\nval"
		}
		return "$5\r\nvalue\r\n"
	})
	request := &Request{Arguments: []any{"get", "key"}}
	if err := client.SendRequests(t.Context(), []*Request{request}); err != nil || request.Reply != "value" {
		t.Errorf("reply = %q with error %v, expected the whole value", request.Reply, err)
	}
}

func TestIDOfAConfinedUserStartsWithItsKey(t *testing.T) {
	client := connectToMock(t, func(request string) string {
		if strings.Contains(request, "\nloyalty:") {
			return "+OK\r\n"
		}
		return "-NOPERM denied\r\n"
	})
	for key, isPermitted := range map[string]bool{"loyalty:1": true, "loyalty:2": true, "other": false} {
		request := client.NewTransaction([]byte(key), "write")
		if err := client.SendRequests(t.Context(), []*Request{request}); (err == nil) != isPermitted || !strings.HasPrefix(fmt.Sprint(request.Arguments[1]), key) {
			t.Errorf("key %s has the id %s and the error %v, expected the key as its prefix, and success: %t", key, request.Arguments[1], err, isPermitted)
		}
	}
}
