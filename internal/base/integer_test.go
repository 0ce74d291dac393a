package base

import (
	"math"
	"math/big"
	"strconv"
	"testing"
)

func FuzzIntegers(f *testing.F) {
	for _, text := range []string{"", "0", "-0", "+1", "01", " 1", "-", "9223372036854775807", "9223372036854775808", "-9223372036854775808", "-9223372036854775809"} {
		f.Add(text, int64(1))
		f.Add(text, int64(math.MinInt64))
	}
	f.Fuzz(func(t *testing.T, text string, delta int64) {
		expected, err := strconv.ParseInt(text, 10, 64)
		isCanonical := err == nil && strconv.FormatInt(expected, 10) == text
		value, ok := ParseInteger([]byte(text))
		if ok != isCanonical || (ok && value != expected) {
			t.Fatalf("ParseInteger(%q) = %d, %t, expected %d, %t", text, value, ok, expected, isCanonical)
		}
		exact := new(big.Int).Add(big.NewInt(value), big.NewInt(delta))
		if sum, ok := AddIntegers(value, delta); ok != exact.IsInt64() || (ok && sum != exact.Int64()) {
			t.Fatalf("AddIntegers(%d, %d) = %d, %t, expected %v", value, delta, sum, ok, exact)
		}
	})
}
