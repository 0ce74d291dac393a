package contents

import (
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"maps"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

// createDumpSnapshot returns a snapshot with text that spreadsheets and CSV readers treat specially.
func createDumpSnapshot(t *testing.T) (*Snapshot, model) {
	source := createRepository(t)
	builder, expected := contentstest.NewBuilder(t, source, "c", 8), model{"large": {strings.Repeat("x", 4<<20), 0}}
	for index, text := range []string{
		"", "=1+1", "+1", "-1+2", "-", "@SUM(A1)", " =1", "\t=1", "a;=1", "a\n=1", `"=1`, "＝1", "-500", "-1.50", "a,b", `"`, "a\r\nb", "\x00", "\xf8", "\xff", "é", " a ", `\.`,
	} {
		expected[text] = modelValue{text, int64(index%2) * 1798761600123}
	}
	expected[" "] = modelValue{data: "\t"}
	for index := range 20_000 {
		expected[fmt.Sprint("acct:", index)] = modelValue{data: fmt.Sprint(index - 100)}
	}
	for key, value := range expected {
		builder.Set(key, value.data, value.expiresAtMillis)
	}
	return mustOpen(t, source, builder.Publish()), expected
}

func joinCells(t *testing.T, text, encoded string) string {
	decoded, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(encoded, "'"))
	mustSucceed(t, err)
	return text + string(decoded)
}

func TestCSVIsLosslessAndHasNoFormula(t *testing.T) {
	snapshot, expected := createDumpSnapshot(t)
	var output bytes.Buffer
	rowCount, err := snapshot.DumpCSV(t.Context(), ScanOptions{}, &output)
	mustSucceed(t, err)
	if !bytes.Contains(output.Bytes(), []byte("\nacct:1,-99,,,,\n")) {
		t.Error("a negative balance is not readable")
	}
	rows, err := csv.NewReader(&output).ReadAll()
	mustSucceed(t, err)
	formula, number := regexp.MustCompile(`(^|[;\t\n])[\s"]*[-=+@＝]`), regexp.MustCompile(`^-\d+(\.\d+)?$`)
	actual := model{}
	for _, row := range rows[1:] {
		for _, cell := range row {
			if len(cell) < 100 && formula.MatchString(cell) && !number.MatchString(cell) {
				t.Errorf("cell %q is a formula", cell)
			}
		}
		if strings.TrimSpace(strings.Join(row, "")) == "" {
			t.Errorf("row %q is blank", row)
		}
		value := modelValue{data: joinCells(t, row[1], row[3])}
		if expiryTime, err := time.Parse(time.RFC3339, row[4]); err == nil {
			value.expiresAtMillis = expiryTime.UnixMilli()
		}
		actual[joinCells(t, row[0], row[2])] = value
	}
	if len(rows)-1 != len(expected) || rowCount != int64(len(expected)) || !maps.Equal(actual, expected) {
		t.Errorf("%d rows with a reported count of %d differ from the expected %d", len(rows)-1, rowCount, len(expected))
	}
}

func TestParquetIsLosslessAndNamesItsSnapshot(t *testing.T) {
	snapshot, expected := createDumpSnapshot(t)
	for prefix, expected := range map[string]model{"": expected, "absent": {}} {
		var output bytes.Buffer
		_, err := snapshot.DumpParquet(t.Context(), ScanOptions{Prefixes: [][]byte{[]byte(prefix)}}, &output)
		mustSucceed(t, err)
		file, err := parquet.OpenFile(bytes.NewReader(output.Bytes()), int64(output.Len()))
		mustSucceed(t, err)
		rows, err := parquet.Read[parquetRow](file, file.Size())
		mustSucceed(t, err)
		readColumns := func(text, encoded *string) string {
			if text != nil && encoded == nil {
				return *text
			}
			return joinCells(t, "", *encoded)
		}
		actual := model{}
		for _, row := range rows {
			value := modelValue{data: readColumns(row.Value, row.ValueBase64)}
			if row.ExpiresAt != nil {
				value.expiresAtMillis = row.ExpiresAt.UnixMilli()
			}
			actual[readColumns(row.Key, row.KeyBase64)] = value
		}
		id, _ := file.Lookup("stillpoint.id")
		rowCount, _ := file.Lookup("stillpoint.row_count")
		if id != snapshot.Manifest.ID || rowCount != fmt.Sprint(len(expected)) || len(rows) != len(expected) || !maps.Equal(actual, expected) {
			t.Errorf("%d rows with the id %q and a recorded count of %s differ from the expected %d", len(rows), id, rowCount, len(expected))
		}
	}
}
