package contents

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/parquet-go/parquet-go"
)

// The Parquet library copies the whole lowest and highest value of each row group into the footer. With its option
// SkipPageBounds it writes empty bounds instead, by which readers skip pages that match. The wrappers here shorten the bounds.

// maxBoundBytes is the length of a shortened bound.
const maxBoundBytes = 64

type (
	shortBoundsNode   struct{ parquet.Node }
	shortBoundsField  struct{ parquet.Field }
	shortBoundsType   struct{ parquet.Type }
	shortBoundsBuffer struct{ parquet.ColumnBuffer }
	shortBoundsPage   struct{ parquet.Page }
)

func (n shortBoundsNode) Fields() []parquet.Field {
	fields := slices.Clone(n.Node.Fields())
	for index, field := range fields {
		if field.Type().Kind() == parquet.ByteArray {
			fields[index] = shortBoundsField{field}
		}
	}
	return fields
}

func (f shortBoundsField) Type() parquet.Type { return shortBoundsType{f.Field.Type()} }

func (t shortBoundsType) NewColumnBuffer(columnIndex, valueCount int) parquet.ColumnBuffer {
	return shortBoundsBuffer{t.Type.NewColumnBuffer(columnIndex, valueCount)}
}

func (b shortBoundsBuffer) Page() parquet.Page { return shortBoundsPage{b.ColumnBuffer.Page()} }

func (p shortBoundsPage) Bounds() (lower, upper parquet.Value, hasBounds bool) {
	lower, upper, hasBounds = p.Page.Bounds()
	if text := lower.ByteArray(); len(text) > maxBoundBytes {
		lower = parquet.ByteArrayValue(bytes.ToValidUTF8(text[:maxBoundBytes], nil))
	}
	if text := upper.ByteArray(); len(text) > maxBoundBytes {
		upper = parquet.ByteArrayValue(shortenUpperBound(text))
	}
	return lower, upper, hasBounds
}

// shortenUpperBound returns valid UTF-8 that is not below text. Some readers reject any other bound.
func shortenUpperBound(text []byte) []byte {
	prefix := bytes.Runes(bytes.ToValidUTF8(text[:maxBoundBytes], nil))
	for index, character := range slices.Backward(prefix) {
		if utf8.ValidRune(character + 1) {
			return []byte(string(append(prefix[:index], character+1)))
		}
	}
	return text
}
