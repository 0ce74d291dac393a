package main

import (
	"errors"
	"fmt"
	"math"
	"os"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/shard/txn"
	"github.com/lirawell/stillpoint/internal/storage"
)

func init() { registerCommand("", newServerCommand) }

func newServerCommand() *cobra.Command {
	var config node.Config
	var memory string
	var keyFiles repository.KeyFiles
	command := &cobra.Command{
		Use:   "server",
		Short: "Run one node",
		Long: `Run one node. A new server waits until "stillpoint init" forms a cluster, or joins the
cluster that one of its --join addresses belongs to and then receives shards.

The same command starts the node again. An empty, outdated or corrupt data directory is rebuilt
from the other replicas, under a new node id. The server exits and names the cause if the directory
is that of a removed or excluded node, has writes that the cluster lost, or is from a later release.
On SIGTERM the node hands its leaderships over before it exits.

A data directory is used only under the deployment name of its last run, which defaults to the
advertised peer address. So a copy on another machine refuses to start. See "stillpoint node adopt"
and "stillpoint node fork".`,
		Example: `  stillpoint server --data-dir ./node1 --join 127.0.0.1:7001,127.0.0.1:7004,127.0.0.1:7007
  stillpoint server --data-dir /var/lib/stillpoint --advertise-host db1 --zone a --memory 32GiB \
    --client-address :7000 --peer-address :7001 --admin-address :7002 --join db1:7001,db2:7001,db3:7001 \
    --tls-ca ca.crt --tls-cert db1.crt --tls-key db1.key --users-file users`,
		RunE: func(command *cobra.Command, _ []string) error {
			memoryBytes, err := humanize.ParseBytes(memory)
			if err != nil || memoryBytes > math.MaxInt64 {
				return newUsageError("--memory is %q, expected a size such as 512MiB or 32GiB", memory)
			}
			config.MemoryBytes, config.Release = int64(memoryBytes), getBuildInfo().Version
			if err := config.Validate(); err != nil {
				return usageError{err}
			}
			config.SnapshotKeys, err = loadNodeKeys(keyFiles)
			if err != nil {
				return err
			}
			err = node.Run(command.Context(), config, node.NewSystemEnvironment())
			if !errors.Is(err, node.ErrQuarantined) {
				return err
			}
			if command.Context().Err() != nil {
				return nil
			}
			return restartProcess()
		},
	}
	flags := command.Flags()
	flags.StringVar(&config.DataDirectory, "data-dir", "", "`directory` for this node's state")
	flags.StringVar(&config.ClientAddress, "client-address", "127.0.0.1:7000", "`address` of the client port")
	flags.StringVar(&config.PeerAddress, "peer-address", "127.0.0.1:7001", "`address` of the port for other nodes")
	flags.StringVar(&config.AdminAddress, "admin-address", "127.0.0.1:7002", "`address` of the admin API, metrics and console")
	flags.StringVar(&config.AdvertiseHost, "advertise-host", "", "`host` by which clients and other nodes reach this one (default: that of each address)")
	flags.StringSliceVar(&config.JoinAddresses, "join", nil, "comma-separated peer `addresses` of a few servers; give every server the same list")
	flags.StringVar(&config.ClusterID, "cluster", "", "`id` of the only cluster that this server may belong to; set it after init")
	flags.StringVar(&config.DeploymentName, "deployment-name", "", "`name` to which the data directory is bound; set it if the address can change, and never give it to a copy (default: the advertised peer address)")
	flags.StringVar(&config.Zone, "zone", "", "failure `domain`; the replicas of a shard are placed in different ones")
	flags.StringVar(&memory, "memory", fmt.Sprintf("%dGiB", node.DefaultMemoryBytes>>30), "`budget` for the resident memory of the process; at least 128MiB, and 512MiB to stay within it plus 10%")
	flags.DurationVar(&config.TransactionRetention, "transaction-retention", txn.DefaultRetention, "`duration` for which a resent TXN id gets its first outcome; use the same value on all nodes")
	flags.DurationVar(&config.RebuildDelay, "rebuild-after", node.DefaultRebuildDelay, "`duration` for which a node may be down before its replicas are rebuilt elsewhere")
	flags.DurationVar(&config.ScrubInterval, "scrub-interval", storage.DefaultScrubInterval, "`duration` in which all local files are read and checked; 0 turns that off")
	limits, defaults := &config.ClientLimits, frontend.DefaultLimits
	flags.IntVar(&limits.MaxConnectionCount, "max-clients", defaults.MaxConnectionCount, "`number` of client connections above which new ones are refused")
	flags.IntVar(&limits.MaxPipelineDepth, "max-pipeline", defaults.MaxPipelineDepth, "`number` of commands of one connection that run at once")
	flags.DurationVar(&limits.IdleTimeout, "client-idle-timeout", defaults.IdleTimeout, "`duration` after which a client that sends nothing is disconnected")
	flags.DurationVar(&limits.WriteTimeout, "client-write-timeout", defaults.WriteTimeout, "`duration` after which a client that reads no replies is disconnected")
	flags.DurationVar(&limits.SlowLogThreshold, "slowlog-threshold", defaults.SlowLogThreshold, "`duration` from request to reply at which SLOWLOG lists a command")
	addNodeKeyFlags(command, &keyFiles)
	addSecurityFlags(command, &config.Security)
	return command
}

// restartProcess replaces the process image, which keeps the process id that supervisors track.
func restartProcess() error {
	executable, err := os.Executable()
	if err == nil {
		err = syscall.Exec(executable, os.Args, os.Environ())
	}
	return fmt.Errorf("restart after the quarantine; start the server again: %w", err)
}
