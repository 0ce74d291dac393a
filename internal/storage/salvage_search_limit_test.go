package storage

import (
	"math/rand/v2"
	"os"
	"testing"
)

func TestSalvageReadsATableWithoutAnIndexPastAnyNumberOfDamagedBlocks(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ keyCount, valueBytes, paddingBytes, blockKeyCount, damagedBlockCount int }{
		"plain":                   {400 * salvageBlockKeyCount, salvageValueBytes, 0, salvageBlockKeyCount, 70},
		"compressed":              {400 * salvageBlockKeyCount, salvageValueBytes, salvageValueBytes / 2, salvageBlockKeyCount, 150},
		"large plain values":      {160, 80_000, 0, 1, 70},
		"large compressed values": {160, 100_000, 30_000, 1, 70},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			model := salvageModel{t, mustOpenGroup(t, mustOpenEngine(t, t.TempDir(), Options{}), 1), map[string]string{}}
			batch, random, value := model.group.NewBatch(), rand.NewChaCha8([32]byte{}), make([]byte, test.valueBytes)
			for number := range test.keyCount {
				_, _ = random.Read(value[test.paddingBytes:]) // It never fails.
				batch.Set(formatKey(number), value)
				model.values[string(formatKey(number))] = string(value)
			}
			requireNoError(t, batch.Commit(Applied{Index: 1, Term: 1}))
			requireNoError(t, model.group.engine.Flush())
			directory := model.linkTables()
			requireNoError(t, model.group.engine.Close())
			paths := listFiles(directory, "*.sst")
			if len(paths) != 1 {
				t.Fatalf("tables = %v, expected 1", paths)
			}
			contents, err := os.ReadFile(paths[0])
			requireNoError(t, err)
			contents[len(contents)-1] ^= 1
			for index := range test.damagedBlockCount { // All are in the first half of the table.
				contents[(index+1)*len(contents)/2/test.damagedBlockCount] ^= 1
			}
			requireNoError(t, os.WriteFile(paths[0], contents, 0o600))
			limit := test.damagedBlockCount * test.blockKeyCount
			if lostCount, _ := model.compareScan(mustOpenLinkedTables(t, directory), "footer and data blocks"); lostCount < test.damagedBlockCount || lostCount > limit {
				t.Errorf("%d keys are lost, expected %d to %d", lostCount, test.damagedBlockCount, limit)
			}
		})
	}
}
