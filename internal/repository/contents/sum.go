package contents

import (
	"bytes"
	"context"
	"math/big"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
)

// maxIntegerLength is the length of the longest value that Sum treats as an integer.
const maxIntegerLength = 100

// Total is the result of Sum.
type Total struct {
	// KeyCount counts the keys whose values are in Sum.
	KeyCount        int64
	Sum             *big.Int
	NonIntegerCount int64
}

// Sum adds the values exactly. A value is an integer if it is a decimal number without plus sign,
// space or leading zero, as INCRBY requires, though it may exceed 64 bits. Every other entry is passed
// to reportNonInteger, whose calls do not overlap.
func (s *Snapshot) Sum(ctx context.Context, options ScanOptions, reportNonInteger func(Entry)) (Total, error) {
	total := Total{Sum: new(big.Int)}
	filter := options.newKeyFilter()
	var mutex sync.Mutex
	err := runPass(ctx, options.Progress, []*Snapshot{s}, func(ctx context.Context, slots slotRange) error {
		var keyCount int64
		var sum, term big.Int
		err := s.scanRange(ctx, slots, filter, func(entry Entry) error {
			if ParseInteger(&term, entry.Value) {
				keyCount++
				sum.Add(&sum, &term)
				return nil
			}
			mutex.Lock()
			defer mutex.Unlock()
			total.NonIntegerCount++
			reportNonInteger(entry)
			return nil
		})
		mutex.Lock()
		defer mutex.Unlock()
		total.KeyCount += keyCount
		total.Sum.Add(total.Sum, &sum)
		return err
	})
	return total, err
}

// ParseInteger sets result to the value of text, and reports whether text is a canonical integer.
func ParseInteger(result *big.Int, text []byte) bool {
	if value, ok := base.ParseInteger(text); ok {
		result.SetInt64(value)
		return true
	}
	if len(text) > maxIntegerLength {
		return false
	}
	_, ok := result.SetString(string(text), 10)
	return ok && bytes.Equal(result.Append(nil, 10), text)
}
