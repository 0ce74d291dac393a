package workload

import (
	"fmt"
	"io"
	"slices"
)

// Print writes the report as text. The columns of its table are separated by tabs.
func (r *Report) Print(output io.Writer) {
	printLine := func(format string, arguments ...any) { _, _ = fmt.Fprintf(output, format+"\n", arguments...) }
	printLine("%.1f s measured: %.0f writes/s (%.0f in causal chains), %d failed, %d resent", r.Seconds, r.WritesPerSecond, r.ChainWritesPerSecond, r.FailedCount, r.RetryCount)
	if r.ReadsPerSecond > 0 {
		printLine("%.0f reads/s returning %.0f keys/s", r.ReadsPerSecond, r.ReadKeysPerSecond)
	}
	if r.WritesPerServerCPUSecond > 0 {
		printLine("%.0f writes per server CPU-second (%.1f cores)", r.WritesPerServerCPUSecond, r.ServerCPUSeconds/r.Seconds)
	}
	if r.LastError != "" {
		printLine("last error: %s", r.LastError)
	}
	printLine("\nlatency in ms\tcount\tp50\tp99\tp99.9\tmax")
	printRow := func(name string, latency Latency) {
		if latency.Count > 0 {
			printLine("%s\t%d\t%v\t%v\t%v\t%v", name, latency.Count, latency.P50, latency.P99, latency.P999, latency.Max)
		}
	}
	printWindows := func(name string, windows Windows) {
		printRow(name+", quiet", windows.Quiet)
		printRow(name+", barrier window", windows.Barrier)
		printRow(name+", export window", windows.Export)
		printRow(name+", between snapshots", windows.Between)
		printRow(name+", recovery point window", windows.RecoveryPoint)
	}
	printWindows("writes", r.Writes)
	printWindows("reads", r.Reads)
	if r.Config.Rate > 0 {
		printRow("generator's send lag", r.SendLag)
	}
	printLine("")
	if len(r.Snapshots) > 0 {
		printLine("snapshots: %d of %d COMPLETE, %d at the first attempt, %d attempts, %d checked", r.CompleteCount, len(r.Snapshots), r.FirstAttemptCount, r.AttemptCount, r.CheckedCount)
		printLine("longest hold of each snapshot: median %.2f ms, maximum %.2f ms", r.MedianHoldMillis, r.MaxHoldMillis)
		var durations []float64
		for _, snapshot := range r.Snapshots {
			durations = append(durations, snapshot.DurationSeconds)
		}
		slices.Sort(durations)
		printLine("request to outcome: median %.2f s, maximum %.2f s", durations[len(durations)/2], slices.Max(durations))
	}
	if len(r.RecoveryPoints) > 0 {
		printLine("recovery points: %d, %d checked; the repository lagged by %.1f s at p99", len(r.RecoveryPoints), r.CheckedPointCount, r.BackupLag.P99/1000)
	}
	for _, snapshot := range r.Snapshots {
		for _, reason := range snapshot.FailureReasons {
			printLine("aborted attempt of %s: %s", snapshot.ID, reason)
		}
	}
	if r.LiveLedger != nil {
		printLine("live ledger: total %d, %d transfers refused by their guard", r.LiveLedger.LedgerTotal, r.RejectedCount)
	}
	for _, message := range r.Errors {
		printLine("error: %s", message)
	}
	printLine("violations: %d", r.ViolationCount)
	for _, example := range r.Examples {
		printLine("  %s", example)
	}
}
