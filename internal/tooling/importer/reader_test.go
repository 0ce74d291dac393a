package importer

import (
	"errors"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func TestReaderAcceptsCommonSpellings(t *testing.T) {
	expected := Record{Position: Position{"line", 2}, Key: "😀", Value: `\udc80`, ExpiresAtMillis: 1893456000500}
	for _, input := range []string{
		"\n" + `{"key":"\ud83d\ude00","value":"\\udc80","expires_at":"2030-01-01T00:00:00.5Z"}`,
		"\ufeff\r\n" + ` {"Key":"😀","value_base64":"XHVkYzgw","expires_at":"2030-01-01 01:00:00.500+01:00"} ` + "\r\n",
		"\n" + `{"key":"😀","value":"\\udc80","expires_at":"2030-01-01t01:00:00.5+0100"}`,
		"\n" + `{"key":"😀","key_base64":null,"value":"\\udc80","expires_at_ms":1893456000500}`,
	} {
		if actual, err := NewReader(strings.NewReader(input), nil).ReadRecord(); err != nil || actual != expected {
			t.Errorf("input %q: record = %+v, %v, expected %+v", input, actual, err, expected)
		}
	}
}

func TestSpaceAfterACSVSeparatorIsNotImportedSilently(t *testing.T) {
	for input, expected := range map[string]string{
		"key, value\nacct:1, 1500\n":              "1500",
		"key; value\nacct:1; \" a;b\"\n":          " a;b",
		"key,value\nacct:1, text\n":               " text",
		"key,value,value_base64\nacct:1, 1500,\n": " 1500",
	} {
		if record, err := NewReader(strings.NewReader(input), nil).ReadRecord(); err != nil || record.Value != expected {
			t.Errorf("input %q: value = %q, %v, expected %q", input, record.Value, err, expected)
		}
	}
	for _, input := range []string{"key,value\nacct:1, 1500\n", "key, value\nacct:1, 1500 \n", "key\t value\nacct:1\t 1500\n"} {
		if _, err := NewReader(strings.NewReader(input), nil).ReadRecord(); err == nil || !strings.Contains(err.Error(), "white space") {
			t.Errorf("input %q: error = %v, expected one that names the white space", input, err)
		}
	}
}

func TestReaderNamesCRLineEnds(t *testing.T) {
	for _, input := range []string{"key,value\racct:1,5\r", "value,key\r5,acct:1\r", "\"key\",\"value\"\r\"acct:1\",\"5\"\r"} {
		if _, err := NewReader(strings.NewReader(input), nil).ReadRecord(); err == nil || !strings.Contains(err.Error(), "LF or CRLF line ends") {
			t.Errorf("input %q: error = %v, expected one that names the line ends", input, err)
		}
	}
}

func TestImportNamesTheLineAndCauseOfBadRecord(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a","value":"","expires_at_ms":0}`:                   "-1 for no expiry",
		`{"key":"a","value":"","expires_at_ms":1893456000}`:          "in milliseconds",
		`{"key":"a","value":"","expires_at":"0001-01-01T00:00:00Z"}`: "placeholder",
		`{"key":"a","value":"","expires_at":"2030-01-01 00:00:00"}`:  "--time-zone",
		`{"key":"a"}`: "value and value_base64",
		`{"key":"a","key_base64":"YQ==","value":""}`:           "key and key_base64",
		`{"key":"a","value":{}}`:                               "value is a JSON object, expected string",
		`{"key":"a","value":"","ttl":1}`:                       `unknown field "ttl"`,
		`{"key":"a","value_base64":"!"}`:                       "value_base64",
		`{"key":"a","value":"\udc80"}`:                         "unpaired surrogate",
		"{\"key\":\"a\",\"value\":\"\xff\"}":                   "UTF-8",
		`{"key":"a","value":"","expires_at":"01/02/2030"}`:     "RFC 3339",
		`{"key":"a","value":""}{"key":"b","value":""}`:         "one object per line",
		`[{"key":"a","value":""}]`:                             "one JSON object per line",
		`{"key":"a","value":"`:                                 "unexpected EOF",
		`{"key":"` + strings.Repeat("k", 16385) + `"}`:         "limit of 16 KiB",
		`{"key":"` + strings.Repeat("k", maxRecordBytes) + `"`: "limit of 32 MiB",
	} {
		result, err := Import(t.Context(), nil, NewReader(strings.NewReader(`{"key":"","value":""}`+"\n\n"+line), nil), func(Result) {}, nil)
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) || result.RecordCount != 1 {
			t.Errorf("line %.60q: result = %+v, %v, expected 1 record and an error for line 3 with %q", line, result, err, expected)
		}
	}
}

