package importer

import (
	"bytes"
	"encoding/binary"
	"unicode/utf16"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// newTextDecoder converts the encoding that a byte-order mark in signature names to UTF-8 without that mark.
func newTextDecoder(signature []byte) transform.Transformer {
	removeMark := unicode.BOMOverride(transform.Nop)
	switch {
	case bytes.HasPrefix(signature, []byte{0xff, 0xfe}):
		return transform.Chain(utf16Decoder{order: binary.LittleEndian}, removeMark)
	case bytes.HasPrefix(signature, []byte{0xfe, 0xff}):
		return transform.Chain(utf16Decoder{order: binary.BigEndian}, removeMark)
	}
	return removeMark
}

// utf16Decoder converts invalid UTF-16 to invalid UTF-8, so that its record is refused. The decoder of
// package unicode would silently write U+FFFD.
type utf16Decoder struct {
	transform.NopResetter
	order binary.ByteOrder
}

func (d utf16Decoder) Transform(output, input []byte, isAtEOF bool) (outputCount, inputCount int, err error) {
	for rest := input; len(rest) > 0; rest = input[inputCount:] {
		if len(rest) < 4 && !isAtEOF {
			return outputCount, inputCount, transform.ErrShortSrc
		}
		if len(output)-outputCount < utf8.UTFMax {
			return outputCount, inputCount, transform.ErrShortDst
		}
		character, byteCount, isValid := d.decodeCharacter(rest)
		inputCount += byteCount
		if isValid {
			outputCount += utf8.EncodeRune(output[outputCount:], character)
		} else {
			outputCount += copy(output[outputCount:], "\xff")
		}
	}
	return outputCount, inputCount, nil
}

func (d utf16Decoder) decodeCharacter(input []byte) (character rune, byteCount int, isValid bool) {
	if len(input) < 2 {
		return 0, len(input), false
	}
	first := rune(d.order.Uint16(input))
	if len(input) >= 4 {
		if pair := utf16.DecodeRune(first, rune(d.order.Uint16(input[2:]))); pair != utf8.RuneError {
			return pair, 4, true
		}
	}
	return first, 2, !utf16.IsSurrogate(first)
}
