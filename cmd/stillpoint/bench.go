package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"os"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
	"github.com/lirawell/stillpoint/internal/tooling/workload/clusterclient"
)

func init() { registerCommand("", newBenchCommand) }

type benchOptions struct {
	config           workload.Config
	instance         workload.Instance
	client           clusterclient.Options
	admin            *adminFlags
	repository       *repositoryFlags
	clusterDirectory string
	reportPath       string
	isPeak           bool
	skipsCheck       bool
}

func newBenchCommand() *cobra.Command {
	options := benchOptions{config: workload.NewConfig(), client: clusterclient.Options{RefusesOtherClusters: true}}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, take snapshots during it, and check them",
		Long: `Generate load, take snapshots during it, and check each against the recorded history.

A run has a warm-up, a quiet period of --duration, and then --snapshots snapshots. Latency counts
from the intended send time to the final reply. The checks run after the load has ended. The exit
status is 1 if a check fails or a snapshot is FAILED. The keys that bench writes are not removed.`,
		Example: `  stillpoint bench --dir ./cluster --rate 20000 --snapshots 30
  stillpoint bench --dir ./cluster --peak --distribution uniform --json
  stillpoint bench --dir ./cluster --workload payment --rate 3750 --snapshots 5
  stillpoint bench --admin db1:7002 --rate 1500000 --snapshots 30 --instances 50 --instance 7 --hub load1:7100`,
		RunE: func(command *cobra.Command, _ []string) error { return runBench(command, &options) },
	}
	options.admin, options.repository = addAdminFlags(command), addRepositoryFlags(command)
	flags, config := command.Flags(), &options.config
	flags.StringSliceVar(&options.client.Addresses, "address", nil, "comma-separated client `addresses`; one that responds is enough (default: ask --admin)")
	flags.StringVar(&options.clusterDirectory, "dir", "", "`directory` of a dev cluster, in place of --admin")
	flags.StringVar(&config.Workload, "workload", config.Workload, "set, ledger (guarded transfers across four shards) or payment (a mix of transfers and reads)")
	flags.Float64Var(&config.Rate, "rate", config.Rate, "operations per second of the open loop, over all instances; payment: transfers per second")
	flags.BoolVar(&options.isPeak, "peak", false, "use a closed loop instead of --rate")
	flags.IntVar(&config.Concurrency, "concurrency", config.Concurrency, "outstanding operations of each instance with --peak")
	flags.IntVar(&options.client.ConnectionsPerNode, "connections", 0, "pipelined connections to each node (default 1 to 4, by cluster size)")
	flags.BoolVar(&options.client.IsUnpipelined, "no-pipelining", false, "give each outstanding operation its own connection")
	flags.DurationVar(&config.BatchInterval, "batch-interval", 0, "least time between two sends of the open loop; saves packets, and counts as latency")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "time after which an operation is not resent, and counts as failed")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "unmeasured load at the start")
	flags.DurationVar(&config.QuietDuration, "duration", config.QuietDuration, "measured load before the first snapshot")
	flags.IntVar(&config.SnapshotCount, "snapshots", 0, "number of snapshots")
	flags.DurationVar(&config.SnapshotInterval, "snapshot-interval", config.SnapshotInterval, "time from the outcome of a snapshot to the next request")
	flags.DurationVar(&config.MaxDuration, "max-duration", 0, "end the measured load after this time, even if snapshots remain or one is running")
	flags.BoolVar(&options.skipsCheck, "no-check", false, "do not read and check the snapshots")
	flags.IntVar(&config.RecoveryPointLimit, "check-points", 0, "check at most this `number` of the run's recovery points, evenly spaced (default: all, if snapshots are checked)")
	flags.DurationVar(&config.ClockTolerance, "clock-tolerance", config.ClockTolerance, "how far the cut time of a recovery point may differ from this machine's clock")
	flags.DurationVar(&config.SeriesInterval, "series-interval", 0, "add write latency over time to the JSON report, at this resolution")
	flags.StringVar(&options.reportPath, "report-file", "", "also write the JSON report to this `file`; instance 0 updates it after the load and after each check")
	flags.IntVar(&config.KeyCount, "keys", config.KeyCount, "number of keys, over all instances")
	flags.StringVar(&config.KeyPrefix, "key-prefix", config.KeyPrefix, "prefix of every key and transaction id; nothing else may write keys with it during the run")
	flags.StringVar(&config.Distribution, "distribution", config.Distribution, "zipfian, hotspot (90% of operations on 1% of keys), uniform or insert")
	flags.Float64Var(&config.ZipfExponent, "zipf-exponent", config.ZipfExponent, "skew of the zipfian distribution")
	flags.IntVar(&config.GroupSize, "group-size", 0, "put this many consecutive keys of every instance in one slot")
	flags.BoolVar(&config.UsesLocalSlots, "local-slots", false, "keep each instance's keys in its own share of the slots, so that it talks to few servers; chains still span all")
	flags.Var(&config.ValueSizes, "value-size", "bytes per value, or a weighted mix such as 64:90,4096:10")
	flags.BoolVar(&config.ShouldPreload, "preload", false, "write every key once before the run")
	flags.Float64Var(&config.ReadFraction, "read-fraction", 0, "share of operations that are reads (payment: default 0.5)")
	flags.StringVar(&config.ReadCommand, "read-command", config.ReadCommand, "get, mget (one group) or scan (100 keys)")
	flags.IntVar(&config.ChainCount, "chains", config.ChainCount, "cross-shard causal chains of each instance, in addition to --rate")
	flags.IntVar(&config.AccountCount, "accounts", config.AccountCount, "ledger, payment: number of accounts, over all instances; payment derives its default from --rate")
	flags.Int64Var(&config.OpeningBalance, "opening-balance", config.OpeningBalance, "ledger, payment: first balance of each account; transfers are 1 to 100")
	flags.Float64Var(&config.MerchantFraction, "merchant-fraction", config.MerchantFraction, "ledger: share of transfers that involve one merchant account")
	flags.BoolVar(&config.ShouldSplitTransfers, "split-transfers", false, "ledger, payment: send debit and credit as two writes, to show the check failing")
	command.MarkFlagsMutuallyExclusive("address", "cluster")
	command.MarkFlagsMutuallyExclusive("no-check", "check-points")
	payment := &config.Payment
	flags.Float64Var(&payment.HotFraction, "hot-fraction", payment.HotFraction, "payment: share of transfers that involve the hot account")
	flags.Float64Var(&payment.HotRate, "hot-rate", payment.HotRate, "payment: most transfers per second that involve the hot account, except with --peak")
	flags.Int64Var(&payment.HotBalance, "hot-balance", 0, "payment: first balance of the hot account; with 0 it is nearly empty for a tenth of the time")
	flags.IntVar(&payment.ShardsPerTransfer, "shards-per-transfer", 0, "payment: 1 to 4 (default: 15%, 50%, 30% and 5% of the transfers)")
	flags.Float64Var(&payment.ExpiringFraction, "expiring-fraction", payment.ExpiringFraction, "payment: share of journal keys that expire")
	flags.DurationVar(&payment.JournalTimeToLive, "journal-ttl", payment.JournalTimeToLive, "payment: time after which those journal keys expire")
	flags.IntVar(&config.InstanceCount, "instances", config.InstanceCount, "number of bench processes that share the run")
	flags.IntVar(&options.instance.Index, "instance", 0, "`index` of this process, from 0")
	flags.StringVar(&options.instance.HubAddress, "hub", "", "`address` on which instance 0 listens for the others, without authentication; instance N listens on that port plus N")
	return command
}

