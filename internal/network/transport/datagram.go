package transport

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"

	"github.com/lirawell/stillpoint/internal/base"
)

// In a large cluster, two nodes exchange a transaction message so seldom that TCP acknowledges most of them with
// a packet of its own. So the frames of a connection may travel in UDP datagrams instead, which only the traffic in
// the other direction acknowledges (journal/datagrams.md).
//
// A session covers one direction of one connection. It starts with a frameSessionKey, and numbers the bytes of
// that frame and all later ones, except frameSegment. Each datagram, and each write to the connection, starts with
// all bytes that are unacknowledged and were never written to the connection. So frames still arrive in order and at
// most once, and the next message or ping repairs a loss. There is no retransmission timer.
//
// A datagram is: sending node (4 bytes, big-endian), datagram number (8), and a segment sealed by AES-GCM
// with those 12 bytes as the nonce.
const (
	datagramHeaderBytes = 12
	// maxDatagramBytes fits an MTU of 1,450, which is that of common overlay networks, with IPv6.
	maxDatagramBytes = 1400
	// maxSegmentFrameBytes leaves room for the header, the authentication tag and the other fields of a segment.
	maxSegmentFrameBytes = maxDatagramBytes - datagramHeaderBytes - 16 - 4*binary.MaxVarintLen64
	// A frameSessionKey has the session id and then the key.
	sessionIDBytes, sessionKeyBytes = 8, 32
)

// acknowledgement describes what the receiver of a session has got. It is zero without a session.
type acknowledgement struct {
	sessionID uint64
	// offset counts the bytes that arrived by either protocol.
	offset uint64
	// datagramNumber is the highest that arrived.
	datagramNumber uint64
}

// segment is the plaintext of a datagram, and the payload of a frameSegment.
type segment struct {
	// acknowledgement concerns the session in the other direction.
	acknowledgement acknowledgement
	// offset is that of frames, which are whole and have the kind frameMessage.
	offset uint64
	frames []byte
}

func appendSegment(buffer []byte, s segment) []byte {
	buffer = base.AppendUvarints(buffer, s.acknowledgement.sessionID, s.acknowledgement.offset, s.acknowledgement.datagramNumber, s.offset)
	return append(buffer, s.frames...)
}

// decodeSegment returns a segment that aliases encoded.
func decodeSegment(encoded []byte) (segment, error) {
	decoder := base.NewDecoder(encoded)
	decoded := segment{acknowledgement{decoder.ReadUvarint(), decoder.ReadUvarint(), decoder.ReadUvarint()}, decoder.ReadUvarint(), decoder.ReadRest()}
	if !hasOnlyMessages(decoded.frames) {
		decoder.Fail("frames of a segment")
	}
	return decoded, decoder.Err()
}

// cutMessage splits frames after its first frame, if that is a whole frameMessage.
func cutMessage(frames []byte) (payload, remaining []byte, isMessage bool) {
	if len(frames) < frameHeaderBytes || frameKind(frames[4]) != frameMessage {
		return nil, nil, false
	}
	end := frameHeaderBytes + int(binary.BigEndian.Uint32(frames))
	if end > len(frames) {
		return nil, nil, false
	}
	return frames[frameHeaderBytes:end:end], frames[end:], true
}

func hasOnlyMessages(frames []byte) bool {
	isMessage := true
	for isMessage && len(frames) > 0 {
		_, frames, isMessage = cutMessage(frames)
	}
	return isMessage
}

// parseSessionKey takes the payload of a frameSessionKey.
func parseSessionKey(payload []byte) (sessionID uint64, sealer cipher.AEAD) {
	block, _ := aes.NewCipher(payload[sessionIDBytes:]) // fails only for another key length
	sealer, _ = cipher.NewGCM(block)                    // fails only for another block size
	return binary.BigEndian.Uint64(payload), sealer
}
