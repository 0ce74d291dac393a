package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

// Each read that misses the block cache holds the top-level index of a file, outside any memory account.
func TestKnownIssueLongCommonPrefixesMakeHugeIndexBlocks(t *testing.T) {
	t.Parallel()
	engine := mustOpenEngine(t, testDirectory, Options{FileSystem: vfs.NewMem()})
	batch := mustOpenGroup(t, engine, 1).NewBatch()
	for number := range 1000 {
		suffix := sha256.Sum256(formatKey(number))
		batch.Set(append(make([]byte, 16_000), suffix[:]...), nil)
	}
	requireNoError(t, errors.Join(batch.Commit(Applied{Index: 1}), engine.Flush()))
	levels, err := engine.database.SSTables(pebble.WithProperties())
	requireNoError(t, err)
	var violation error
	for _, files := range levels {
		for _, file := range files {
			if byteCount := file.Properties.TopLevelIndexSize; byteCount > file.Size {
				violation = fmt.Errorf("a file of %d bytes has an index block of %d bytes", file.Size, byteCount)
			}
		}
	}
	testkit.ExpectFailure(t, violation)
}

func TestKnownIssueDamagedBlockCostsAllGroupsOfASharedFile(t *testing.T) {
	t.Parallel()
	directory, _ := createDamagedSharedFile(t, 0)
	engine := mustOpenEngine(t, directory, Options{})
	var violation error
	if mustOpenGroup(t, engine, 4).GetDamage() != nil && mustOpenGroup(t, engine, 7).GetDamage() != nil {
		violation = errors.New("one flipped bit has damaged groups 4 and 7")
	}
	testkit.ExpectFailure(t, violation)
}
