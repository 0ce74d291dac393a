package contents

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/csv"
	"io"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"
)

const csvHeader = "key,value,key_base64,value_base64,expires_at,expires_at_ms\n"

// DumpCSV is Dump in CSV, with one column for each field. A key or value also goes into its base64 column
// if a spreadsheet could evaluate it, or if a CSV reader could alter it.
func (s *Snapshot) DumpCSV(ctx context.Context, options ScanOptions, output io.Writer) (rowCount int64, err error) {
	writer := &lineWriter{output: output}
	if err := writer.write([]byte(csvHeader)); err != nil {
		return 0, err
	}
	return s.dumpEntries(ctx, options, func() entryEncoder {
		encoder := &csvEncoder{writer: writer}
		encoder.rows = csv.NewWriter(&encoder.buffer)
		return encoder
	})
}

type csvEncoder struct {
	writer *lineWriter
	rows   *csv.Writer
	buffer bytes.Buffer
}

func (c *csvEncoder) addEntry(entry Entry) error {
	var cells [6]string
	cells[0], cells[2] = formatCells(entry.Key)
	cells[1], cells[3] = formatCells(entry.Value)
	if entry.ExpiresAtMillis == 0 && len(bytes.TrimSpace(entry.Key))+len(bytes.TrimSpace(entry.Value)) == 0 {
		// The record must differ from a blank row of a spreadsheet, even if the key is empty.
		cells[0], cells[2] = "", "'"+base64.StdEncoding.EncodeToString(entry.Key)
	}
	if entry.ExpiresAtMillis != 0 {
		cells[4] = string(appendExpiryTime(nil, entry))
	}
	if entry.ExpiresAtMillis > maxTimeMillis {
		cells[5] = strconv.FormatInt(entry.ExpiresAtMillis, 10)
	}
	if err := c.rows.Write(cells[:]); err != nil || c.buffer.Len() < outputBufferBytes {
		return err
	}
	return c.flushEntries()
}

func (c *csvEncoder) flushEntries() error {
	c.rows.Flush()
	defer c.buffer.Reset()
	return c.writer.write(c.buffer.Bytes())
}

// formatCells returns data in one of two cells. An apostrophe precedes base64 that starts with a plus
// sign, which would be a formula too.
func formatCells(data []byte) (text, encoded string) {
	if isPlainText(data) {
		return string(data), ""
	}
	encoded = base64.StdEncoding.EncodeToString(data)
	if encoded[0] == '+' {
		return "", "'" + encoded
	}
	return "", encoded
}

// isPlainText reports whether data survives a CSV reader, and is no formula. A spreadsheet in some
// locales splits cells at semicolons or tabs, so what follows one counts as a cell too.
func isPlainText(data []byte) bool {
	for index, character := range data {
		switch {
		case character > ';':
		case character == ';' || character == '\t' || character == '\n':
			if isFormula(data[index+1:]) {
				return false
			}
		case character < ' ':
			return false
		}
	}
	return !isFormula(data) && utf8.Valid(data)
}

// isFormula is false for a negative decimal number, so that balances stay readable.
func isFormula(cell []byte) bool {
	// isPlainText checks what follows a tab or a newline, so skipping those here would take quadratic time.
	cell = bytes.TrimLeftFunc(cell, func(character rune) bool { return character == '"' || character >= ' ' && unicode.IsSpace(character) })
	first, _ := utf8.DecodeRune(cell)
	if first != '-' {
		return strings.ContainsRune("=+@＝＋－＠", first)
	}
	const digits = "0123456789"
	rest := bytes.TrimLeft(cell[1:], digits)
	return len(rest) == len(cell)-1 || len(bytes.TrimLeft(bytes.TrimPrefix(rest, []byte(".")), digits)) > 0
}
