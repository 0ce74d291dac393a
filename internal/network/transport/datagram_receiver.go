package transport

import (
	"crypto/cipher"
	"encoding/binary"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

// datagramReceiver is the receiving end of a link's latest session. Writing a field needs link.receiveMutex.
type datagramReceiver struct {
	// connection is nil without a session. The session ends with it, and so with the peer's admission.
	connection *connection
	opener     cipher.AEAD

	// mutex lets the link's writer read received while a handler runs.
	mutex    sync.Mutex
	received acknowledgement
}

func (r *datagramReceiver) getAcknowledgement() acknowledgement {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.received
}

// countFrame takes each frame that is read from source, other than a frameSegment, and each new one of a segment.
func (r *datagramReceiver) countFrame(source *connection, f frame) {
	if f.kind != frameSessionKey && source != r.connection {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if f.kind == frameSessionKey {
		r.connection, r.received = source, acknowledgement{}
		r.received.sessionID, r.opener = parseSessionKey(f.payload)
	}
	r.received.offset += f.countBytes()
}

// openDatagram returns nil unless datagram is authentic, and newer than all earlier ones. An older one has no new frame.
func (r *datagramReceiver) openDatagram(datagram []byte) (encodedSegment []byte) {
	number := binary.BigEndian.Uint64(datagram[4:])
	encodedSegment, err := r.opener.Open(nil, datagram[:datagramHeaderBytes], datagram[datagramHeaderBytes:], nil)
	if err != nil || number <= r.received.datagramNumber {
		return nil
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.received.datagramNumber = number
	return encodedSegment
}

// receiveDatagram does not retain datagram. Anyone can send one, so it allocates no state and logs nothing.
func (t *Transport) receiveDatagram(datagram []byte) (isAccepted bool) {
	if len(datagram) < datagramHeaderBytes {
		return false
	}
	value, isKnown := t.links.Load(newLinkKey(LaneTransaction, base.NodeID(binary.BigEndian.Uint32(datagram))))
	return isKnown && value.(*link).receiveDatagram(datagram)
}

func (l *link) receiveDatagram(datagram []byte) (isAccepted bool) {
	l.receiveMutex.Lock()
	defer l.receiveMutex.Unlock()
	source := l.receiver.connection
	if source == nil || source.isClosed.Load() || !l.isPeerWritingTo(source) {
		return false
	}
	encodedSegment := l.receiver.openDatagram(datagram)
	if encodedSegment == nil {
		return false
	}
	source.wasUsed.Store(true)
	_, err := l.receiveSegment(encodedSegment)
	return err == nil
}

// receiveSegment handles the messages that have not arrived before. It needs l.receiveMutex, and owns encoded.
func (l *link) receiveSegment(encoded []byte) (messageCount int, err error) {
	received, err := decodeSegment(encoded)
	if err != nil {
		return 0, err
	}
	if sender := l.sender.Load(); sender != nil {
		sender.handleAcknowledgement(received.acknowledgement)
	}
	for offset, frames := received.offset, received.frames; len(frames) > 0; {
		var message frame
		message.payload, frames, _ = cutMessage(frames)
		if offset == l.receiver.received.offset {
			l.receiver.countFrame(l.receiver.connection, message)
			l.receive(message)
			messageCount++
		}
		offset += message.countBytes()
	}
	return messageCount, nil
}
