package transport

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// newOpenSender returns a sender whose peer has acknowledged the session key and a probe. It has no socket.
func newOpenSender() *datagramSender {
	sender := &datagramSender{link: &link{transport: new(Transport)}, offset: 1, streamOffset: 1, datagramNumber: 1, requiredNumber: 1}
	sender.link.transport.identity.Store(&identity{node: 1})
	sender.link.transport.datagrams.Store(&datagramSocket{isBlocked: func([]byte) bool { return true }})
	sender.sessionID, sender.sealer = parseSessionKey(make([]byte, sessionIDBytes+sessionKeyBytes))
	sender.acknowledgeAll()
	return sender
}

func (s *datagramSender) acknowledgeAll() {
	s.handleAcknowledgement(acknowledgement{s.sessionID, s.offset, s.datagramNumber})
}

// countDatagrams routes messageCount messages of payloadBytes, and returns how many of them needed no TCP.
func (s *datagramSender) countDatagrams(messageCount, payloadBytes int) (datagramCount int) {
	for range messageCount {
		if _, isSent := s.routeFrames(appendFrame(nil, frame{frameMessage, make([]byte, payloadBytes)}), false); isSent {
			datagramCount++
		}
	}
	return datagramCount
}

// Datagrams have no congestion control, so a link whose peer falls behind must use TCP.
func TestLimitUnacknowledgedMessagesFallBackToTCP(t *testing.T) {
	t.Parallel()
	const messageCount = 20
	// The first case reaches maxUnacknowledgedDatagramCount, and the second maxSegmentFrameBytes.
	for payloadBytes, windowCount := range map[int]int{50: 8, 400: 3} {
		t.Run(fmt.Sprint(payloadBytes, " bytes"), func(t *testing.T) {
			sender := newOpenSender()
			for range messageCount {
				if count := sender.countDatagrams(windowCount, payloadBytes); count != windowCount {
					t.Fatalf("%d of %d messages between two acknowledgements took datagrams, expected all", count, windowCount)
				}
				sender.acknowledgeAll()
			}
			datagramCount := sender.countDatagrams(messageCount, payloadBytes)
			sender.acknowledgeAll()
			if sender.countDatagrams(1, payloadBytes) != 1 {
				t.Fatal("a message took TCP after the peer had acknowledged all, expected a datagram")
			}
			var violation error
			if datagramCount == windowCount {
				violation = fmt.Errorf("%d of %d unacknowledged messages took TCP", messageCount-datagramCount, messageCount)
			} else if datagramCount != messageCount {
				t.Fatalf("%d of %d unacknowledged messages took datagrams, expected %d", datagramCount, messageCount, windowCount)
			}
			testkit.ExpectFailure(t, violation)
		})
	}
}
