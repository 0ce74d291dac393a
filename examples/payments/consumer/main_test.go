package main

import (
	"context"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestRestartedConsumerCountsEachCaptureOnce(t *testing.T) {
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	t.Setenv("STILLPOINT_REPOSITORY", cluster.Repository)
	cluster.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "1s")
	client, c := cluster.NewClient(), consumer{binary: clustertest.BuildBinary(t), reportPath: filepath.Join(t.TempDir(), "report.json")}
	ctx, cancel := context.WithCancel(clustertest.NewContext(t))
	cluster.Must(client.Set(ctx, "{acct:idle}:held", 7, 0).Err())
	cluster.MustCreateSnapshot()
	_, err := c.createReport(ctx)
	cluster.Must(err)
	stopped := make(chan struct{})
	defer func() {
		cancel()
		<-stopped
	}()
	go func() {
		defer close(stopped)
		for lifetime := 50 * time.Millisecond; ctx.Err() == nil; lifetime += 50 * time.Millisecond {
			runContext, cancelRun := context.WithTimeout(ctx, lifetime)
			_ = c.followFeed(runContext) // The timeout kills the feed.
			cancelRun()
		}
	}()
	captureCount := 0
	for deadline := time.Now().Add(3 * time.Second); time.Now().Before(deadline); captureCount++ {
		clustertest.WaitUntil(t, func() error {
			return client.Do(ctx, "TXN", fmt.Sprintf("{pay:%d}:capture", captureCount), "INCRBY", "{acct:a}:held", -1, "INCRBY", "{acct:b}:available", 1).Err()
		})
	}
	expected := fmt.Sprintf("%d map[{acct:a}:held:-%[1]d {acct:b}:available:%[1]d {acct:idle}:held:7]", captureCount)
	clustertest.WaitUntil(t, func() error {
		report, err := c.readReport()
		if actual := fmt.Sprint(report.CaptureCount, report.Balances); err == nil && actual != expected {
			return fmt.Errorf("report = %s, expected %s", actual, expected)
		}
		return err
	})
}
