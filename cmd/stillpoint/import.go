package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/importer"
)

// statusTimeout bounds getClusterStatus.
const statusTimeout = 15 * time.Second

func init() { registerCommand("", newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load keys from JSON, CSV or an RDB file",
		Long: `Load keys from JSON Lines, a JSON array, CSV with a header, or the strings of an RDB file of Redis
or Valkey. The fields or columns are key and value, with key_base64 or value_base64 for binary data,
and optionally expires_at or expires_at_ms. Without FILE, or with "-", it reads stdin.

Existing keys are overwritten, and the last record of a key wins. The import is not atomic: it
stops at the first bad record, names its line, and has then written the records before it.
Running it again is safe. The user needs the write role.`,
		Example: `  stillpoint import accounts.jsonl --dry-run
  stillpoint import accounts.csv --admin 127.0.0.1:7002
  stillpoint import dump.rdb --skip-unsupported --admin 127.0.0.1:7002`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only check the input; needs no cluster")
	skipsUnsupported := command.Flags().Bool("skip-unsupported", false, "succeed although an RDB file has keys that cannot be imported")
	timeZoneName := command.Flags().String("time-zone", "", "`zone` of expiry times that name none, such as UTC or Europe/Paris")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var timeZone *time.Location
		if *timeZoneName != "" {
			timeZone, err = time.LoadLocation(*timeZoneName)
			if err != nil {
				return newUsageError("--time-zone: %w", err)
			}
		}
		input := command.InOrStdin()
		if len(arguments) == 1 && arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			input = file
		}
		var writer *importer.Writer
		verb := "Checked"
		if !*isDryRun {
			options, status, err := findClusterOptions(command.Context(), flags)
			if err != nil {
				return err
			}
			writer = importer.NewWriter(options, status.ShardCount)
			defer func() { _ = writer.Close() }()
			verb = "Imported"
		}
		display := newProgress(command)
		describe := func(result importer.Result) string {
			return fmt.Sprintf("%s %d records (%s; %d already expired)", verb, result.RecordCount, formatBytes(result.LogicalBytes), result.ExpiredCount)
		}
		result, err := importer.Import(command.Context(), writer, importer.NewReader(input, timeZone),
			func(result importer.Result) { display.Update("%s", describe(result)) },
			func(err error) { display.Printf("%v", err) })
		display.Finish()
		if err != nil {
			return fmt.Errorf("%w (stopped after %d records; running the import again is safe)", err, result.RecordCount)
		}
		err = printResult(command, result, func(output io.Writer) { _, _ = fmt.Fprintln(output, describe(result)) })
		if err == nil && result.UnsupportedCount > 0 && !*skipsUnsupported {
			return fmt.Errorf("the %d keys named above cannot be imported; convert them to strings, or give --skip-unsupported", result.UnsupportedCount)
		}
		return err
	}
	return command
}

// findClusterOptions returns the options of a client of the cluster's keys.
func findClusterOptions(ctx context.Context, flags *adminFlags) (options redis.ClusterOptions, status health.Status, err error) {
	adminClient, err := flags.newClient()
	if err != nil {
		return options, status, err
	}
	loaded, err := flags.loadCredentials()
	if err != nil {
		return options, status, err
	}
	adminClient.RefuseUnknownAddresses()
	status, err = getClusterStatus(ctx, adminClient)
	if err != nil {
		return options, status, err
	}
	if status.ClusterVersion < base.MinClusterVersion {
		return options, status, fmt.Errorf("the cluster version is %d, expected at least %d; upgrade the cluster first", status.ClusterVersion, base.MinClusterVersion)
	}
	options = redis.ClusterOptions{Addrs: listLiveClientAddresses(status), TLSConfig: loaded.tls, Username: loaded.user, Password: loaded.password}
	options.OnConnect = batchclient.NewClusterCheck(status.ClusterID)
	logging.Disable() // The caller reports the errors that outlast its retries.
	return options, status, nil
}

func getClusterStatus(ctx context.Context, client *admin.Client) (health.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return health.StatusRoute.Call(ctx, client, admin.Empty{})
}

// listLiveClientAddresses omits the nodes that are down, whose addresses may now be another cluster's.
func listLiveClientAddresses(status health.Status) (addresses []string) {
	for _, node := range status.Nodes {
		if node.State == health.StateUp {
			addresses = append(addresses, node.ClientAddress)
		}
	}
	return addresses
}
