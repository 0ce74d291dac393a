package repository

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"filippo.io/age"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// recordSet maps keys to values. A nil value is a tombstone.
type recordSet map[string][]byte

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t testing.TB, directory string, options Options) *Repository {
	t.Helper()
	opened, err := Open(t.Context(), directory, options)
	mustSucceed(t, err)
	return opened
}

func generateIdentity(t testing.TB) (Options, []string) {
	t.Helper()
	identity, err := age.GenerateX25519Identity()
	mustSucceed(t, err)
	return Options{Identities: []age.Identity{identity}}, []string{identity.Recipient().String()}
}

// runPlainAndEncrypted runs test once without and once with encryption.
func runPlainAndEncrypted(t *testing.T, test func(t *testing.T, options Options, recipients []string)) {
	t.Run("Plaintext", func(t *testing.T) { test(t, Options{}, nil) })
	options, recipients := generateIdentity(t)
	t.Run("Encrypted", func(t *testing.T) { test(t, options, recipients) })
}

func writePack(t testing.TB, target *Repository, id string, recipients []string, sets ...recordSet) []Piece {
	t.Helper()
	writer, err := target.NewPackWriter(t.Context(), id, "pack", recipients)
	mustSucceed(t, err)
	for _, records := range sets {
		for _, key := range slices.Sorted(maps.Keys(records)) {
			if records[key] == nil {
				mustSucceed(t, writer.AddTombstone([]byte(key)))
			} else {
				mustSucceed(t, writer.Add([]byte(key), records[key]))
			}
		}
		mustSucceed(t, writer.FinishPiece(1))
	}
	pieces, err := writer.Commit()
	mustSucceed(t, err)
	return pieces
}

func readChain(ctx context.Context, source *Repository, pieces []Piece) (recordSet, error) {
	records := recordSet{}
	iterator := NewPieceReader(source).NewIterator(ctx, pieces)
	for iterator.Next() {
		records[string(iterator.Key())] = append([]byte{}, iterator.Value()...)
	}
	return records, iterator.Err()
}

func generateRecords(random *rand.Rand, count, maxValueLength int) recordSet {
	records := recordSet{}
	for range count {
		value := make([]byte, random.IntN(maxValueLength+1))
		for index := range value {
			value[index] = byte(random.Uint32())
		}
		if random.IntN(5) == 0 {
			value = nil
		}
		records[fmt.Sprintf("key:%d", random.IntN(6000))] = value
	}
	return records
}

func TestChainYieldsNewestRecordOfEachKey(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		source := mustOpen(t, t.TempDir(), options)
		for seed := range uint64(24) {
			random := rand.New(rand.NewPCG(seed, 0))
			sets, expected := make([]recordSet, random.IntN(20)), recordSet{}
			for index := range sets {
				sets[index] = generateRecords(random, []int{0, 1, 50, 4000}[random.IntN(4)], 200)
				maps.Copy(expected, sets[index])
			}
			iterator := NewPieceReader(source).NewIterator(t.Context(), writePack(t, source, FormatID("c", seed), recipients, sets...))
			keys := slices.Sorted(maps.Keys(expected))
			for index := -1; index < len(keys); {
				var isValid bool
				if len(keys) > 0 && random.IntN(100) < int(seed%4) {
					// The target may be absent or behind the iterator, which then must not move.
					target := keys[max(0, min(len(keys)-1, index+random.IntN(900)-100))] + "\x00"[:random.IntN(2)]
					found, _ := slices.BinarySearch(keys, target)
					index, isValid = max(index, found), iterator.SeekGE([]byte(target))
				} else {
					index, isValid = index+1, iterator.Next()
				}
				if isValid != (index < len(keys)) || iterator.Err() != nil {
					t.Fatalf("seed %d: at index %d of %d, valid = %t and error = %v", seed, index, len(keys), isValid, iterator.Err())
				}
				if isValid && (string(iterator.Key()) != keys[index] || !bytes.Equal(iterator.Value(), expected[keys[index]]) || iterator.IsTombstone() != (expected[keys[index]] == nil)) {
					t.Fatalf("seed %d: record %q differs from the expected record %q", seed, iterator.Key(), keys[index])
				}
			}
		}
	})
}

func TestLargestKeysAndValuesRoundTrip(t *testing.T) {
	source := mustOpen(t, t.TempDir(), Options{})
	longKey := strings.Repeat("k", maxKeyBytes-1)
	records := recordSet{"a": {}, longKey + "1": make([]byte, maxValueBytes), longKey + "2": make([]byte, maxValueBytes), longKey + "3": []byte("x")}
	read, err := readChain(t.Context(), source, writePack(t, source, "c-000001", nil, records))
	if err != nil || !maps.EqualFunc(read, records, bytes.Equal) {
		t.Fatalf("read %d records with error %v, expected the %d that were written", len(read), err, len(records))
	}
}

