package importer

import (
	"os"
	"slices"
	"strings"
	"testing"
)

// Valkey 9.1 wrote the file after testdata/commands.txt. Each unsupported key is named after its type.
func TestRDBGivesItsStringsAndNamesTheOtherKeys(t *testing.T) {
	file, err := os.ReadFile("testdata/valkey.rdb")
	if err != nil {
		t.Fatal(err)
	}
	records, unsupported, err := readRecords(string(file))
	slices.SortFunc(records, func(a, b Record) int { return strings.Compare(a.Key, b.Key) })
	expected := []Record{
		{Key: "binary", Value: "\x00\xff"}, {Key: "compressed", Value: strings.Repeat("abc", 20)}, {Key: "empty"},
		{Key: "expiring", Value: "1", ExpiresAtMillis: 7258118400123},
		{Key: "int16", Value: "-300"}, {Key: "int32", Value: "70000"}, {Key: "int64", Value: "5000000000"}, {Key: "int8", Value: "-5"},
	}
	if err != nil || !slices.Equal(records, expected) {
		t.Fatalf("records = %+v, %v, expected %+v", records, err, expected)
	}
	messages := []string{
		`"list" is a list`, `"set:integers" is a set`, `"set:small" is a set`, `"set:large" is a set`, `"hash:small" is a hash`, `"hash:large" is a hash`,
		`"hash:expiring" is a hash`, `"zset:small" is a sorted set`, `"zset:large" is a sorted set`, `"stream" is a stream`, `"other" is in database 1`,
	}
	for _, message := range messages {
		if len(unsupported) != len(messages) || !strings.Contains(strings.Join(unsupported, "\n"), message) {
			t.Fatalf("unsupported keys = %q, expected %d with %s", unsupported, len(messages), message)
		}
	}
	for index := rdbSignatureBytes; index < len(file); index++ {
		_, _, truncationErr := readRecords(string(file[:index]))
		file[index] ^= 1
		if _, _, err := readRecords(string(file)); err == nil || truncationErr == nil {
			t.Errorf("byte %d: errors after a flipped bit and a truncation = %v and %v, expected both", index, err, truncationErr)
		}
		file[index] ^= 1
	}
}

// Redis 8.8 wrote the file after testdata/redis-8.8-commands.txt.
func TestRDBOfRedis8NamesItsStreamsAndArrays(t *testing.T) {
	file, err := os.ReadFile("testdata/redis-8.8.rdb")
	if err != nil {
		t.Fatal(err)
	}
	if records, unsupported, err := readRecords(string(file)); err != nil || len(records) != 2 || len(unsupported) != 3 {
		t.Fatalf("records = %+v, unsupported keys = %q, %v, expected 2 and 3", records, unsupported, err)
	}
}

func TestRDBMayEndWithOnlyTheMarkerOfATransfer(t *testing.T) {
	file, err := os.ReadFile("testdata/valkey.rdb")
	if err != nil {
		t.Fatal(err)
	}
	marker := strings.Repeat("0f", 20)
	for suffix, isValid := range map[string]bool{marker: true, marker + "0": false, "*1\r\n$4\r\nPING\r\n": false} {
		if _, _, err := readRecords(string(file) + suffix); (err == nil) != isValid {
			t.Errorf("suffix %q: error = %v, expected validity %t", suffix, err, isValid)
		}
	}
}
