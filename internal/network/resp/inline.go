package resp

import (
	"bytes"
	"encoding/hex"
	"fmt"
	"strings"
)

// parseInlineRequest consumes one line of space-separated, optionally quoted arguments.
func (r *CommandReader) parseInlineRequest() (isComplete bool, err error) {
	line := r.buffer[r.position:min(len(r.buffer), r.position+maxInlineBytes)]
	end := bytes.IndexByte(line, '\n')
	if end < 0 {
		if len(line) == maxInlineBytes {
			return false, fmt.Errorf("%w: too big inline request (the limit is %s)", ErrProtocol, FormatSize(maxInlineBytes))
		}
		return false, nil
	}
	r.position += end + 1
	line = line[:end]
	for offset := 0; offset < len(line); {
		if isSpace(line[offset]) {
			offset++
			continue
		}
		length, consumedCount, ok := unquoteArgument(line[offset:])
		if !ok {
			return false, fmt.Errorf("%w: unbalanced quotes in request", ErrProtocol)
		}
		r.spans = append(r.spans, span{int32(offset), int32(offset + length)})
		offset += consumedCount
	}
	return true, nil
}

func isSpace(character byte) bool {
	return character == ' ' || '\t' <= character && character <= '\r'
}

// unquoteArgument decodes the first argument of text in place, into text[:length].
func unquoteArgument(text []byte) (length, consumedCount int, ok bool) {
	var quote byte
	for index := 0; index < len(text); index++ {
		character := text[index]
		switch {
		case quote == 0 && isSpace(character):
			return length, index, true
		case quote == 0 && (character == '"' || character == '\''):
			quote = character
			continue
		case quote != 0 && character == quote:
			return length, index + 1, index+1 == len(text) || isSpace(text[index+1])
		case character == '\\' && index+1 < len(text) && (quote == '"' || quote == '\'' && text[index+1] == '\''):
			var escapeLength int
			character, escapeLength = decodeEscape(text[index+1:])
			index += escapeLength
		}
		text[length] = character
		length++
	}
	return length, len(text), quote == 0
}

// decodeEscape decodes the non-empty text that follows a backslash.
func decodeEscape(text []byte) (character byte, length int) {
	if len(text) >= 3 && text[0] == 'x' {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[1:3]); err == nil {
			return decoded[0], 3
		}
	}
	if index := strings.IndexByte("nrtba", text[0]); index >= 0 {
		return "\n\r\t\b\a"[index], 1
	}
	return text[0], 1
}