func TestWriterRefusesUnsortedKeysAndStoresNothing(t *testing.T) {
	directory := t.TempDir()
	writer, err := mustOpen(t, directory, Options{}).NewPackWriter(t.Context(), "c-000001", "pack", nil)
	mustSucceed(t, err)
	mustSucceed(t, writer.Add([]byte("b"), nil))
	if writer.Add([]byte("b"), nil) == nil || writer.FinishPiece(1) == nil {
		t.Error("a duplicate key was accepted")
	}
	if _, err := writer.Commit(); err == nil {
		t.Error("Commit succeeded after an error")
	}
	if entries, _ := os.ReadDir(filepath.Join(directory, "data")); len(entries) > 0 {
		t.Errorf("entries = %v, expected none", entries)
	}
}

func TestDamageAnywhereInPackIsDetected(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		directory := t.TempDir()
		source := mustOpen(t, directory, options)
		pieces := writePack(t, source, "c-000001", recipients, generateRecords(rand.New(rand.NewPCG(1, 0)), 1000, 600), recordSet{"a": nil})
		pack := pieces[0].Pack
		path := filepath.Join(directory, pack.GetPath())
		original, err := os.ReadFile(path)
		mustSucceed(t, err)
		mustSucceed(t, NewPackChecker(source).CheckPack(t.Context(), pack, nil))
		expectDamage := func(description string) {
			t.Helper()
			// Damage in the age header can be indistinguishable from a wrong key.
			if _, err := readChain(t.Context(), source, pieces); !IsDamage(err) && !errors.Is(err, ErrWrongKey) {
				t.Fatalf("%s: read error = %v, expected damage", description, err)
			}
			if err := NewPackChecker(mustOpen(t, directory, Options{})).CheckPack(t.Context(), pack, nil); !IsDamage(err) {
				t.Fatalf("%s: CheckPack error = %v, expected damage", description, err)
			}
		}
		for offset := 0; offset < len(original); offset++ {
			if offset > 200 && offset < len(original)-50 && offset%4999 != 0 {
				continue
			}
			damaged := bytes.Clone(original)
			damaged[offset] ^= 1
			mustSucceed(t, os.WriteFile(path, damaged, 0o600))
			expectDamage(fmt.Sprintf("bit flip at offset %d", offset))
		}
		mustSucceed(t, os.WriteFile(path, append(bytes.Clone(original), 0), 0o600))
		if err := NewPackChecker(source).CheckPack(t.Context(), pack, nil); !IsDamage(err) {
			t.Errorf("appended byte: CheckPack error = %v, expected damage", err)
		}
		mustSucceed(t, os.WriteFile(path, original[:len(original)-1], 0o600))
		expectDamage("truncation")
		writePack(t, source, "c-000002", recipients, recordSet{})
		mustSucceed(t, os.Remove(path))
		expectDamage("removal")
	})
}

func TestCheckPieceJudgesExactlyTheBytesThatAReaderNeeds(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 0))
		source, keyless := mustOpen(t, directory, options), mustOpen(t, directory, Options{})
		pieces := writePack(t, source, "c-000001", recipients,
			generateRecords(random, 1000, 600), generateRecords(random, 1000, 4000), recordSet{"a": nil}, generateRecords(random, 1000, 600))
		path := filepath.Join(directory, pieces[0].Pack.GetPath())
		original, err := os.ReadFile(path)
		mustSucceed(t, err)
		offsets := []int{100, len(original) - 1}
		for range 30 {
			offsets = append(offsets, random.IntN(len(original)))
		}
		for _, offset := range offsets {
			damaged := bytes.Clone(original)
			damaged[offset] ^= 1
			mustSucceed(t, os.WriteFile(path, damaged, 0o600))
			for index, piece := range pieces {
				_, readErr := readChain(t.Context(), source, []Piece{piece})
				if err := NewPackChecker(keyless).CheckPiece(t.Context(), piece, nil); IsDamage(err) != (readErr != nil) {
					t.Fatalf("bit flip at offset %d: piece %d has the check error %v and the read error %v", offset, index, err, readErr)
				}
				piece.Checksum = 0
				if err := NewPackChecker(keyless).CheckPiece(t.Context(), piece, nil); IsDamage(err) != (readErr != nil || recipients != nil) {
					t.Fatalf("bit flip at offset %d: piece %d of format 1 has the check error %v and the read error %v", offset, index, err, readErr)
				}
			}
		}
	})
}