// complete fills in the settings that follow from others, and validates the result.
func (o *benchOptions) complete(command *cobra.Command) error {
	if o.clusterDirectory != "" {
		description, err := devcluster.ReadDescription(o.clusterDirectory)
		if err != nil {
			return err
		}
		for _, node := range description.Nodes[:min(len(description.Nodes), 8)] {
			o.client.Addresses, o.admin.addresses = append(o.client.Addresses, node.ClientAddress), append(o.admin.addresses, node.AdminAddress)
		}
		o.repository.location = cmp.Or(o.repository.location, description.Repository)
	}
	switch {
	case len(o.client.Addresses) == 0 && len(o.admin.addresses) == 0:
		return newUsageError("--admin, --address or --dir is required: give the admin address of any node, such as 127.0.0.1:7002")
	case o.isPeak:
		o.config.Rate = 0
	case o.config.Rate <= 0:
		return newUsageError("--rate is %v, expected a positive number; use --peak for a closed loop", o.config.Rate)
	}
	if o.config.Workload == workload.WorkloadPayment {
		defaults := workload.NewPaymentConfig(o.config.Rate)
		if !command.Flags().Changed("read-fraction") {
			o.config.ReadFraction = defaults.ReadFraction
		}
		if !command.Flags().Changed("accounts") {
			o.config.AccountCount = defaults.AccountCount
		}
	}
	if !command.Flags().Changed("check-points") && o.config.SnapshotCount > 0 {
		o.config.RecoveryPointLimit = workload.AllRecoveryPoints
	}
	if o.client.ConnectionsPerNode < 0 {
		return newUsageError("--connections is %d, expected a positive number", o.client.ConnectionsPerNode)
	}
	if err := errors.Join(o.config.Validate(), o.instance.Validate(o.config.InstanceCount)); err != nil {
		return usageError{err}
	}
	return nil
}

