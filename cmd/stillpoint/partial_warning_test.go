package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

func TestEveryReaderWarnsOfACutWithPartialTransactions(t *testing.T) {
	directory := t.TempDir()
	target, err := repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = target.Close() })
	builder, startTime := contentstest.NewBuilder(t, target, "c", 1), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	builder.Set("key", "1", 0)
	builder.CutTime = startTime
	builder.Publish()
	builder.CutTime, builder.MayHavePartialTransactions = startTime.Add(time.Second), true
	markedID := builder.Publish()

	for _, test := range []struct {
		arguments            string
		expectedWarningCount int
	}{
		{"get " + markedID + " key", 1},
		{"verify --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:02Z --interval 1s", 1},
		{"verify --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:01Z --interval 1s", 0},
		{"changes key --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:01Z", 1},
		{"changes key --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:00.5Z", 0},
	} {
		var stdout, stderr strings.Builder
		status := runCommandLine(t.Context(), append(strings.Fields("snapshot "+test.arguments), "--repository", directory), nil, &stdout, &stderr)
		if count := strings.Count(stderr.String(), "may contain partial transactions"); status != 0 || count != test.expectedWarningCount {
			t.Errorf("%s: status %d with stderr %q, expected 0 and %d warnings", test.arguments, status, stderr.String(), test.expectedWarningCount)
		}
	}
}