func TestManyLongKeysWithACommonPrefixFitOnePiece(t *testing.T) {
	// With one block per record, the separators alone would exceed maxRootBytes.
	const recordCount = 8600
	source := mustOpen(t, t.TempDir(), Options{})
	writer, err := source.NewPackWriter(t.Context(), "c-000001", "pack", nil)
	mustSucceed(t, err)
	prefix, value := bytes.Repeat([]byte("k"), 16000), make([]byte, 18000)
	formatKey := func(index int) []byte { return fmt.Appendf(slices.Clip(prefix), "%05d", index) }
	for index := range recordCount {
		mustSucceed(t, writer.Add(formatKey(index), value))
	}
	mustSucceed(t, writer.FinishPiece(1))
	pieces, err := writer.Commit()
	mustSucceed(t, err)
	iterator := NewPieceReader(source).NewIterator(t.Context(), pieces)
	for index := 0; index < recordCount; index += 43 {
		if !iterator.SeekGE(formatKey(index)) || !bytes.Equal(iterator.Key(), formatKey(index)) {
			t.Fatalf("record %d is not found: %v", index, iterator.Err())
		}
	}
}

// observedStore counts the bytes that are read, and fails reads while isDown is set.
type observedStore struct {
	driver.Driver
	readBytes atomic.Int64
	isDown    atomic.Bool
}

func (o *observedStore) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	if o.isDown.Load() {
		return 0, errors.New("connection refused")
	}
	o.readBytes.Add(int64(len(buffer)))
	return o.Driver.ReadAt(ctx, name, buffer, offset)
}

func TestLookupReadsFewBytesAndOutageIsNotDamage(t *testing.T) {
	runPlainAndEncrypted(t, func(t *testing.T, options Options, recipients []string) {
		store := &observedStore{Driver: mustOpen(t, t.TempDir(), options).driver}
		source := New(store, options)
		pieces := writePack(t, source, "c-000001", recipients, generateRecords(rand.New(rand.NewPCG(1, 0)), 6000, 8000))
		iterator := NewPieceReader(source).NewIterator(t.Context(), pieces)
		if !iterator.SeekGE([]byte("key:3")) || store.readBytes.Load() > pieces[0].Length/20 {
			t.Errorf("a lookup read %d of %d bytes with error %v, expected under 5%%", store.readBytes.Load(), pieces[0].Length, iterator.Err())
		}
		store.isDown.Store(true)
		iterator.SeekGE([]byte("key:8"))
		for _, err := range []error{iterator.Err(), NewPackChecker(source).CheckPack(t.Context(), pieces[0].Pack, nil)} {
			if err == nil || IsDamage(err) {
				t.Errorf("error during an outage = %v, expected one that is not damage", err)
			}
		}
	})
}

func TestEncryptedRepositoryHasNoPlaintext(t *testing.T) {
	directory := t.TempDir()
	options, recipients := generateIdentity(t)
	otherOptions, _ := generateIdentity(t)
	writer := mustOpen(t, directory, Options{})
	records := recordSet{"secret-key": []byte("secret-value")}
	plaintextPieces := writePack(t, writer, "c-000001", nil, records)
	pieces := writePack(t, writer, "c-000002", recipients, records, records)
	for id, isVisible := range map[string]bool{"c-000001": true, "c-000002": false} {
		if data, err := os.ReadFile(filepath.Join(directory, "data", id, "pack")); err != nil || bytes.Contains(data, []byte("secret-")) != isVisible {
			t.Errorf("%s: plaintext visible = %t with error %v, expected %t", id, !isVisible, err, isVisible)
		}
	}
	if pieces[0].RootHash == pieces[1].RootHash {
		t.Error("equal pieces have equal hashes, so the shard table confirms a guess of their contents")
	}
	if _, err := writer.NewPackWriter(t.Context(), "other-000001", "pack", nil); !errors.Is(err, errPlaintextRefused) {
		t.Errorf("plaintext pack: error = %v, expected a refusal", err)
	}
	_, err := writer.WriteSnapshot(t.Context(), Manifest{ID: "c-000003", ShardCount: 1}, []Shard{{ID: 1, AppliedIndex: 1, Pieces: plaintextPieces}})
	if !errors.Is(err, errPlaintextRefused) {
		t.Errorf("manifest with a plaintext piece: error = %v, expected a refusal", err)
	}
	for _, wrongOptions := range []Options{{}, otherOptions} {
		if _, err := readChain(t.Context(), mustOpen(t, directory, wrongOptions), pieces); !errors.Is(err, ErrWrongKey) || IsDamage(err) {
			t.Errorf("error = %v, expected ErrWrongKey and no damage", err)
		}
	}
	options.Identities = append(otherOptions.Identities, options.Identities...)
	if read, err := readChain(t.Context(), mustOpen(t, directory, options), pieces); err != nil || !maps.EqualFunc(read, records, bytes.Equal) {
		t.Errorf("read %q with error %v, expected %q", read, err, records)
	}
}

