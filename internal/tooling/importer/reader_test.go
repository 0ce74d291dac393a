package importer

import (
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/contents"
)

func TestReaderAcceptsCommonSpellings(t *testing.T) {
	expected := Record{LineNumber: 2, Key: "😀", Value: `\udc80`, ExpiresAtMillis: 1893456000500}
	for _, input := range []string{
		"\n" + `{"key":"\ud83d\ude00","value":"\\udc80","expires_at":"2030-01-01T00:00:00.5Z"}`,
		"\ufeff\r\n" + ` {"Key":"😀","value_base64":"XHVkYzgw","expires_at":"2030-01-01 01:00:00.500+01:00"} ` + "\r\n",
		"\n" + `{"key":"😀","value":"\\udc80","expires_at":"2030-01-01t01:00:00.5+0100"}`,
		"\n" + `{"key":"😀","key_base64":null,"value":"\\udc80","expires_at_ms":1893456000500}`,
	} {
		if actual, err := NewReader(strings.NewReader(input)).ReadRecord(); err != nil || actual != expected {
			t.Errorf("input %q: record = %+v, %v, expected %+v", input, actual, err, expected)
		}
	}
}

func TestImportNamesTheLineAndCauseOfBadRecord(t *testing.T) {
	for line, expected := range map[string]string{
		`{"key":"a"}`: "value and value_base64",
		`{"key":"a","key_base64":"YQ==","value":""}`:         "key and key_base64",
		`{"key":"a","value":1}`:                              "value is a JSON number, expected string",
		`{"key":"a","value":"","ttl":1}`:                     `unknown field "ttl"`,
		`{"key":"a","value_base64":"!"}`:                     "value_base64",
		`{"key":"a","value":"\udc80"}`:                       "unpaired surrogate",
		"{\"key\":\"a\",\"value\":\"\xff\"}":                 "UTF-8",
		`{"key":"a","value":"","expires_at":"01/02/2030"}`:   "RFC 3339",
		`{"key":"a","value":""}{"key":"b","value":""}`:       "one object per line",
		`[{"key":"a","value":""}]`:                           "one JSON object per line",
		`{"key":"a","value":"`:                               "unexpected EOF",
		`{"key":"` + strings.Repeat("k", 16385) + `"}`:       "limit of 16 KiB",
		`{"key":"` + strings.Repeat("k", maxLineBytes) + `"`: "limit of 32 MiB",
	} {
		result, err := Import(t.Context(), nil, strings.NewReader(`{"key":"","value":""}`+"\n\n"+line), func(Result) {})
		if err == nil || !strings.HasPrefix(err.Error(), "line 3: ") || !strings.Contains(err.Error(), expected) || result.RecordCount != 1 {
			t.Errorf("line %.60q: result = %+v, %v, expected 1 record and an error for line 3 with %q", line, result, err, expected)
		}
	}
}

// FuzzRecord checks that whatever parses survives a dump and a second import.
func FuzzRecord(f *testing.F) {
	f.Add(`{"key_base64":"/wA=","value":"\u0000\ufffd\"","expires_at_ms":9223372036854775807}`)
	f.Add(`{"key":"a","value":"","expires_at":"1960-01-01T00:00:00Z"}`)
	f.Fuzz(func(t *testing.T, input string) {
		expected, err := NewReader(strings.NewReader(input)).ReadRecord()
		if err != nil {
			return
		}
		entry := contents.Entry{Key: []byte(expected.Key), Value: []byte(expected.Value), ExpiresAtMillis: expected.ExpiresAtMillis}
		actual, err := parseRecord(entry.AppendJSON(nil))
		if actual.LineNumber = expected.LineNumber; err != nil || actual != expected {
			t.Fatalf("record = %+v, %v, expected %+v", actual, err, expected)
		}
	})
}
