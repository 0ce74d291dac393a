package contents

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestIntentsOfACutNeedNotFitInMemoryTogether(t *testing.T) {
	const valueCount, valueBytes = 560, 1 << 20
	source := createRepository(t)
	builder, value := contentstest.NewBuilder(t, source, "c", 64), record.Value{Data: make([]byte, valueBytes)}
	for index := range valueCount {
		id := fmt.Sprint("id:", index)
		builder.Decide(id, builder.Prepare(id, record.Effect{Kind: record.EffectSet, Key: fmt.Append(nil, "key:", index), Value: value}))
	}
	snapshot := mustOpen(t, source, builder.Publish())
	result, err := snapshot.Verify(t.Context(), nil)
	if err != nil || result.KeyCount != valueCount || result.LogicalBytes < valueCount*valueBytes {
		t.Fatalf("Verify = %+v with error %v, expected %d values", result, err, valueCount)
	}
}