// discoverCluster asks the cluster for its id, and for the client addresses and the repository, unless they are given.
func (o *benchOptions) discoverCluster(ctx context.Context, client *admin.Client) error {
	client.RefuseUnknownAddresses()
	status, err := health.StatusRoute.Call(ctx, client, admin.Empty{})
	if err != nil {
		return err
	}
	o.client.ClusterID, o.repository.location = status.ClusterID, cmp.Or(o.repository.location, status.Repository)
	if len(o.client.Addresses) == 0 || o.admin.clusterID != "" {
		o.client.Addresses = listLiveClientAddresses(status)
	}
	return nil
}

// waitForCluster calls connect once, or until it succeeds in a run with several instances, which
// are often started together with the servers.
func (o *benchOptions) waitForCluster(ctx context.Context, connect func() error) error {
	if o.config.InstanceCount == 1 {
		return connect()
	}
	ctx, cancel := context.WithTimeout(ctx, workload.JoinTimeout)
	defer cancel()
	return devcluster.WaitUntil(ctx, connect)
}

func (o *benchOptions) writeReport(report *workload.Report) error {
	if o.reportPath == "" {
		return nil
	}
	encoded, err := json.MarshalIndent(report, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(o.reportPath, append(encoded, '\n'), 0o600)
}

func runBench(command *cobra.Command, options *benchOptions) error {
	if err := options.complete(command); err != nil {
		return err
	}
	loaded, err := options.admin.loadCredentials()
	if err != nil {
		return err
	}
	options.client.TLS, options.client.User, options.client.Password = loaded.tls, loaded.user, loaded.password
	var adminClient *admin.Client
	usesBackup := options.config.SnapshotCount > 0 || options.config.RecoveryPointLimit > 0
	if usesBackup || len(options.client.Addresses) == 0 || options.admin.clusterID != "" {
		adminClient, err = options.admin.newClient()
		if err != nil {
			return err
		}
		defer adminClient.Close()
		err := options.waitForCluster(command.Context(), func() error { return options.discoverCluster(command.Context(), adminClient) })
		if err != nil {
			return err
		}
	}
	run := func(source *repository.Repository) error {
		var client *clusterclient.Client
		err := options.waitForCluster(command.Context(), func() (err error) {
			client, err = clusterclient.Connect(command.Context(), options.client)
			return err
		})
		if err != nil {
			return err
		}
		defer client.Close()
		display := newProgress(command)
		options.instance.SaveReport = options.writeReport
		report, err := workload.Run(command.Context(), options.config, options.instance, workload.NewTarget(client, adminClient, source), display.Update)
		display.Finish()
		if err != nil {
			return err
		}
		return errors.Join(printResult(command, report, report.Print), options.writeReport(report), report.Err())
	}
	if !usesBackup || options.skipsCheck {
		return run(nil)
	}
	return options.repository.withRepository(command, run)
}
