package contents

import (
	"math/rand/v2"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestDeltaCrossesABaseAtTheEndOfThePreviousCutOnlyThroughAuthenticPoints(t *testing.T) {
	t.Parallel()
	m := &modelCluster{t: t, random: rand.New(rand.NewPCG(1, 0)), source: createRepository(t), isIdle: true}
	m.startGeneration(1)
	shard := m.shards[0]
	applySteps := func() {
		for startIndex := shard.entry.AppliedIndex; shard.entry.AppliedIndex < startIndex+5; {
			m.applyRandomStep()
		}
	}
	applySteps()
	m.publishCut()
	checkpoint := shard.entry
	applySteps()
	m.publishCut()
	previous := shard.entry
	m.runUpload(repository.FormatID("c", 2*m.head.Number+1), func(shard *modelShard) { m.writePiece(shard, 0, 0, nil) })
	manifest := m.publishCut()
	if shard.entry.AppliedIndex != previous.AppliedIndex || shard.entry.Term != previous.Term {
		t.Fatalf("shard = %+v, expected the index and the term of %+v", shard.entry, previous)
	}
	for hash, expectsDelta := range map[repository.Hash]bool{m.head.GetHash(): true, {}: false, m.head.PreviousHash: false} {
		cut, err := OpenManifest(t.Context(), m.source, manifest)
		mustSucceed(t, err)
		cut.minSkippedBaseBytes = 0
		cut.SetStatementHash(hash)
		if delta, err := cut.FindDelta(t.Context(), checkpoint.ID, checkpoint.AppliedIndex, checkpoint.Term); err != nil || (delta != nil) != expectsDelta {
			t.Errorf("statement hash %s: delta = %v with error %v, expected one: %t", hash, delta, err, expectsDelta)
		}
	}
}
