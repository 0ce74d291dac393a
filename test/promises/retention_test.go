package promises

import (
	"flag"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"
)

const retentionStepCount = 80

var stepsClock = flag.Bool("step-clock", false, "let the retention test set this machine's clock; only for a disposable virtual machine")

// retentionRule keeps the first snapshot of each of the last count periods. A period is a UTC time formatted with layout.
type retentionRule struct {
	flagName, layout string
	count            int
}

// applyRetention returns the snapshots that a rule keeps. Both lists are oldest first.
func applyRetention(snapshots []attempt, rules []retentionRule) []attempt {
	isKept := map[string]bool{snapshots[len(snapshots)-1].ID: true}
	for _, rule := range rules {
		firstIDs := map[string]string{}
		for _, current := range slices.Backward(snapshots) {
			if period := current.CutTime.UTC().Format(rule.layout); firstIDs[period] != "" || len(firstIDs) < rule.count {
				firstIDs[period] = current.ID
			}
		}
		for _, id := range firstIDs {
			isKept[id] = true
		}
	}
	return slices.DeleteFunc(snapshots, func(current attempt) bool { return !isKept[current.ID] })
}

func setClock(t *testing.T, target time.Time) {
	value := syscall.NsecToTimeval(target.UnixNano())
	requireNoError(t, syscall.Settimeofday(&value))
}

// TestRetentionKeepsHoursDaysAndMonths compares the list with a model after each snapshot, while the clock advances by about a year.
func TestRetentionKeepsHoursDaysAndMonths(t *testing.T) {
	if !*stepsClock {
		t.Skip("needs -step-clock")
	}
	t.Setenv("TZ", "Asia/Kolkata") // Its offset is not a whole number of hours.
	resetClock := func() { setClock(t, processStart.Add(getTime())) }
	defer resetClock()
	c := startLocalCluster(t, clusterOptions{nodeCount: 3})
	s := &series{cluster: c, record: newRecord("series:"), writer: c.createClient(time.Minute), contents: map[string]string{}, snapshots: map[string]map[string]string{}}
	defer s.writer.closeConnections()
	defer c.reportViolations(s.record)
	rules := []retentionRule{{"--keep-last", time.RFC3339Nano, rand.N(3)}, {"--keep-hourly", "2006-01-02T15", 1 + rand.N(5)},
		{"--keep-daily", time.DateOnly, rand.N(6)}, {"--keep-monthly", "2006-01", rand.N(6)}}
	requireOutput[document](t, c.runAdmin("snapshot", "schedule", "--interval", "0"))
	for _, rule := range rules {
		requireOutput[document](t, c.runAdmin("snapshot", "retention", rule.flagName, strconv.Itoa(rule.count)))
	}
	t.Logf("rules: %v", rules)
	var kept []attempt
	takeSnapshot := func() {
		id, _ := s.takeSnapshot()
		kept = applyRetention(append(kept, requireOutput[attempt](t, c.runOffline("snapshot", "show", id, "--json"))), rules)
		var expected []string
		for _, current := range kept {
			expected = append(expected, current.ID)
		}
		s.waitForIDs(expected)
	}
	for step := range retentionStepCount {
		setClock(t, time.Now().Add(rand.N([]time.Duration{time.Hour, time.Hour, 3 * time.Hour, 30 * time.Hour, 40 * 24 * time.Hour}[rand.N(5)])))
		if step%20 == 10 {
			restartServers(syscall.SIGKILL, c.findCoordinator())
		}
		takeSnapshot()
	}
	s.checkListedContents()
	t.Logf("%d snapshots remain, from %v to %v", len(kept), kept[0].CutTime, kept[len(kept)-1].CutTime)

	// Snapshots with a cut time in the future must not displace those after the clock's correction.
	resetClock()
	for range 3 {
		takeSnapshot()
	}
	s.checkListedContents()
}
