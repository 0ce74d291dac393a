package repository

import (
	"crypto/rand"
	"hash/crc32"
	"testing"
)

func TestConcurrentReadsCheckEveryByteOfAPiece(t *testing.T) {
	store, data := newMapDriver(), make([]byte, 7*CheckBufferBytes)
	_, _ = rand.Read(data) // It never returns an error.
	pack := Pack{SnapshotID: FormatID("c", 1), Name: "n1-0", Size: int64(len(data))}
	piece := Piece{Pack: pack, Offset: 5, Length: pack.Size - 10, Checksum: crc32.Checksum(data[5:len(data)-5], castagnoliTable)}
	store.objects[pack.GetPath()] = data
	checker := NewPackChecker(New(store, Options{})).WithCheckBuffers(3)
	for offset, isInPiece := range map[int]bool{4: false, 5: true, 4 * CheckBufferBytes: true, len(data) - 6: true, len(data) - 5: false} {
		data[offset] ^= 1
		if err := checker.CheckPiece(t.Context(), piece, nil); IsDamage(err) != isInPiece || err != nil && !isInPiece {
			t.Errorf("error with a flipped bit at offset %d = %v", offset, err)
		}
		data[offset] ^= 1
	}
}
