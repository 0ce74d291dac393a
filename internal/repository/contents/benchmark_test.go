package contents

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// valueGenerators append one value of each workload.
var valueGenerators = map[string]func(buffer []byte, random *rand.Rand) []byte{
	"Balance": func(buffer []byte, random *rand.Rand) []byte {
		return strconv.AppendInt(buffer, random.Int64N(1e7), 10)
	},
	"Document": func(buffer []byte, random *rand.Rand) []byte {
		var id [16]byte
		buffer = hex.AppendEncode(append(buffer, `{"id":"`...), appendRandomBytes(id[:0], random, len(id)))
		for _, field := range []string{`","payer":"acct:`, `","payee":"acct:`, `","currency":"EUR","amount":"`, `","status":"settled","channel":"card","reference":"`} {
			buffer = strconv.AppendInt(append(buffer, field...), random.Int64N(1e9), 10)
		}
		return append(buffer, `"}`...)
	},
	"Random": func(buffer []byte, random *rand.Rand) []byte { return appendRandomBytes(buffer, random, 1024) },
}

func appendRandomBytes(buffer []byte, random *rand.Rand, length int) []byte {
	for range length / 8 {
		buffer = binary.LittleEndian.AppendUint64(buffer, random.Uint64())
	}
	return buffer
}

// getSlotTags returns a hash tag for each slot, so that keys can be generated in record-key order.
var getSlotTags = sync.OnceValue(func() []string {
	tags := make([]string, base.SlotCount)
	for number := 1 << 20; number >= 0; number-- {
		tags[base.ComputeSlot([]byte(strconv.Itoa(number)))] = "{" + strconv.Itoa(number) + "}"
	}
	return tags
})

