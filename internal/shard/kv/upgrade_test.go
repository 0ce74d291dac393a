package kv

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// The fixture has 3,000 random commands of all kinds. After each, it has the start of a hash of the
// records that release 0.1 (697fce8) stored. The follower of the pair starts its replay at every index.
func TestCommandsOfVersion1WriteTheRecordsOfRelease01(t *testing.T) {
	compressed, err := os.ReadFile("testdata/commands-0.1.gz")
	if err != nil {
		t.Fatal(err)
	}
	reader, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		t.Fatal(err)
	}
	fixture, err := io.ReadAll(reader)
	if err != nil {
		t.Fatal(err)
	}
	p := newReplicaPair(t)
	for decoder := base.NewDecoder(fixture); decoder.Len() > 0; {
		p.apply(decoder.ReadBytes())
		hash := sha256.New()
		for _, key := range slices.Sorted(maps.Keys(p.records)) {
			fmt.Fprintf(hash, "%x=%x;", key, p.records[key])
		}
		if expected := decoder.ReadBytes(); !bytes.HasPrefix(hash.Sum(nil), expected) {
			t.Fatalf("index %d: hash of the records = %x, expected the prefix %x", p.index, hash.Sum(nil), expected)
		}
	}
	intents, _ := p.replica.ListPending(AllPending)
	if p.index != 3000 || len(intents) == 0 || len(p.leader.legacy.clientRecords) == 0 {
		t.Fatalf("%d commands left %d intents, expected 3000 commands that leave intents and waiters", p.index, len(intents))
	}
	for index, pending := range intents {
		p.applyAction(&Action{Kind: ActionAbort + ActionKind(index%2), Key: pending.Key, ID: pending.ID})
	}
	p.expectNothingPending()
}
