package frontend

import (
	"net"
	"testing"
	"time"
)

func TestSentBytesAreKnownUnlessTheReceiveBufferIsFull(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer sender.Close()
	receiver, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer receiver.Close()
	if _, isKnown := getTotalSentBytes(receiver); !isKnown {
		t.Error("isKnown = false with an empty buffer, expected true")
	}
	go func() { _, _ = sender.Write(make([]byte, 32<<20)) }()
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if _, isKnown := getTotalSentBytes(receiver); !isKnown {
			return
		}
	}
	t.Error("isKnown = true with a full buffer, expected false")
}
