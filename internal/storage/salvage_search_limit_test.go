package storage

import (
	"fmt"
	"os"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

func TestKnownIssueSalvageGivesUpATableWithoutAnIndexAfterManyDamagedBlocks(t *testing.T) {
	t.Parallel()
	const damagedBlockCount, keyCount = 70, 400 * salvageBlockKeyCount
	model := salvageModel{t, mustOpenGroup(t, mustOpenEngine(t, t.TempDir(), Options{}), 1), map[string]string{}}
	model.writeKeys(keyCount, 1)
	requireNoError(t, model.group.engine.Flush())
	directory := model.linkTables()
	requireNoError(t, model.group.engine.Close())
	path := listFiles(directory, "*.sst")[0]
	contents, err := os.ReadFile(path)
	requireNoError(t, err)
	contents[len(contents)-1] ^= 1
	for index := range damagedBlockCount { // All are in the first half of the table.
		contents[(index+1)*len(contents)/2/damagedBlockCount] ^= 1
	}
	requireNoError(t, os.WriteFile(path, contents, 0o600))
	var violation error
	if lostCount, _ := model.compareScan(mustOpenLinkedTables(t, directory), "footer and data blocks"); lostCount > damagedBlockCount*salvageBlockKeyCount {
		violation = fmt.Errorf("%d keys are lost, expected only those of %d damaged blocks", lostCount, damagedBlockCount)
	}
	testkit.ExpectFailure(t, violation, `keys are lost, expected only`)
}
