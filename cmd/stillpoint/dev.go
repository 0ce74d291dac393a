package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
)

func init() { registerCommand("", newDevCommand) }

func newDevCommand() *cobra.Command {
	var options devcluster.Options
	var serverArguments []string
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a local cluster in the foreground",
		Long: `Start one server process per node on the loopback interface, and form a cluster.

DIR/cluster.json appears once every shard serves. It lists each node's addresses, process id and
command line. A node that dies is not restarted. An existing DIR is reopened with its own settings.`,
		Example: `  stillpoint dev --nodes 3 --shards 16 --dir ./cluster
  stillpoint dev --nodes 12 --shards 360 --dir ./large --base-port 9000 --server-argument=--memory=2GiB`,
		RunE: func(command *cobra.Command, _ []string) error {
			if options.Directory == "" {
				return newUsageError("--dir is required: give a directory for the cluster's files")
			}
			if options.NodeCount < 1 || options.ShardCount < 1 || options.ShardCount > base.SlotCount {
				return newUsageError("--nodes %d must be at least 1, and --shards %d between 1 and %d", options.NodeCount, options.ShardCount, base.SlotCount)
			}
			if devcluster.HasCluster(options.Directory) {
				for name, value := range map[string]*int{"nodes": &options.NodeCount, "shards": &options.ShardCount, "base-port": &options.BasePort} {
					if !command.Flags().Changed(name) {
						*value = 0
					}
				}
			}
			if getIfChanged(command, "repository", options.Repository) == nil { // An exported one is another cluster's.
				options.Repository = ""
			}
			options.ServerArguments = func(int) []string { return serverArguments }
			return runDev(command, options)
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.NodeCount, "nodes", 3, "number of servers")
	flags.IntVar(&options.ShardCount, "shards", 16, "number of shards")
	flags.StringVar(&options.Directory, "dir", "", "`directory` for the data, the logs and cluster.json")
	flags.IntVar(&options.BasePort, "base-port", 7000, "first of 3 consecutive ports per node: client, peer, admin (0: any free range)")
	flags.StringVar(&options.Repository, "repository", "", "`location` of the snapshot repository (default DIR/repository)")
	flags.IntVar(&options.ZoneCount, "zones", 0, "spread the nodes over this many zones")
	flags.StringArrayVar(&serverArguments, "server-argument", nil, "additional `argument` for every server (repeatable)")
	return command
}

func runDev(command *cobra.Command, options devcluster.Options) (err error) {
	options.Binary, err = os.Executable()
	if err != nil {
		return err
	}
	ctx := command.Context()
	slog.Info("starting the cluster", "directory", options.Directory)
	cluster, err := devcluster.Start(ctx, options)
	if err != nil {
		return fmt.Errorf("start the cluster: %w", err)
	}
	defer stopCluster(cluster)
	description, err := devcluster.ReadDescription(cluster.Directory)
	if err != nil {
		return err
	}
	err = printResult(command, description, func(output io.Writer) {
		first := description.Nodes[0]
		_, _ = fmt.Fprintf(output, "%d nodes serve. Press Ctrl-C to stop them.\nclient address\t%s\nadmin address\t%s\nconsole\thttp://%[3]s/\nrepository\t%s\nall nodes\t%s\n",
			len(description.Nodes), first.ClientAddress, first.AdminAddress, description.Repository, filepath.Join(cluster.Directory, devcluster.DescriptionFileName))
	})
	if err != nil {
		return err
	}
	for _, node := range cluster.Nodes() {
		go func() {
			<-node.Exited()
			if node.HasCrashed() {
				slog.Warn("a node exited and is not restarted", "node", node.ID(), "log", node.LogPath)
			}
		}()
	}
	<-ctx.Done()
	return nil
}

func stopCluster(cluster *devcluster.Cluster) {
	if err := cluster.Stop(); err != nil {
		slog.Warn("not every server stopped cleanly", "error", err)
	}
}
