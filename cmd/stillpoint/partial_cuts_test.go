package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents/contentstest"
)

func TestPartialCutIsReadOnlyByItsIDWithAllowPartial(t *testing.T) {
	directory := t.TempDir()
	target, err := repository.Open(t.Context(), directory, repository.Options{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = target.Close() })
	builder, startTime := contentstest.NewBuilder(t, target, "c", 1), time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)
	builder.Set("key", "1", 0)
	builder.CutTime = startTime
	completeID := builder.Publish()
	builder.CutTime, builder.MayHavePartialTransactions = startTime.Add(time.Second), true
	partialID := builder.Publish()
	builder.CutTime, builder.Kind = startTime.Add(2*time.Second), repository.KindPoint
	pointID := builder.Publish()

	const wholePeriod, completePeriod = " --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:02Z", " --from 2020-01-01T00:00:00Z --to 2020-01-01T00:00:00.5Z"
	warning, refusal := []string{"may contain partial transactions"}, []string{partialID, "--allow-partial"}
	runCommand := func(arguments string) (status int, output string) {
		var text strings.Builder
		status = runCommandLine(t.Context(), append(strings.Fields("snapshot "+arguments), "--repository", directory), nil, &text, &text)
		return status, text.String()
	}
	for _, test := range []struct {
		arguments      string
		expectedStatus int
		expectedTexts  []string
	}{
		{"get " + completeID + " key", 0, nil},
		{"get @2020-01-01T00:00:00.5Z key", 0, []string{completeID}},
		{"get " + partialID + " key", 1, refusal},
		{"dump " + partialID, 1, refusal},
		{"sum " + partialID + " --prefix key", 1, refusal},
		{"verify " + partialID, 1, refusal},
		{"diff " + completeID + " " + partialID, 1, refusal},
		{"get " + partialID + " key --allow-partial", 0, warning},
		{"get " + pointID + " key --allow-partial", 0, warning},
		{"verify " + partialID + " --allow-partial --json", 0, []string{`"has_whole_transactions": false`}},
		{"get latest key", 1, []string{partialID, completeID}},
		{"get latest key --allow-partial", 1, []string{partialID, completeID}},
		{"get @now key", 1, []string{pointID, completeID}},
		{"window", 0, []string{partialID + " to " + pointID}},
		{"window --json", 0, []string{`"latest_time": "2020-01-01T00:00:00Z"`}},
		{"verify --interval 1s" + wholePeriod, 1, []string{partialID + " is PARTIAL"}},
		{"verify --interval 1s" + completePeriod, 0, nil},
		{"changes key" + wholePeriod, 1, refusal},
		{"changes key --allow-partial" + wholePeriod, 0, warning},
		{"changes key" + completePeriod, 0, nil},
	} {
		status, output := runCommand(test.arguments)
		if status != test.expectedStatus || slices.ContainsFunc(test.expectedTexts, func(text string) bool { return !strings.Contains(output, text) }) {
			t.Errorf("%s: status %d with output %q, expected %d and %q", test.arguments, status, output, test.expectedStatus, test.expectedTexts)
		}
	}
	if _, output := runCommand("list"); strings.Contains(output, partialID) || !strings.Contains(output, completeID) {
		t.Errorf("list = %q, expected only %s", output, completeID)
	}

	builder.CutTime, builder.Kind, builder.MayHavePartialTransactions = startTime.Add(3*time.Second), repository.KindManual, false
	repairedID := builder.Publish()
	for _, selector := range []string{"latest", "@now"} {
		if status, output := runCommand("show " + selector); status != 0 || !strings.Contains(output, repairedID) {
			t.Errorf("show %s: status %d with output %q, expected %s", selector, status, output, repairedID)
		}
	}
}
