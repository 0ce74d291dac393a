package kv

import (
	"fmt"
	"slices"
	"sync"

	"github.com/klauspost/compress/s2"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/cpucache"
)

// Only commands within these sizes are compressed. The upper bound is a stored format.
const minCompressedCommandBytes, maxCompressedCommandBytes = 128, 512 << 10

// commandBufferPool has the buffers into which Apply decompresses, so that each stays in the cache of a core.
var commandBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// CompressCommand returns an equivalent of command, which is in *buffer if it is shorter. Actions repeat their ids,
// their keys and the prefixes of both, so a list of them shrinks to about a third.
func CompressCommand(buffer *[]byte, command []byte) []byte {
	if len(command) < minCompressedCommandBytes || len(command) > maxCompressedCommandBytes || command[0] < commandVersion4 {
		return command
	}
	*buffer = slices.Grow(append((*buffer)[:0], command[0], byte(commandCompressed)), s2.MaxEncodedLen(len(command)))
	headerLength := len(*buffer)
	block := s2.Encode((*buffer)[headerLength:cap(*buffer)], command)
	if len(block) > len(command)*7/8 {
		return command
	}
	return (*buffer)[:headerLength+len(block)]
}

func isCompressedCommand(data []byte) bool {
	return len(data) >= 2 && data[0] == commandVersion4 && commandKind(data[1]) == commandCompressed
}

// decompressCommand reverses CompressCommand. The result is data, or is in *buffer.
func decompressCommand(buffer *[]byte, data []byte) ([]byte, error) {
	if !isCompressedCommand(data) {
		return data, nil
	}
	cpucache.PrefetchElements(data, prefetchedCommandBytes)
	length, err := s2.DecodedLen(data[2:])
	if length > maxCompressedCommandBytes {
		err = s2.ErrTooLarge
	}
	if err == nil {
		*buffer, err = s2.Decode(slices.Grow((*buffer)[:0], length), data[2:])
	}
	if err != nil {
		return nil, fmt.Errorf("decompress a shard command of %d bytes: %w: %w", length, err, base.ErrCorrupt)
	}
	return *buffer, nil
}
