package main

import (
	"io"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func init() { registerCommand("node", newNodeForkCommand) }

type forkResult struct {
	ClusterID string `json:"cluster_id"`
}

func newNodeForkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fork",
		Short: "Make a copy of a data directory part of another cluster",
		Long: `Run this command on the copy of each node's data directory, and start the servers with a --join list
of their own addresses. They form a cluster with the same data, another id and no repository. It
cannot call, join or fence the original, or touch its backups. "stillpoint snapshot settings
--repository" gives it a repository.

The new id depends only on the original's and on --label. The command cannot be undone, so never run
it on the original: use "stillpoint node adopt" for a node that has moved.`,
		Example: `  stillpoint node fork --data-dir /var/lib/stillpoint
  stillpoint node fork --data-dir /var/lib/stillpoint --label march-drill`,
	}
	flags := addDeclarationFlags(command)
	label := command.Flags().String("label", "", "`text` that tells several forks of one cluster apart; give all nodes of a fork the same")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.editDirectory(func(directory *datadir.Directory) error {
			clusterID, err := identity.Fork(directory, flags.deploymentName, *label)
			if err != nil {
				return err
			}
			command.PrintErrf("%s now belongs to cluster %s; change the server's --join and --cluster, and start it\n", flags.dataDirectory, clusterID)
			return printResult(command, forkResult{clusterID}, func(io.Writer) {})
		})
	}
	return command
}
