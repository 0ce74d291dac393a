package transport

import (
	"bufio"
	"bytes"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestLargeMessagesOfManyPeersShareOneMemoryLimit(t *testing.T) {
	const senderCount, payloadBytes = 6, 1 << 20
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		receiver := network.startNode(1)
		receiver.LimitReceiveMemory(LaneTransaction, 2*payloadBytes)
		// A frame that takes slowFrameDuration to arrive would move to this account, and make room for a third.
		if !receiver.frameMemory[LaneTransaction].Load().slow.TryReserveBytes(2 * payloadBytes) {
			t.Fatal("cannot fill the account of slow frames")
		}
		lengths, resume := make(chan int, senderCount), make(chan struct{})
		receiver.Receive(LaneTransaction, func(_ base.NodeID, payload []byte) {
			lengths <- len(payload)
			<-resume
		})
		for index := range senderCount {
			network.startNode(base.NodeID(index+2)).Send(LaneTransaction, 1, make([]byte, payloadBytes))
		}
		receiveValue(t, lengths)
		receiveValue(t, lengths)
		time.Sleep(200 * time.Millisecond)
		if len(lengths) > 0 {
			t.Errorf("%d messages are in memory, expected 2", 2+len(lengths))
		}
		close(resume)
		for range senderCount - 2 {
			receiveValue(t, lengths)
		}
	})
}

func TestPeerThatStopsWithinAMessageReleasesItsMemory(t *testing.T) {
	t.Parallel()
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		receiver, frozen, payload := network.startNode(1), network.startNode(2), make([]byte, 2*readBufferBytes)
		receiver.LimitReceiveMemory(LaneTransaction, int64(len(payload)))
		messages := collectMessages(receiver, LaneTransaction)
		mustWarm(t, frozen, LaneTransaction, 1)
		var header connection
		header.appendHeader(frame{frameMessage, payload})
		current := getCurrentConnection(frozen, LaneTransaction, 1)
		if _, err := current.Write(header.plaintext); err != nil || current.socket.flush() != nil {
			t.Fatalf("cannot write the frame header: %v", err)
		}
		for receiver.frameMemory[LaneTransaction].Load().small.GetUsedBytes() == 0 {
			time.Sleep(time.Millisecond)
		}
		network.startNode(3).Send(LaneTransaction, 1, payload)
		if received := receiveValue(t, messages); !bytes.Equal(received, payload) {
			t.Errorf("received %d bytes, expected %d", len(received), len(payload))
		}
	})
}

func TestSlowSenderOfALargeMessageDelaysNoOtherPeer(t *testing.T) {
	network := &testNetwork{TB: t}
	receiver, slow, healthy, payload := network.startNode(1), network.startNode(2), network.startNode(3), make([]byte, 2*largeFrameBytes)
	receiver.LimitReceiveMemory(LaneTransaction, int64(len(payload)))
	messages := collectMessages(receiver, LaneTransaction)
	mustWarm(t, slow, LaneTransaction, 1)
	var header connection
	header.appendHeader(frame{frameMessage, payload})
	current := getCurrentConnection(slow, LaneTransaction, 1)
	go func() {
		for data := header.plaintext; t.Context().Err() == nil; data = []byte{0} {
			_, _ = current.Write(data)
			_ = current.socket.flush()
			time.Sleep(10 * time.Millisecond)
		}
	}()
	accounts := receiver.frameMemory[LaneTransaction].Load()
	testkit.WaitUntil(t, "the slow message has a reservation", func() bool { return accounts.large.GetUsedBytes()+accounts.slow.GetUsedBytes() > 0 })
	for _, length := range []int{2 * readBufferBytes, len(payload)} {
		healthy.Send(LaneTransaction, 1, payload[:length])
		if received := receiveValue(t, messages); len(received) != length {
			t.Errorf("received %d bytes, expected %d", len(received), length)
		}
	}
}

func TestFailedReadKeepsNoPartialMessage(t *testing.T) {
	var header connection
	header.appendHeader(frame{frameMessage, make([]byte, largeFrameBytes)})
	reader := frameReader{source: bufio.NewReader(bytes.NewReader(header.plaintext))}
	if _, err := reader.readFrame(); err == nil || reader.partial.payload != nil {
		t.Errorf("error = %v with %d retained bytes, expected an error and none", err, len(reader.partial.payload))
	}
}
