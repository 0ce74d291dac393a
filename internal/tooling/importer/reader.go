// Package importer loads JSON Lines in the format of "snapshot dump" into a cluster.
package importer

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// maxLineBytes admits the largest key and value with every byte escaped as \u00XX.
const maxLineBytes = 32 << 20

// Record is one key of the input.
type Record struct {
	LineNumber int
	Key, Value string
	// ExpiresAtMillis is a Unix time, or 0 if the key does not expire.
	ExpiresAtMillis int64
}

// Reader decodes and validates records.
type Reader struct {
	lines      *bufio.Scanner
	lineNumber int
}

// NewReader reads UTF-8, or the encoding that a byte-order mark names.
func NewReader(input io.Reader) *Reader {
	lines := bufio.NewScanner(transform.NewReader(input, unicode.BOMOverride(transform.Nop)))
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	return &Reader{lines: lines}
}

// ReadRecord skips blank lines, and returns io.EOF after the last record. Other errors name the line.
func (r *Reader) ReadRecord() (Record, error) {
	for r.lines.Scan() {
		r.lineNumber++
		if line := bytes.TrimSpace(r.lines.Bytes()); len(line) > 0 {
			record, err := parseRecord(line)
			if err != nil {
				return Record{}, fmt.Errorf("line %d: %w", r.lineNumber, err)
			}
			record.LineNumber = r.lineNumber
			return record, nil
		}
	}
	switch err := r.lines.Err(); {
	case errors.Is(err, bufio.ErrTooLong):
		return Record{}, fmt.Errorf("line %d: longer than the limit of %s", r.lineNumber+1, resp.FormatSize(maxLineBytes))
	case err != nil:
		return Record{}, fmt.Errorf("line %d: %w", r.lineNumber+1, err)
	default:
		return Record{}, io.EOF
	}
}

// recordFields is the JSON form. A nil field is absent or null.
type recordFields struct {
	Key             *string `json:"key"`
	KeyBase64       *string `json:"key_base64"`
	Value           *string `json:"value"`
	ValueBase64     *string `json:"value_base64"`
	ExpiresAt       *string `json:"expires_at"`
	ExpiresAtMillis *int64  `json:"expires_at_ms"`
}

func parseRecord(line []byte) (record Record, err error) {
	fields, err := decodeFields(line)
	if err != nil {
		return Record{}, err
	}
	if record.Key, err = selectBytes("key", fields.Key, fields.KeyBase64, kv.MaxKeyBytes); err != nil {
		return Record{}, err
	}
	if record.Value, err = selectBytes("value", fields.Value, fields.ValueBase64, kv.MaxValueBytes); err != nil {
		return Record{}, err
	}
	// A time up to the epoch becomes 1, because 0 means no expiry.
	if fields.ExpiresAtMillis != nil {
		record.ExpiresAtMillis = max(1, *fields.ExpiresAtMillis)
	} else if fields.ExpiresAt != nil {
		text := strings.Replace(strings.ToUpper(*fields.ExpiresAt), " ", "T", 1)
		expiry, err := time.Parse(time.RFC3339, text)
		if err != nil {
			expiry, err = time.Parse("2006-01-02T15:04:05Z0700", text)
		}
		if err != nil {
			return Record{}, fmt.Errorf("expires_at is %.64q, expected an RFC 3339 time with a zone, such as 2030-01-31T12:00:00Z", *fields.ExpiresAt)
		}
		record.ExpiresAtMillis = max(1, expiry.UnixMilli())
	}
	return record, nil
}

// escapePattern matches a surrogate pair, else an unpaired surrogate as group 1, else any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

func decodeFields(line []byte) (fields recordFields, err error) {
	// encoding/json would silently replace invalid UTF-8 and unpaired surrogates with U+FFFD.
	if !utf8.Valid(line) {
		return fields, errors.New("not valid UTF-8; convert the file, or use key_base64 or value_base64 for binary data")
	}
	if line[0] != '{' {
		return fields, errors.New(`expected one JSON object per line, such as {"key":"a","value":"1"}`)
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&fields)
	if typeError, isTypeError := errors.AsType[*json.UnmarshalTypeError](err); isTypeError {
		return fields, fmt.Errorf("%s is a JSON %.64s, expected %s", typeError.Field, typeError.Value, typeError.Type)
	}
	if err != nil {
		return fields, fmt.Errorf("invalid record: %.200s", strings.TrimPrefix(err.Error(), "json: "))
	}
	if decoder.InputOffset() < int64(len(line)) {
		return fields, errors.New("text follows the JSON object; expected one object per line, ended by LF or CRLF")
	}
	if bytes.Contains(line, []byte(`\ud`)) || bytes.Contains(line, []byte(`\uD`)) {
		for rest := line; ; {
			match := escapePattern.FindSubmatchIndex(rest)
			if match == nil {
				break
			}
			if match[2] >= 0 {
				return fields, fmt.Errorf("%s is an unpaired surrogate; use key_base64 or value_base64 for binary data", rest[match[2]:match[3]])
			}
			rest = rest[match[1]:]
		}
	}
	return fields, nil
}

// selectBytes returns the content of the field name or name_base64.
func selectBytes(name string, text, encoded *string, maxBytes int) (string, error) {
	if (text == nil) == (encoded == nil) {
		return "", fmt.Errorf("expected exactly one of the fields %s and %s_base64", name, name)
	}
	if encoded != nil {
		decoded, err := base64.StdEncoding.DecodeString(*encoded)
		if err != nil {
			return "", fmt.Errorf("%s_base64: %w", name, err)
		}
		text = new(string(decoded))
	}
	if len(*text) > maxBytes {
		return "", fmt.Errorf("%s of %d bytes exceeds the limit of %s", name, len(*text), resp.FormatSize(maxBytes))
	}
	return *text, nil
}
