package importer

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/shard/kv"
)

// minExpiryMillis is in 1973. A smaller number is a time to live, a time in seconds or a placeholder,
// and reading it as a Unix time in milliseconds would drop the key.
const minExpiryMillis = 100_000_000_000

var errInvalidUTF8 = errors.New("not valid UTF-8; convert the file, or use key_base64 or value_base64 for binary data")

// recordFields is a record in JSON or CSV. A nil field is absent or null.
type recordFields struct {
	Key             *scalar `json:"key"`
	KeyBase64       *scalar `json:"key_base64"`
	Value           *scalar `json:"value"`
	ValueBase64     *scalar `json:"value_base64"`
	ExpiresAt       *scalar `json:"expires_at"`
	ExpiresAtMillis *scalar `json:"expires_at_ms"`
}

func (f recordFields) buildRecord(timeZone *time.Location) (Record, error) {
	key, err := selectBytes("key", f.Key, f.KeyBase64, kv.MaxKeyBytes)
	if err != nil {
		return Record{}, err
	}
	value, err := selectBytes("value", f.Value, f.ValueBase64, kv.MaxValueBytes)
	if err != nil {
		return Record{}, err
	}
	record := Record{Key: key, Value: value}
	// A dump has both fields if the time is after the year 9999.
	if f.ExpiresAtMillis != nil {
		record.ExpiresAtMillis, err = parseExpiryMillis(string(*f.ExpiresAtMillis))
	} else if f.ExpiresAt != nil {
		record.ExpiresAtMillis, err = parseExpiryTime(string(*f.ExpiresAt), timeZone)
	}
	return record, err
}

// parseExpiryMillis reads the reply of PEXPIRETIME.
func parseExpiryMillis(text string) (int64, error) {
	millis, err := strconv.ParseInt(strings.TrimSpace(text), 10, 64)
	switch {
	case millis == -1:
		return 0, nil
	case err != nil || millis < minExpiryMillis:
		return 0, fmt.Errorf("expires_at_ms is %.64q, expected a Unix time in milliseconds, such as 1893456000000, or -1 for no expiry", text)
	}
	return millis, nil
}

// parseExpiryTime reads RFC 3339 and PostgreSQL's timestamps. timeZone may be nil.
func parseExpiryTime(text string, timeZone *time.Location) (int64, error) {
	const localLayout = "2006-01-02T15:04:05"
	normalized := strings.Replace(strings.ToUpper(strings.TrimSpace(text)), " ", "T", 1)
	normalized = strings.Replace(strings.Replace(normalized, " ", "", 1), "UTC", "Z", 1)
	if normalized == "INFINITY" {
		return 0, nil
	}
	for _, zoneLayout := range []string{"Z07:00", "Z07", "Z0700", "Z07:00:00", ""} {
		expiry, err := time.Parse(localLayout+zoneLayout, normalized)
		if zoneLayout == "" && timeZone != nil {
			expiry = resolveLocalTime(expiry, timeZone)
		}
		switch {
		case err != nil:
		case zoneLayout == "" && timeZone == nil:
			return 0, fmt.Errorf("expires_at %.64q has no time zone; add one, or give --time-zone", text)
		case expiry.UnixMilli() < minExpiryMillis:
			return 0, fmt.Errorf("expires_at %.64q looks like a placeholder; leave it out for a key that does not expire", text)
		default:
			return expiry.UnixMilli(), nil
		}
	}
	return 0, fmt.Errorf("expires_at is %.64q, expected an RFC 3339 or PostgreSQL time, such as 2030-01-31T12:00:00Z", text)
}

// resolveLocalTime returns the instant at which the clocks of timeZone show the UTC fields of wallTime.
// As in PostgreSQL, a time that a change of offset repeats or skips is the later of its two readings.
func resolveLocalTime(wallTime time.Time, timeZone *time.Location) time.Time {
	readWithOffsetAt := func(instant time.Time) time.Time {
		_, offsetSeconds := instant.In(timeZone).Zone()
		return wallTime.Add(-time.Duration(offsetSeconds) * time.Second)
	}
	if after := readWithOffsetAt(wallTime.Add(24 * time.Hour)); readWithOffsetAt(after).Equal(after) {
		return after
	}
	return readWithOffsetAt(wallTime.Add(-24 * time.Hour))
}

// selectBytes returns the content of the field name or name_base64.
func selectBytes(name string, text, encoded *scalar, maxBytes int) (string, error) {
	if (text == nil) == (encoded == nil) {
		return "", fmt.Errorf("expected exactly one of the fields %s and %s_base64", name, name)
	}
	if encoded != nil {
		// A CSV dump puts an apostrophe before a leading plus sign, which would start a formula.
		decoded, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(string(*encoded), "'"))
		if err != nil {
			return "", fmt.Errorf("%s_base64: %w", name, err)
		}
		text = new(scalar(decoded))
	}
	if len(*text) > maxBytes {
		return "", fmt.Errorf("%s of %d bytes exceeds the limit of %s", name, len(*text), resp.FormatSize(maxBytes))
	}
	return string(*text), nil
}
