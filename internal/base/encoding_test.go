package base

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"
)

func TestLargeUvarintHasTheStandardEncoding(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 10_000 {
		value := random.Uint64() >> random.IntN(12)
		if actual, expected := AppendLargeUvarint(nil, value), binary.AppendUvarint(nil, value); !bytes.Equal(actual, expected) {
			t.Fatalf("encoding of %#x = %x, expected %x", value, actual, expected)
		}
	}
}
