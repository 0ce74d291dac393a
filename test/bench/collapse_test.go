package bench_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

func TestBenchKeepsItsResultsAndObeysSIGTERMAfterTheServersDie(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	reportPath := filepath.Join(t.TempDir(), "report.json")
	arguments := "bench --workload payment --rate 100 --accounts 40 --warmup 0s --duration 3s --timeout 1s --snapshots 1000 --max-duration 6s --check-points 0"
	command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), append(strings.Fields(arguments), "--dir", cluster.Directory, "--report-file", reportPath)...)
	cluster.Must(devcluster.StartProcess(command))
	// The first key of the causal chain shows that the load has started.
	client := cluster.NewClient()
	clustertest.WaitUntil(t, func() error { return client.Get(t.Context(), "bench:0000:0000001000000").Err() })
	cluster.KillNodes()
	readReport := func() (report workload.Report, err error) {
		encoded, err := os.ReadFile(reportPath)
		if err != nil {
			return report, err
		}
		err = json.Unmarshal(encoded, &report)
		return report, err
	}
	clustertest.WaitUntil(t, func() error {
		_, err := readReport()
		return err
	})

	// The check of the live ledger would resend for two minutes.
	cluster.Must(command.Process.Signal(syscall.SIGTERM))
	signalTime := time.Now()
	if err := command.Wait(); err == nil || time.Since(signalTime) > time.Minute {
		t.Errorf("bench ended with %v, %v after SIGTERM, expected an error at once", err, time.Since(signalTime))
	}
	report, err := readReport()
	cluster.Must(err)
	if report.IsFinished || report.LiveLedger != nil || report.ViolationCount > 0 || report.FailedCount == 0 || !strings.Contains(fmt.Sprint(report.Errors), "maximum duration") {
		t.Errorf("report = %+v, expected an unfinished one with failed transfers, the error of --max-duration and no violation", report)
	}
}
