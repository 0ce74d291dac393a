package txn

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestOnlyAFewShardsOfAWideTransactionGetItsWrites(t *testing.T) {
	for _, test := range []struct{ partCount, partBytes, expectedCount int }{{3, 10_000, 3}, {20, 20, 20}, {60, 200, 3}} {
		var set record.WriteSet
		job := &Transaction{group: base.NewGroupID(1, 1)}
		for index := range test.partCount {
			job.parts = append(job.parts, part{group: base.NewGroupID(1, base.ShardID(index+1))})
			set.Parts = append(set.Parts, record.WriteSetPart{Shard: base.ShardID(index + 1), Writes: make([]byte, test.partBytes)})
		}
		job.setWriteSet(record.AppendWriteSet(nil, &set))
		count := 0
		for index := range job.parts {
			if len(job.parts[index].writeSet) == len(job.writeSet) {
				count++
			}
		}
		if count != test.expectedCount || len(job.parts[0].writeSet) != len(job.writeSet) {
			t.Errorf("%+v: %d shards get the writes, expected the home among them", test, count)
		}
	}
}

// clockEnvironment has only what encodeWriteSet needs.
type clockEnvironment struct{ Environment }

func (clockEnvironment) GetWallTime() time.Time           { return time.UnixMilli(1_800_000_000_000) }
func (clockEnvironment) GetTimeMillis(base.GroupID) int64 { return 0 }

func TestWholeWriteSetDecodesLikeThatOfVersion4(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		operations := make([]kv.Operation, 1+random.IntN(12))
		for index := range operations {
			syntax := kv.TransactionSyntaxes[random.IntN(len(kv.TransactionSyntaxes))]
			operations[index] = kv.Operation{Code: syntax.Code, Flags: syntax.Flags, Key: []byte("abc"[:random.IntN(4)]), MayOvertake: syntax.Code == kv.CodeIncrement}
			if syntax.HasValue {
				operations[index].Value = make([]byte, random.IntN(20))
			} else if syntax.HasInteger {
				operations[index].Integer = random.Int64N(1000) - 500
			}
		}
		var decoded [][]byte
		for _, version := range []base.ClusterVersion{4, 5} {
			c := newCoordinator(newNetwork(1, roleCoordinator, clockEnvironment{}))
			c.getClusterVersion = func() base.ClusterVersion { return version }
			job := NewTransaction(base.NewGroupID(1, 1), 3, []byte("id"), operations)
			c.encodeWriteSet(job)
			encoded := c.encodeWriteSet(job) // A second attempt starts from the operations of the first.
			set, err := kv.DecodeWriteSet(encoded)
			if err != nil || set.Digest != job.digest || record.IsWholeWriteSet(encoded) != (version == 5) {
				t.Fatalf("seed %d, version %d: write set %q has digest %x and error %v, expected %x", seed, version, encoded, set.Digest, err, job.digest)
			}
			decoded = append(decoded, record.AppendWriteSet(nil, &set))
			for _, sent := range [][]byte{job.parts[0].operations, kv.SelectGuards(job.parts[0].operations)} {
				decoder := base.NewDecoder(kv.AppendOperationsField(nil, sent, encoded))
				if received := kv.ReadOperationsField(&decoder, encoded); !bytes.Equal(received, sent) || decoder.Err() != nil {
					t.Fatalf("seed %d, version %d: operations = %q, %v, expected %q", seed, version, received, decoder.Err(), sent)
				}
			}
		}
		if !bytes.Equal(decoded[0], decoded[1]) {
			t.Fatalf("seed %d: decoded write set = %q, expected %q", seed, decoded[1], decoded[0])
		}
	}
}