// memoryStore serves one object under every name.
type memoryStore struct {
	driver.Driver
	data []byte
}

func (m memoryStore) ReadAt(_ context.Context, _ string, buffer []byte, offset int64) (int, error) {
	return copy(buffer, m.data[min(offset, int64(len(m.data))):]), nil
}

// forgePiece returns a piece with correct hashes around arbitrary blocks.
func forgePiece(firstBlock, separator, secondBlock []byte) (*Repository, Piece) {
	data := appendCompressed(nil, secondBlock)
	hash := sha256.Sum256(data)
	index := base.AppendBytes(base.AppendUvarints(base.AppendBytes([]byte{0, 1}, separator), uint64(len(data))), hash[:])
	root := appendCompressed(nil, append(index, firstBlock...))
	data = append(data, root...)
	piece := Piece{Length: int64(len(data)), RootLength: int64(len(root)), RootHash: sha256.Sum256(root), MemoryBytes: 1 << 20}
	return New(memoryStore{data: data}, Options{}), piece
}

func TestForgedPiecesAreRefused(t *testing.T) {
	for name, blocks := range map[string][3]string{
		"valid":                     {"\x00\x01a\x01", "b", "\x00\x01c\x01"},
		"descending keys":           {"\x00\x01a\x01", "b", "\x00\x01d\x01\x00\x01c\x01"},
		"key below its separator":   {"\x00\x01a\x01", "d", "\x00\x01c\x01"},
		"key above the separator":   {"\x00\x01c\x01", "b", "\x00\x01d\x01"},
		"prefix from another block": {"\x00\x01a\x01", "aa", "\x01\x01c\x01"},
		"value beyond the block":    {"\x00\x01a\x7f", "b", "\x00\x01c\x01"},
		"decompression bomb":        {"\x00\x01a\x01", "b", "\x00\x01c\x81\x80\x80\x01" + strings.Repeat("\x00", 2<<20)},
	} {
		source, piece := forgePiece([]byte(blocks[0]), []byte(blocks[1]), []byte(blocks[2]))
		if _, err := readChain(t.Context(), source, []Piece{piece}); errors.Is(err, base.ErrCorrupt) == (name == "valid") {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

// FuzzPiece checks that a piece which can be scanned is sorted, and that lookups agree with the scan.
func FuzzPiece(f *testing.F) {
	f.Add([]byte("\x00\x01a\x02x\x01\x01b\x00"), []byte("b"), []byte("\x00\x02cd\x01\x01\x01e\x03yz"))
	f.Fuzz(func(t *testing.T, firstBlock, separator, secondBlock []byte) {
		source, piece := forgePiece(firstBlock, separator, secondBlock)
		records, err := readChain(t.Context(), source, []Piece{piece})
		if err != nil {
			return
		}
		for key, value := range records {
			iterator := NewPieceReader(source).NewIterator(t.Context(), []Piece{piece})
			if !iterator.SeekGE([]byte(key)) || string(iterator.Key()) != key || !bytes.Equal(iterator.Value(), value) {
				t.Fatalf("a lookup of %q disagrees with the scan: %v", key, iterator.Err())
			}
		}
	})
}

func FuzzRoot(f *testing.F) {
	f.Add(append([]byte("\x00\x01\x01b\x05\x20"), make([]byte, 40)...), int64(5))
	f.Fuzz(func(t *testing.T, data []byte, blockBytes int64) {
		decoded, err := decodeRoot(data, Piece{Length: blockBytes, MemoryBytes: 1 << 20})
		if err == nil && len(decoded.blocks) > 0 && decoded.blocks[len(decoded.blocks)-1].end != blockBytes {
			t.Fatalf("accepted blocks that do not have the total length %d", blockBytes)
		}
	})
}

func FuzzDecompress(f *testing.F) {
	f.Add(appendCompressed(nil, bytes.Repeat([]byte("abc"), 100)))
	f.Fuzz(func(t *testing.T, frame []byte) {
		if data, err := decompress(nil, frame, 1000); err == nil && len(data) > 1000 {
			t.Fatalf("decompressed %d bytes, expected at most 1000", len(data))
		}
	})
}
