package frontend

import (
	"net"
	"testing"
	"time"
)

func openSocketPair(t *testing.T) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	if sender, err = net.Dial("tcp", listener.Addr().String()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = sender.Close() })
	if receiver, err = listener.Accept(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = receiver.Close() })
	return sender, receiver
}

func TestSentBytesAreKnownUnlessTheReceiveBufferIsFull(t *testing.T) {
	sender, receiver := openSocketPair(t)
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

// The input of a bulk loader fills the buffers for as long as the load lasts, but no byte stays there that long.
func TestBacklogOfABlockedSenderIsNoOlderThanItsBuffers(t *testing.T) {
	sender, receiver := openSocketPair(t)
	go func() { _, _ = sender.Write(make([]byte, 32<<20)) }()
	for deadline, isKnown := time.Now().Add(testTimeout), true; isKnown; time.Sleep(time.Millisecond) {
		if _, isKnown = getTotalSentBytes(receiver); time.Now().After(deadline) {
			t.Fatalf("the receive buffer is not full after %v", testTimeout)
		}
	}
	c, startTime := &connection{tcpSocket: receiver}, time.Now()
	receivedBytes := getTotalReceivedBytes(receiver)
	c.advanceBacklogTime()
	c.totalReadBytes = receivedBytes
	if c.advanceBacklogTime(); !c.admission.backlogTime.IsZero() {
		t.Errorf("backlogTime = %v within the buffer of the sender, expected no change", c.admission.backlogTime)
	}
	c.totalReadBytes = getTotalReceivedBytes(receiver) + maxSendBufferBytes
	if c.advanceBacklogTime(); c.admission.backlogTime.Before(startTime) {
		t.Errorf("backlogTime = %v beyond both buffers, expected at least %v", c.admission.backlogTime, startTime)
	}
}

func TestBufferThatWasFullOnceDoesNotAgeTheLaterBacklog(t *testing.T) {
	sender, receiver := openSocketPair(t)
	if _, err := sender.Write([]byte{1}); err != nil {
		t.Fatal(err)
	}
	if _, err := receiver.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	c, startTime := &connection{tcpSocket: receiver, totalReadBytes: 1}, time.Now()
	c.admission.marks = []streamMark{{startTime.Add(-time.Second), maxSendBufferBytes}}
	c.advanceBacklogTime()
	if c.advanceBacklogTime(); c.admission.backlogTime.Before(startTime) {
		t.Errorf("backlogTime = %v with an empty buffer, expected at least %v", c.admission.backlogTime, startTime)
	}
}
