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

	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/importer"
)

// importConnectTimeout bounds the search for the cluster's client addresses.
const importConnectTimeout = 15 * time.Second

func init() { registerCommand("", newImportCommand) }

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import [FILE]",
		Short: "Load keys from JSON Lines",
		Long: `Load keys from JSON Lines in the format of "snapshot dump": {"key", "value"}, with key_base64
or value_base64 for binary data, and optionally expires_at. Without FILE, or with "-", it reads stdin.

Existing keys are overwritten, and the last record of a key wins. The import is not atomic: it
stops at the first bad record, names its line, and has then written the records before it.
Running it again is safe. The user needs the write role.`,
		Example: `  stillpoint import accounts.jsonl --dry-run
  stillpoint import accounts.jsonl --admin 127.0.0.1:7002
  stillpoint snapshot dump latest --repository /backups/payments --prefix acct: | stillpoint import --admin db1:7002`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addAdminFlags(command)
	isDryRun := command.Flags().Bool("dry-run", false, "only check the input; needs no cluster")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		input := command.InOrStdin()
		if len(arguments) == 1 && arguments[0] != "-" {
			file, err := os.Open(arguments[0])
			if err != nil {
				return err
			}
			defer func() { _ = file.Close() }()
			input = file
		}
		var client *redis.ClusterClient
		verb := "Checked"
		if !*isDryRun {
			if client, err = connectForImport(command.Context(), flags); err != nil {
				return err
			}
			defer func() { _ = client.Close() }()
			verb = "Imported"
		}
		display := newProgress(command)
		describe := func(result importer.Result) string {
			return fmt.Sprintf("%s %d records (%s; %d already expired)", verb, result.RecordCount, formatBytes(result.LogicalBytes), result.ExpiredCount)
		}
		result, err := importer.Import(command.Context(), client, input, func(result importer.Result) { display.Update("%s", describe(result)) })
		display.Finish()
		if err != nil {
			return fmt.Errorf("%w (stopped after %d records; running the import again is safe)", err, result.RecordCount)
		}
		return printResult(command, result, func(output io.Writer) { _, _ = fmt.Fprintln(output, describe(result)) })
	}
	return command
}

func connectForImport(ctx context.Context, flags *adminFlags) (*redis.ClusterClient, error) {
	adminClient, err := flags.newClient()
	if err != nil {
		return nil, err
	}
	loaded, err := flags.loadCredentials()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, importConnectTimeout)
	defer cancel()
	status, err := cluster.StatusRoute.Call(ctx, adminClient, admin.Empty{})
	if err != nil {
		return nil, err
	}
	options := &redis.ClusterOptions{TLSConfig: loaded.tls, Username: loaded.user, Password: loaded.password}
	for _, node := range status.Nodes {
		options.Addrs = append(options.Addrs, node.ClientAddress)
	}
	logging.Disable() // Import reports the errors that outlast its retries.
	return redis.NewClusterClient(options), nil
}
