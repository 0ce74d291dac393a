package contents

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

func TestVerifyRecomputesTheTransactionChecksum(t *testing.T) {
	for name, test := range map[string]struct {
		isPartial, isMarked, lacksTotal bool
		// wrongTotal, unless nil, is stored in the manifest.
		wrongTotal *record.Checksum
		isWhole    bool
	}{
		"whole":                    {isWhole: true},
		"whole without a total":    {lacksTotal: true, isWhole: true},
		"partial":                  {isPartial: true},
		"partial without a total":  {isPartial: true, lacksTotal: true},
		"marked":                   {isMarked: true},
		"partial with the total 0": {isPartial: true, wrongTotal: new(record.Checksum(0))},
		"whole with the total 1":   {wrongTotal: new(record.Checksum(1))},
	} {
		t.Run(name, func(t *testing.T) {
			source := createRepository(t)
			builder := contentstest.NewBuilder(t, source, "c", 64)
			builder.TransactionChecksum, builder.MayHavePartialTransactions = new(builder.AddCountedTransactions(test.isPartial)), test.isMarked
			if test.lacksTotal || test.wrongTotal != nil {
				builder.TransactionChecksum = test.wrongTotal
			}
			var expectedErr error
			if test.wrongTotal != nil {
				expectedErr = base.ErrCorrupt
			}
			result, err := mustOpen(t, source, builder.Publish()).Verify(t.Context(), nil)
			if !errors.Is(err, expectedErr) || result.HasWholeTransactions != test.isWhole {
				t.Errorf("whole = %t with error %v, expected %t with error %v", result.HasWholeTransactions, err, test.isWhole, expectedErr)
			}
		})
	}
}
