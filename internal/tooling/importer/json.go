package importer

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/lirawell/stillpoint/internal/network/resp"
)

var errRecordTooLong = fmt.Errorf("longer than the limit of %s", resp.FormatSize(maxRecordBytes))

// lineDecoder reads JSON Lines, and skips blank lines.
type lineDecoder struct {
	lines      *bufio.Scanner
	timeZone   *time.Location
	lineNumber int
}

func newLineDecoder(input io.Reader, timeZone *time.Location) *lineDecoder {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, bufferBytes), maxRecordBytes)
	return &lineDecoder{lines: lines, timeZone: timeZone}
}

func (d *lineDecoder) getPosition() Position { return Position{"line", d.lineNumber} }

func (d *lineDecoder) decodeRecord() (Record, error) {
	for d.lineNumber++; d.lines.Scan(); d.lineNumber++ {
		if line := bytes.TrimSpace(d.lines.Bytes()); len(line) > 0 {
			return parseRecord(line, d.timeZone)
		}
	}
	if errors.Is(d.lines.Err(), bufio.ErrTooLong) {
		return Record{}, errRecordTooLong
	}
	return Record{}, cmp.Or(d.lines.Err(), io.EOF)
}

// arrayDecoder reads one JSON array, an element at a time.
type arrayDecoder struct {
	input        recordLimiter
	decoder      *json.Decoder
	timeZone     *time.Location
	elementCount int
}

func newArrayDecoder(input io.Reader, timeZone *time.Location) (*arrayDecoder, error) {
	d := &arrayDecoder{input: recordLimiter{input: input}, timeZone: timeZone}
	d.decoder = json.NewDecoder(&d.input)
	_, err := d.decoder.Token()
	return d, err
}

func (d *arrayDecoder) getPosition() Position { return Position{"element", d.elementCount} }

func (d *arrayDecoder) decodeRecord() (Record, error) {
	d.elementCount++
	d.input.byteCount = 0
	if d.decoder.More() {
		var element json.RawMessage
		if err := d.decoder.Decode(&element); err != nil {
			return Record{}, fmt.Errorf("invalid JSON array: %s", err.Error())
		}
		return parseRecord(element, d.timeZone)
	}
	if _, err := d.decoder.Token(); err != nil {
		return Record{}, fmt.Errorf("the JSON array does not end with ]: %s", err.Error())
	}
	if _, err := d.decoder.Token(); !errors.Is(err, io.EOF) {
		return Record{}, errors.New("text follows the JSON array")
	}
	return Record{}, io.EOF
}

// scalar is a JSON string, or a JSON number with exactly its digits.
type scalar string

// UnmarshalJSON implements json.Unmarshaler.
func (s *scalar) UnmarshalJSON(encoded []byte) error {
	switch {
	case encoded[0] == '-' || encoded[0] >= '0' && encoded[0] <= '9':
		*s = scalar(encoded)
	case encoded[0] == '"' && bytes.IndexByte(encoded, '\\') < 0:
		*s = scalar(encoded[1 : len(encoded)-1])
	default:
		return json.Unmarshal(encoded, (*string)(s))
	}
	return nil
}

func parseRecord(object []byte, timeZone *time.Location) (Record, error) {
	fields, err := decodeFields(object)
	if err != nil {
		return Record{}, err
	}
	return fields.buildRecord(timeZone)
}

// escapePattern matches a surrogate pair, else an unpaired surrogate as group 1, else any other escape.
var escapePattern = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|(\\ud[89a-f]..)|\\.`)

func decodeFields(line []byte) (fields recordFields, err error) {
	// encoding/json would silently replace invalid UTF-8 and unpaired surrogates with U+FFFD.
	if !utf8.Valid(line) {
		return fields, errInvalidUTF8
	}
	if line[0] != '{' {
		return fields, errors.New(`expected one JSON object per line or array element, such as {"key":"a","value":"1"}`)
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
	return fields, checkFieldsAreDistinct(line)
}

// checkFieldsAreDistinct refuses a valid object in which encoding/json has replaced a field with a later one.
func checkFieldsAreDistinct(object []byte) error {
	decoder := json.NewDecoder(bytes.NewReader(object))
	_, err := decoder.Token()
	var names []string
	var value json.RawMessage
	for err == nil && decoder.More() {
		token, tokenErr := decoder.Token()
		name, _ := token.(string)
		if slices.ContainsFunc(names, func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
			return fmt.Errorf("the field %q occurs twice", name)
		}
		names, err = append(names, name), cmp.Or(tokenErr, decoder.Decode(&value))
	}
	return err
}
