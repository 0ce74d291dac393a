package recovery

import (
	"context"
	"reflect"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestLoadedHeaderLosesOnlyItsFenceAndFenceEpoch(t *testing.T) {
	expected := record.Header{ClockMillis: 5, HasIDs: true, TransactionSum: 7}
	stored := expected
	stored.IsFenced, stored.FenceEpoch = true, 2000
	state := func(_ context.Context, visit func(base.Record) error) error {
		return visit(base.Record{Key: record.AppendKey(nil, 0, record.KindHeader, nil), Value: record.AppendHeader(nil, stored)})
	}
	var loaded record.Header
	err := removeFence(state)(t.Context(), func(visited base.Record) (err error) {
		loaded, err = record.DecodeHeader(visited.Value)
		return err
	})
	if err != nil || !reflect.DeepEqual(loaded, expected) {
		t.Errorf("header = %+v, error = %v, expected %+v", loaded, err, expected)
	}
}
