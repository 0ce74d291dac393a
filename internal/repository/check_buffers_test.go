package repository

import (
	"crypto/rand"
	"errors"
	"hash/crc32"
	mathrand "math/rand/v2"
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

func TestPiecesOfOnePackShareARequest(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		store, random := newMapDriver(), mathrand.New(mathrand.NewPCG(1, 0))
		var shards []recordSet
		for range 30 {
			shards = append(shards, generateRecords(random, 1000, 200))
		}
		source := New(store, options)
		pieces := writePack(t, source, "c-000001", recipients, shards...)
		path, checker := pieces[0].Pack.GetPath(), NewPackChecker(source).WithReadBytes(pieces[0].Pack.Size)
		store.objects[path][len(store.objects[path])/2] ^= 1
		store.readCount = 0
		damages, err := checker.CheckPieces(t.Context(), pieces, nil)
		if err != nil || store.readCount != 1 || damages[0] != nil || errors.Join(damages...) == nil {
			t.Fatalf("%d reads found %v with error %v, expected 1 read and damage only in the middle", store.readCount, damages, err)
		}
		for index, piece := range pieces {
			if _, readErr := readChain(t.Context(), source, []Piece{piece}); IsDamage(damages[index]) != (readErr != nil) {
				t.Errorf("piece %d has the damage %v and the read error %v", index, damages[index], readErr)
			}
		}
		store.objects[path] = append(store.objects[path], 0)
		if err := checker.CheckPiece(t.Context(), pieces[0], nil); !IsDamage(err) {
			t.Errorf("error with an appended byte = %v, expected damage", err)
		}
	})
}
