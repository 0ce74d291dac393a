package pebbleutil

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
)

// After a checksum mismatch, Pebble searches for a flipped bit by computing the block's checksum up to 327,680 times.
// That takes seconds for a block of 256 KiB, and a minute for one of 4 MiB. Blocks of at least minPrecheckedBlockBytes
// are therefore checked before Pebble receives them. Each positional read of that size is one block with its trailer.
const minPrecheckedBlockBytes = 16 << 10

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

func maskChecksum(checksum uint32) uint32 {
	const maskRotation, maskDelta = -15, 0xa282ead8
	return bits.RotateLeft32(checksum, maskRotation) + maskDelta
}

// checkBlockChecksum returns a corruption error unless contents, which were read at offset, end with their masked CRC-32C.
func checkBlockChecksum(contents []byte, offset int64) error {
	checksumIndex := len(contents) - crc32.Size
	computed := maskChecksum(crc32.Checksum(contents[:checksumIndex], castagnoliTable))
	if stored := binary.LittleEndian.Uint32(contents[checksumIndex:]); stored != computed {
		return fmt.Errorf("%w: the block of %d bytes at offset %d has checksum %08x, expected %08x", pebble.ErrCorruption, len(contents), offset, computed, stored)
	}
	return nil
}
