package transport

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"net"
	"net/netip"
	"sync"
	"time"
)

const (
	// maxUnacknowledgedDatagramCount leaves a link with more traffic in flight to TCP and its congestion control.
	maxUnacknowledgedDatagramCount = 8
	// The least time between two probes doubles from minProbeInterval to maxProbeInterval, so a path that loses
	// datagrams is used less and less. It starts again after twice maxProbeInterval without a probe.
	minProbeInterval, maxProbeInterval = 250 * time.Millisecond, 30 * time.Second
)

// datagramSender is the sending end of a session. Only the writer of its connection calls routeFrames.
type datagramSender struct {
	link      *link
	sessionID uint64
	sealer    cipher.AEAD

	mutex sync.Mutex
	// address is invalid until it is resolved.
	address netip.AddrPort
	// acknowledged concerns this session. reported concerns that of the peer, and was written to the connection.
	acknowledged, reported acknowledgement
	// offset counts the bytes of the session, and datagramNumber its datagrams.
	offset, datagramNumber uint64
	// unacknowledged has the frames up to offset that only datagrams have carried.
	unacknowledged []byte
	// Frames go to the connection until the peer has acknowledged streamOffset, so that no datagram overtakes
	// them, and requiredNumber, which shows that datagrams arrive.
	streamOffset, requiredNumber uint64
	probeTime                    time.Time
	probeInterval                time.Duration
}

// startSession returns the sender of a new session, whose first frame is keyFrame.
func startSession(l *link) (sender *datagramSender, keyFrame frame) {
	keyFrame = frame{frameSessionKey, make([]byte, sessionIDBytes+sessionKeyBytes)}
	_, _ = rand.Read(keyFrame.payload) // never fails
	sender = &datagramSender{link: l, offset: keyFrame.countBytes(), requiredNumber: 1}
	sender.sessionID, sender.sealer = parseSessionKey(keyFrame.payload)
	l.sender.Store(sender)
	go sender.resolveAddress()
	return sender, keyFrame
}

func (s *datagramSender) resolveAddress() {
	if resolved, err := net.ResolveUDPAddr("udp", s.link.transport.options.Resolve(s.link.peer)); err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.address = netip.AddrPortFrom(resolved.AddrPort().Addr().Unmap(), uint16(resolved.Port))
	}
}

func (s *datagramSender) handleAcknowledgement(received acknowledgement) {
	if received.sessionID != s.sessionID {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.acknowledged.offset = min(max(s.acknowledged.offset, received.offset), s.offset)
	s.acknowledged.datagramNumber = min(max(s.acknowledged.datagramNumber, received.datagramNumber), s.datagramNumber)
	if remainingBytes := s.offset - s.acknowledged.offset; remainingBytes < uint64(len(s.unacknowledged)) {
		s.unacknowledged = append(s.unacknowledged[:0], s.unacknowledged[len(s.unacknowledged)-int(remainingBytes):]...)
	}
}

// routeFrames takes the next bytes of the session, and sends them in a datagram if it may. Otherwise the caller must
// write prefix and then frames to the connection. isContinuation means that frames starts within a frame.
func (s *datagramSender) routeFrames(frames []byte, isContinuation bool) (prefix []byte, isSent bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	next := segment{s.link.receiver.getAcknowledgement(), s.offset - uint64(len(s.unacknowledged)), s.unacknowledged}
	s.offset += uint64(len(frames))
	if !isContinuation && s.isDatagramAllowed() && len(s.unacknowledged)+len(frames) <= maxSegmentFrameBytes && hasOnlyMessages(frames) {
		s.unacknowledged = append(s.unacknowledged, frames...)
		if s.sendDatagram(segment{next.acknowledgement, next.offset, s.unacknowledged}) {
			return nil, true
		}
	}
	if len(next.frames) > 0 {
		s.requiredNumber = s.datagramNumber
	} else {
		s.probePath(next)
	}
	if !isContinuation && (len(next.frames) > 0 || next.acknowledgement != s.reported) {
		prefix, s.reported = appendFrame(nil, frame{frameSegment, appendSegment(make([]byte, 0, 64), next)}), next.acknowledgement
	}
	s.unacknowledged, s.streamOffset = s.unacknowledged[:0], s.offset
	return prefix, false
}

func (s *datagramSender) isDatagramAllowed() bool {
	isWindowOpen := s.datagramNumber-s.acknowledged.datagramNumber < maxUnacknowledgedDatagramCount
	return isWindowOpen && s.acknowledged.offset >= s.streamOffset && s.acknowledged.datagramNumber >= s.requiredNumber
}

// probePath sends probe if the peer has read the session's key but has not got datagram requiredNumber.
func (s *datagramSender) probePath(probe segment) {
	if s.acknowledged.offset == 0 || s.acknowledged.datagramNumber >= s.requiredNumber || !s.address.IsValid() {
		return
	}
	elapsed := time.Since(s.probeTime)
	if elapsed < s.probeInterval {
		return
	}
	s.probeTime, s.probeInterval = time.Now(), min(2*s.probeInterval, maxProbeInterval)
	if elapsed >= 2*maxProbeInterval {
		s.probeInterval = minProbeInterval
	}
	s.sendDatagram(probe)
}

var datagramBuffers = sync.Pool{New: func() any { return new([maxDatagramBytes]byte) }}

func (s *datagramSender) sendDatagram(sent segment) (isSent bool) {
	buffer := datagramBuffers.Get().(*[maxDatagramBytes]byte)
	defer datagramBuffers.Put(buffer)
	s.datagramNumber++
	header := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(buffer[:0], uint32(s.link.transport.GetNodeID())), s.datagramNumber)
	plaintext := appendSegment(header, sent)[datagramHeaderBytes:]
	if !s.link.transport.datagrams.Load().trySend(s.sealer.Seal(header, header, plaintext, nil), s.address) {
		s.requiredNumber = s.datagramNumber
		return false
	}
	sentDatagrams.Inc()
	return true
}