// generateRecords visits a random share of the keysPerSlot keys of each slot, in record-key order.
func generateRecords(workload string, slots slotRange, keysPerSlot int, share float64, seed uint64, visit func(key, value []byte) error) error {
	random, appendValue, tags := rand.New(rand.NewPCG(seed, uint64(slots.start))), valueGenerators[workload], getSlotTags()
	var key, value []byte
	for slot := slots.start; slot < slots.end; slot++ {
		for index := range keysPerSlot {
			if random.Float64() < share {
				key = strconv.AppendInt(record.AppendKey(key[:0], slot, record.KindValue, []byte("acct:"+tags[slot])), int64(1e6+index), 10)
				value = appendValue(record.AppendValue(value[:0], record.Value{}), random)
				if err := visit(key, value); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

func countKeysPerSlot(workload string, totalBytes int64) int {
	return max(1, int(totalBytes/base.SlotCount)/(19+len(valueGenerators[workload](nil, rand.New(rand.NewPCG(0, 0))))))
}

func getIntegerSetting(b *testing.B, name, defaultValue string) int64 {
	value, err := strconv.ParseInt(cmp.Or(os.Getenv("STILLPOINT_TEST_"+name), defaultValue), 10, 64)
	mustSucceed(b, err)
	return value
}

// writeSeries publishes a full snapshot and then increments that each change 1% of the keys.
func writeSeries(b *testing.B, target *repository.Repository, workload string, recipients []string) {
	keysPerSlot := countKeysPerSlot(workload, getIntegerSetting(b, "MEGABYTES", "256")*1e6)
	shards := make([]repository.Shard, getIntegerSetting(b, "SHARDS", "64"))
	for attempt := range uint64(getIntegerSetting(b, "CHAIN_LENGTH", "8")) {
		id, share := repository.FormatID("bench", attempt), 0.01
		if attempt == 0 {
			share = 1
		}
		var group errgroup.Group
		const packCount = 8
		for packIndex := range packCount {
			group.Go(func() error {
				writer, err := target.NewPackWriter(b.Context(), id, strconv.Itoa(packIndex), recipients)
				if err != nil {
					return err
				}
				// The writer keeps its first error for Commit.
				for index := packIndex; index < len(shards); index += packCount {
					shards[index].ID = base.ShardID(index + 1)
					start, end := base.GetSlotRange(shards[index].ID, len(shards))
					_ = errors.Join(generateRecords(workload, slotRange{start, end}, keysPerSlot, share, attempt, writer.Add), writer.FinishPiece(attempt+1))
				}
				pieces, err := writer.Commit()
				for index, piece := range pieces {
					shard := &shards[packIndex+index*packCount]
					piece.AfterIndex, shard.AppliedIndex = attempt, attempt+1
					shard.Pieces = append(shard.Pieces, piece)
				}
				return err
			})
		}
		mustSucceed(b, group.Wait())
		_, err := target.WriteSnapshot(b.Context(), repository.Manifest{ID: id, ShardCount: len(shards), CutTime: time.Now(), Recipients: recipients}, shards)
		mustSucceed(b, err)
	}
}

// runWorkloads runs benchmark for each workload, without and with encryption. If
// STILLPOINT_TEST_DIRECTORY is set, the repositories are kept there, for timing the commands.
func runWorkloads(b *testing.B, benchmark func(b *testing.B, target *repository.Repository, workload string, recipients []string)) {
	identity, err := age.GenerateX25519Identity()
	mustSucceed(b, err)
	for _, workload := range []string{"Balance", "Document", "Random"} {
		for index, recipients := range [][]string{nil, {identity.Recipient().String()}} {
			name := workload + []string{"Plaintext", "Encrypted"}[index]
			b.Run(name, func(b *testing.B) {
				directory := filepath.Join(cmp.Or(os.Getenv("STILLPOINT_TEST_DIRECTORY"), b.TempDir()), name)
				target, err := repository.Open(b.Context(), directory, repository.Options{Identities: []age.Identity{identity}})
				mustSucceed(b, err)
				benchmark(b, target, workload, recipients)
			})
		}
	}
}

// BenchmarkWrite reports the rate of one PackWriter in bytes of records, fsync included.
func BenchmarkWrite(b *testing.B) {
	runWorkloads(b, func(b *testing.B, target *repository.Repository, workload string, recipients []string) {
		var encoded []byte
		mustSucceed(b, generateRecords(workload, slotRange{0, base.SlotCount}, countKeysPerSlot(workload, 128e6), 1, 0, func(key, value []byte) error {
			encoded = base.AppendBytes(base.AppendBytes(encoded, key), value)
			return nil
		}))
		for index := 0; b.Loop(); index++ {
			writer, err := target.NewPackWriter(b.Context(), "bench-000001", strconv.Itoa(index), recipients)
			mustSucceed(b, err)
			for decoder := base.NewDecoder(encoded); decoder.Len() > 0; {
				_ = writer.Add(decoder.ReadBytes(), decoder.ReadBytes()) // Commit returns the first error.
			}
			mustSucceed(b, writer.FinishPiece(1))
			pieces, err := writer.Commit()
			mustSucceed(b, err)
			b.SetBytes(pieces[0].LogicalBytes)
			b.ReportMetric(float64(pieces[0].Pack.Size)/float64(pieces[0].LogicalBytes), "stored/logical")
		}
	})
}

// BenchmarkRead times each reader on the last snapshot of writeSeries. Run it with -cpu 1 for the
// rate per core, or set GOMAXPROCS.
func BenchmarkRead(b *testing.B) {
	runWorkloads(b, func(b *testing.B, source *repository.Repository, workload string, recipients []string) {
		writeSeries(b, source, workload, recipients)
		ctx := b.Context()
		verification, err := mustOpen(b, source, repository.Latest).Verify(ctx, nil)
		mustSucceed(b, err)
		run := func(name string, byteCount int64, read func(*Snapshot) error) {
			b.Run(name, func(b *testing.B) {
				b.SetBytes(byteCount)
				for b.Loop() {
					mustSucceed(b, read(mustOpen(b, source, repository.Latest)))
				}
			})
		}
		run("ScanRecords", verification.LogicalBytes, func(s *Snapshot) error {
			return s.ScanRecords(ctx, 0, base.SlotCount, func(_, _ []byte) error { return nil })
		})
		run("Verify", verification.LogicalBytes, func(s *Snapshot) error { _, err := s.Verify(ctx, nil); return err })
		run("Dump", verification.LogicalBytes, func(s *Snapshot) error { _, err := s.Dump(ctx, ScanOptions{}, io.Discard); return err })
		run("DumpCSV", verification.LogicalBytes, func(s *Snapshot) error { _, err := s.DumpCSV(ctx, ScanOptions{}, io.Discard); return err })
		run("DumpParquet", verification.LogicalBytes, func(s *Snapshot) error { _, err := s.DumpParquet(ctx, ScanOptions{}, io.Discard); return err })
		previousID := repository.FormatID("bench", uint64(max(0, getIntegerSetting(b, "CHAIN_LENGTH", "8")-2)))
		run("Diff", verification.LogicalBytes, func(s *Snapshot) error {
			_, err := Diff(ctx, mustOpen(b, source, previousID), s, DiffOptions{}, io.Discard)
			return err
		})
		run("Get", 0, func(s *Snapshot) error {
			_, found, err := s.Get(ctx, []byte("acct:"+getSlotTags()[rand.IntN(base.SlotCount)]+"1000000"))
			if err == nil && !found {
				return errors.New("key is missing")
			}
			return err
		})
	})
}
