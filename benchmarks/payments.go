package main

import (
	"time"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

const (
	transfersPerServer = 1250
	// paymentRetention is short, so that ids are reclaimed during a run.
	paymentRetention = 30 * time.Second
)

func listPaymentScenarios() []scenario {
	stillpoint := newStillpointPeer(smallCluster, clusterclient.Options{})
	return []scenario{
		{"payments/mix", measurePayments(mediumCluster, func(*workload.PaymentConfig) {})},
		{"payments/three-shards", measurePayments(mediumCluster, func(c *workload.PaymentConfig) { c.ShardsPerTransfer = 3 })},
		{"payments/ample-balance", measurePayments(mediumCluster, func(c *workload.PaymentConfig) { c.HotBalance = 1 << 40 })},
		{"peers/transfers/stillpoint", measurePeerTransfers(stillpoint, 0)},
		{"peers/transfers/postgres", measurePeerTransfers(runPostgres, 0)},
		{"peers/transfers-merchant/stillpoint", measurePeerTransfers(stillpoint, 0.1)},
		{"peers/transfers-merchant/postgres", measurePeerTransfers(runPostgres, 0.1)},
	}
}

// measurePayments runs the payment workload, changed by configure, through 30 checked snapshots.
func measurePayments(options devcluster.Options, configure func(*workload.PaymentConfig)) func(*trial) error {
	options.ServerArguments = func(int) []string { return []string{"--transaction-retention", paymentRetention.String()} }
	config := workload.NewPaymentConfig(float64(transfersPerServer * options.NodeCount))
	config.Warmup, config.SnapshotCount = paymentRetention, 30
	configure(&config.Payment)
	return func(t *trial) error {
		report, err := newStillpointPeer(options, clusterclient.Options{})(t, config)
		if err != nil {
			return err
		}
		t.record("quiet_p99_ms", float64(report.Writes.Quiet.P99))
		t.record("barrier_p99_ms", float64(report.Writes.Barrier.P99))
		t.record("max_ms", float64(report.Writes.All.Max))
		t.record("first_attempts", float64(report.FirstAttemptCount))
		t.recordSnapshotCosts(report)
		t.recordThroughput(report)
		return nil
	}
}

// measurePeerTransfers keeps 512 transfers between 200,000 accounts outstanding.
func measurePeerTransfers(run peer, merchantFraction float64) func(*trial) error {
	return func(t *trial) error {
		config := newClosedLoop(512)
		config.Workload, config.ShouldPreload, config.AccountCount = workload.WorkloadLedger, false, 200_000
		config.MerchantFraction, config.OpeningBalance = merchantFraction, 1_000_000
		report, err := run(t, config)
		if err == nil {
			t.recordThroughput(report)
		}
		return err
	}
}
