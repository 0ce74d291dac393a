package contents_test

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

// No shard changes after the first cut, and there are enough cuts to merge shard tables.
func TestClockOfACutExpiresKeysInThatCutAndItsRestore(t *testing.T) {
	target, err := repository.Open(t.Context(), t.TempDir(), repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	const keyCount = 40
	builder := contentstest.NewBuilder(t, target, "c", 2)
	builder.SetClock(1)
	for index := range int64(keyCount) {
		builder.Set(fmt.Sprint(index), "v", 100+index)
	}
	var ids []string
	for index := range int64(keyCount) {
		builder.SetCutClock(100 + index)
		ids = append(ids, builder.Publish())
	}
	for index, id := range ids {
		snapshot, err := contents.Open(t.Context(), target, id)
		if err != nil {
			t.Fatal(err)
		}
		restoredCount := 0
		err = snapshot.ScanRecords(t.Context(), 0, base.SlotCount, func(_, _ []byte) error {
			restoredCount++
			return nil
		})
		if expectedCount := keyCount - index - 1; restoredCount != expectedCount || err != nil {
			t.Errorf("cut %d has %d keys, %v, expected %d", index, restoredCount, err, expectedCount)
		}
	}
}