// FuzzRecord checks that whatever parses survives a dump and a second import.
func FuzzRecord(f *testing.F) {
	f.Add(`{"key_base64":"/wA=","value":"\u0000\ufffd\"","expires_at_ms":9223372036854775807}`)
	f.Add(`{"key":"a","value":"","expires_at":"1990-01-01T00:00:00Z"}`)
	f.Add("key;value\r\na;\"1\r\n\"")
	f.Add(`[{"key":1,"value":2}]`)
	f.Add("REDIS0009\x00\x01a\xc3\x04\x04\x00x\x20\x00\xff")
	f.Fuzz(func(t *testing.T, input string) {
		expected, err := NewReader(strings.NewReader(input), nil).ReadRecord()
		if err != nil || expected.ExpiresAtMillis != 0 && expected.ExpiresAtMillis < minExpiryMillis {
			return
		}
		entry := contents.Entry{Key: []byte(expected.Key), Value: []byte(expected.Value), ExpiresAtMillis: expected.ExpiresAtMillis}
		actual, err := parseRecord(entry.AppendJSON(nil), nil)
		actual.Position = expected.Position
		if err != nil || actual != expected {
			t.Fatalf("record = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}

// readRecords returns the records without their positions, and the errors of the unsupported keys.
func readRecords(input string) (records []Record, unsupported []string, err error) {
	for reader := NewReader(strings.NewReader(input), time.FixedZone("", 3600)); ; {
		record, err := reader.ReadRecord()
		record.Position = Position{}
		switch {
		case errors.Is(err, ErrUnsupported):
			unsupported = append(unsupported, err.Error())
		case errors.Is(err, io.EOF):
			return records, unsupported, nil
		case err != nil:
			return records, unsupported, err
		default:
			records = append(records, record)
		}
	}
}

func TestFormatsGiveTheSameRecords(t *testing.T) {
	expected := []Record{{Key: "7", Value: "12345678901234567890.10"}, {Key: "a,b", Value: "x\r\n\"y\"", ExpiresAtMillis: 1893456000500}}
	for _, input := range []string{
		`{"key":7,"value":12345678901234567890.10,"expires_at_ms":-1}` + "\n" + `{"key":"a,b","value":"x\r\n\"y\"","expires_at":"2030-01-01 00:00:00.500123+00"}`,
		` [{"key":7,"value":12345678901234567890.10,"expires_at":"infinity"},` + "\n" + `{"key":"a,b","value":"x\r\n\"y\"","expires_at":"2030-01-01T01:00:00.5"}]` + "\n",
		"key,value,expires_at\n7,12345678901234567890.10,\n\"a,b\",\"x\r\n\"\"y\"\"\",2030-01-01 05:30:00.5+05:30\n",
		"\ufeffsep=;\r\n\"Value\"; Key ;expires_at_ms;\r\n12345678901234567890.10;7;-1;\r\n;;;\r\n\"x\r\n\"\"y\"\"\";a,b;1893456000500;",
	} {
		if actual, _, err := readRecords(input); err != nil || !slices.Equal(actual, expected) {
			t.Errorf("input %q: records = %+v, %v, expected %+v", input, actual, err, expected)
		}
	}
}

func TestMalformedFileIsRefused(t *testing.T) {
	for input, expected := range map[string]string{
		`[{"key":"a","value":1,"Key":"b","value":2}]`:                                                "twice",
		"\xff\xfe" + strings.Join(strings.Split("key,value\na,", ""), "\x00") + "\x00\x00\xd8\n\x00": "line 2",
		"acct:1,500\n":                               "expected a CSV header",
		"key,value,ttl\n":                            `column "ttl"`,
		"key,value\na,1\n\ufeffValue,Key\n":          "line 3: the row repeats the header",
		"key,value\r\r\na,text\r\r\n":                "ends with white space or a second CR",
		"key | value\na | text\n":                    "ends with white space",
		" \n":                                        "the input is empty",
		"key,value,key\n":                            "twice",
		"key,value\na,1,000\n":                       "line 2: found 3 cells",
		"key,value,\na,1,000\n":                      "column 3 has no name",
		"key,value\n,500\n":                          "line 2: the key is empty",
		"key,value\na,\"1\n":                         "quoted-field",
		"key,value\na,\xff\n":                        "UTF-8",
		`[{"key":"a","value":1}`:                     "element 2",
		`[{"key":"a","value":1},`:                    "element 2",
		`[{"key":"a","value":1}][]`:                  "text follows",
		`["` + strings.Repeat("x", 2*maxRecordBytes): "limit of 32 MiB",
	} {
		if _, _, err := readRecords(input); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("input %.60q: error = %v, expected %q", input, err, expected)
		}
	}
}

// The expected times are those of PostgreSQL.
func TestRepeatedOrSkippedLocalTimeIsItsLaterReading(t *testing.T) {
	for _, test := range []struct{ zone, local, expected string }{
		{"Europe/Paris", "2036-10-26 01:59:00", "2036-10-25T23:59:00Z"},
		{"Europe/Paris", "2036-10-26 02:30:00", "2036-10-26T01:30:00Z"},
		{"America/New_York", "2036-11-02 01:30:00", "2036-11-02T06:30:00Z"},
		{"America/New_York", "2036-03-09 02:30:00", "2036-03-09T07:30:00Z"},
		{"America/New_York", "2036-03-09 03:00:00", "2036-03-09T07:00:00Z"},
	} {
		zone, err := time.LoadLocation(test.zone)
		if err != nil {
			t.Fatal(err)
		}
		millis, err := parseExpiryTime(test.local, zone)
		if actual := time.UnixMilli(millis).UTC().Format(time.RFC3339); err != nil || actual != test.expected {
			t.Errorf("%s in %s = %s, %v, expected %s", test.local, test.zone, actual, err, test.expected)
		}
	}
}

func TestUTF16GivesTheSameRecord(t *testing.T) {
	for _, order := range []unicode.Endianness{unicode.LittleEndian, unicode.BigEndian} {
		value := strings.Repeat("😀\ufffd", 10_000)
		input, _ := unicode.UTF16(order, unicode.UseBOM).NewEncoder().String("key,value\na," + value)
		if actual, _, err := readRecords(input); err != nil || !slices.Equal(actual, []Record{{Key: "a", Value: value}}) {
			t.Errorf("records = %.100v, %v, expected the key a", actual, err)
		}
	}
}

func TestBlankRowIsNoRecord(t *testing.T) {
	for _, start := range []string{"key,value,expires_at\na,1,", "key,key_base64,value\na,,1", "key_base64,value_base64\nYQ==,MQ==", "key_base64,value\nYQ==,1"} {
		for _, blankRow := range []string{"", " ", ",", ",,", ",,,,,", " ,\t, ", `""`, `"",""`, `"","",""`, "\u00a0,"} {
			for _, delimiter := range []string{",", ";"} {
				input := strings.ReplaceAll(start+"\r\n"+blankRow+"\r\n"+blankRow, ",", delimiter)
				if actual, _, err := readRecords(input); err != nil || !slices.Equal(actual, []Record{{Key: "a", Value: "1"}}) {
					t.Errorf("input %q: records = %+v, %v, expected only the key a", input, actual, err)
				}
			}
		}
	}
}

func TestBlankRowInADumpIsRefused(t *testing.T) {
	for _, blankRow := range []string{",,,,,", " ,,,,,"} {
		actual, _, err := readRecords("key,value,key_base64,value_base64,expires_at,expires_at_ms\n,,',,,\n \n,,'IA==,,,\n" + blankRow)
		if !errors.Is(err, errAmbiguousBlankRow) || !slices.Equal(actual, []Record{{}, {Key: " "}}) {
			t.Errorf("row %q: records = %+v, %v, expected two keys and errAmbiguousBlankRow", blankRow, actual, err)
		}
	}
}
