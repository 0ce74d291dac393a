package importer

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

// columnNames is in the order of the fields of recordFields.
var columnNames = []string{"key", "key_base64", "value", "value_base64", "expires_at", "expires_at_ms"}

// dumpColumnNames is the header of a dump. Only there can a blank row be a record.
var dumpColumnNames = []string{"key", "value", "key_base64", "value_base64", "expires_at", "expires_at_ms"}

// maxColumnNameBytes allows for white space.
const maxColumnNameBytes = 64

var errAmbiguousBlankRow = errors.New("the row is blank, or a key of only white space in a dump of version 0.2.0; " +
	"delete the row, or dump the snapshot again with this version")

// findDelimiter returns the first delimiter in the header, whose names contain none.
func findDelimiter(start []byte) rune {
	if index := bytes.IndexAny(start, ",;\t|"); index >= 0 {
		return rune(start[index])
	}
	return ','
}

// hasCRLineEnds reports whether start begins with a CSV header that ends with a CR alone.
func hasCRLineEnds(start []byte) bool {
	line, _, _ := bytes.Cut(start, []byte("\n"))
	header, _, hasCR := bytes.Cut(bytes.TrimSpace(line), []byte("\r"))
	return hasCR && bytes.Contains(bytes.ToLower(header), []byte("key"))
}

// csvDecoder reads CSV with a header.
type csvDecoder struct {
	input  recordLimiter
	rows   *csv.Reader
	header []string
	// isPadded says which names of the header end with white space.
	isPadded   []bool
	timeZone   *time.Location
	lineNumber int
}

func newCSVDecoder(input io.Reader, delimiter rune, timeZone *time.Location) (*csvDecoder, error) {
	d := &csvDecoder{input: recordLimiter{input: transform.NewReader(input, new(lineBreakPreserver))}, timeZone: timeZone}
	d.rows = csv.NewReader(&d.input)
	d.rows.Comma, d.rows.FieldsPerRecord = delimiter, -1
	header, err := d.rows.Read()
	if err == nil && header[0] == "sep=" {
		header, err = d.rows.Read()
	}
	// A file whose header has a space after a separator has one in its rows too. With tabs as separators,
	// encoding/csv would also trim empty cells.
	d.rows.TrimLeadingSpace = delimiter != '\t' && len(header) > 1 && strings.HasPrefix(header[1], " ")
	for _, name := range header {
		d.header, d.isPadded = append(d.header, normalizeColumnName(name)), append(d.isPadded, endsWithPadding(name))
	}
	if err != nil || !d.hasColumn("key") && !d.hasColumn("key_base64") {
		return nil, errors.New(`unknown format: expected a CSV header such as "key,value" in the first line, JSON Lines, a JSON array or an RDB file, uncompressed`)
	}
	for index, name := range d.header {
		switch {
		case name == "":
		case !slices.Contains(columnNames, name):
			return nil, fmt.Errorf("the CSV header has the unknown column %.64q, expected only %s", name, strings.Join(columnNames, ", "))
		case slices.Index(d.header, name) < index:
			return nil, fmt.Errorf("the CSV header has the column %q twice", name)
		}
	}
	return d, nil
}

func endsWithPadding(cell string) bool { return strings.TrimRight(cell, " \t\r") != cell }

func normalizeColumnName(name string) string {
	return strings.Join(strings.Fields(strings.ToLower(strings.TrimPrefix(name, "\ufeff"))), "_")
}

// isHeader reports whether row names only columns, in any order.
func (d *csvDecoder) isHeader(row []string) bool {
	var names []string
	for _, cell := range row {
		if len(cell) > maxColumnNameBytes {
			return false
		}
		name := normalizeColumnName(cell)
		if !d.hasColumn(name) || slices.Contains(names, name) && name != "" {
			return false
		}
		names = append(names, name)
	}
	return true
}

func (d *csvDecoder) hasColumn(name string) bool { return slices.Contains(d.header, name) }

func (d *csvDecoder) getPosition() Position { return Position{"line", d.lineNumber} }

