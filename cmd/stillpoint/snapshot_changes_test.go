package main

import (
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
)

func TestChangesWarnsOfThePartOfAPeriodAfterTheLastPoint(t *testing.T) {
	window := repository.RecoveryWindow{EarliestTime: time.Unix(100, 0), LatestTime: time.Unix(200, 0)}
	for _, endSeconds := range []int64{200, 275} {
		var warnings strings.Builder
		command := &cobra.Command{}
		command.SetErr(&warnings)
		if err := checkPeriodCoverage(command, window, window.EarliestTime, time.Unix(endSeconds, 0)); err != nil || (warnings.Len() > 0) != (endSeconds > 200) {
			t.Errorf("the period up to %d s has the error %v and the warnings %q", endSeconds, err, warnings.String())
		}
	}
}
