package raftlog

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/lirawell/stillpoint/internal/base"
)

// A segment is a header followed by frames. All integers are little-endian.
//
//	segment header: magic(8) | version(4) | segment number(4) | salt(8) | CRC-32C of the above(4)
//	frame header:   salt(8) | sequence(8) | payload length(4) | payload CRC-32C(4) | CRC-32C of the above(4)
//
// The salt is random for each use of a file. It distinguishes frames from the previous contents of
// a recycled file and from payload bytes that imitate a frame. Sequences are consecutive across
// segments, so a lost frame is detected when any later frame survives.
const (
	segmentMagic       = "STPTRLOG"
	formatVersion      = 1
	segmentHeaderBytes = 28
	frameHeaderBytes   = 28
	checksummedBytes   = 24
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, checksumTable) }

func hasValidChecksum(header []byte) bool {
	return binary.LittleEndian.Uint32(header[checksummedBytes:]) == computeChecksum(header[:checksummedBytes])
}

func encodeSegmentHeader(number uint32, salt uint64) []byte {
	header := binary.LittleEndian.AppendUint32([]byte(segmentMagic), formatVersion)
	header = binary.LittleEndian.AppendUint32(header, number)
	header = binary.LittleEndian.AppendUint64(header, salt)
	return binary.LittleEndian.AppendUint32(header, computeChecksum(header))
}

// decodeSegmentHeader returns the salt of the segment whose contents are data.
func decodeSegmentHeader(data []byte, number uint32) (uint64, error) {
	if len(data) < segmentHeaderBytes || string(data[:len(segmentMagic)]) != segmentMagic || !hasValidChecksum(data) {
		return 0, fmt.Errorf("segment %d has an invalid header: %w", number, base.ErrCorrupt)
	}
	if version := binary.LittleEndian.Uint32(data[8:]); version != formatVersion {
		return 0, fmt.Errorf("segment %d has format version %d, expected %d: %w", number, version, formatVersion, base.ErrUnknownVersion)
	}
	if storedNumber := binary.LittleEndian.Uint32(data[12:]); storedNumber != number {
		return 0, fmt.Errorf("segment %d has the header of segment %d: %w", number, storedNumber, base.ErrCorrupt)
	}
	return binary.LittleEndian.Uint64(data[16:]), nil
}

func appendFrameHeader(buffer []byte, salt, sequence uint64, payload []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint64(buffer, salt)
	buffer = binary.LittleEndian.AppendUint64(buffer, sequence)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(len(payload)))
	buffer = binary.LittleEndian.AppendUint32(buffer, computeChecksum(payload))
	return binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:]))
}

func hasFrameHeader(data []byte, salt uint64) bool {
	return len(data) >= frameHeaderBytes && binary.LittleEndian.Uint64(data) == salt && hasValidChecksum(data)
}

// decodeFrame decodes the frame at the start of data.
func decodeFrame(data []byte, salt uint64) (sequence uint64, payload []byte, isValid bool) {
	if !hasFrameHeader(data, salt) {
		return 0, nil, false
	}
	length := int(binary.LittleEndian.Uint32(data[16:]))
	if length > len(data)-frameHeaderBytes {
		return 0, nil, false
	}
	payload = data[frameHeaderBytes : frameHeaderBytes+length : frameHeaderBytes+length]
	return binary.LittleEndian.Uint64(data[8:]), payload, binary.LittleEndian.Uint32(data[20:]) == computeChecksum(payload)
}