func (d *csvDecoder) decodeRecord() (Record, error) {
	for {
		d.input.byteCount = 0
		d.lineNumber++
		row, err := d.rows.Read()
		if failure, isParseError := errors.AsType[*csv.ParseError](err); isParseError {
			d.lineNumber, err = failure.StartLine, failure.Err
		}
		if err != nil {
			return Record{}, err
		}
		d.lineNumber, _ = d.rows.FieldPos(0)
		if slices.ContainsFunc(row, func(cell string) bool { return strings.TrimSpace(cell) != "" }) {
			return d.parseRow(row)
		}
		if d.rows.Comma == ',' && len(row) == len(d.header) && slices.Equal(d.header, dumpColumnNames) {
			return Record{}, errAmbiguousBlankRow
		}
	}
}

func (d *csvDecoder) parseRow(row []string) (Record, error) {
	if len(row) != len(d.header) {
		return Record{}, fmt.Errorf("found %d cells, expected the header's %d", len(row), len(d.header))
	}
	if d.isHeader(row) {
		return Record{}, errors.New("the row repeats the header; import each file on its own or, if it is a record, use JSON Lines")
	}
	for index, cell := range row {
		if !utf8.ValidString(cell) {
			return Record{}, errInvalidUTF8
		}
		if d.isPadded[index] && endsWithPadding(cell) {
			return Record{}, fmt.Errorf("column %d ends with white space or a second CR, as it does in the header; remove that from every line", index+1)
		}
		if cell != "" && d.header[index] == "" {
			return Record{}, fmt.Errorf("column %d has no name in the header", index+1)
		}
	}
	// getCell returns nil for an absent column, and for an empty cell unless mayBeEmpty is set.
	getCell := func(name string, mayBeEmpty bool) *scalar {
		if index := slices.Index(d.header, name); index >= 0 && (row[index] != "" || mayBeEmpty) {
			return (*scalar)(&row[index])
		}
		return nil
	}
	fields := recordFields{
		KeyBase64: getCell("key_base64", false), ValueBase64: getCell("value_base64", false),
		ExpiresAt: getCell("expires_at", false), ExpiresAtMillis: getCell("expires_at_ms", false),
	}
	fields.Key, fields.Value = getCell("key", fields.KeyBase64 == nil), getCell("value", fields.ValueBase64 == nil)
	if !d.hasColumn("value") {
		fields.ValueBase64 = getCell("value_base64", true)
	}
	if !d.hasColumn("key_base64") && *fields.Key == "" {
		return Record{}, errors.New("the key is empty; to import the empty key, add the column key_base64")
	}
	if fields.Value != nil && isPaddedInteger(string(*fields.Value)) && !d.hasColumn("value_base64") {
		return Record{}, fmt.Errorf("the value %.64q is an integer with white space around it, which INCRBY refuses; "+
			"remove the white space or, to keep it, add the column value_base64", *fields.Value)
	}
	return fields.buildRecord(d.timeZone)
}

func isPaddedInteger(cell string) bool {
	trimmed := strings.TrimSpace(cell)
	if len(trimmed) == len(cell) {
		return false
	}
	_, err := strconv.ParseInt(trimmed, 10, 64)
	return err == nil
}

// lineBreakPreserver adds a CR before each LF in a quoted cell, because encoding/csv removes one.
type lineBreakPreserver struct {
	transform.NopResetter
	isInQuotes bool
}

// Transform implements transform.Transformer.
func (p *lineBreakPreserver) Transform(destination, source []byte, _ bool) (writtenCount, readCount int, err error) {
	for index, character := range source {
		if writtenCount+2 > len(destination) {
			return writtenCount, index, transform.ErrShortDst
		}
		if character == '"' {
			p.isInQuotes = !p.isInQuotes
		}
		if character == '\n' && p.isInQuotes {
			destination[writtenCount] = '\r'
			writtenCount++
		}
		destination[writtenCount] = character
		writtenCount++
	}
	return writtenCount, len(source), nil
}
