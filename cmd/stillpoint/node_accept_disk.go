package main

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/identity"
)

func init() { registerCommand("node", newNodeAcceptDiskCommand) }

func newNodeAcceptDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "accept-disk",
		Short: "Let a node start on a disk that may be outdated",
		Long: `A restarted node waits until other nodes confirm that its disk was not rolled back. If those
nodes are gone for good, or you have returned all disks to earlier copies on purpose, run this command
on each waiting node's machine. It applies once: to the server that is waiting now, or else to the
next start of a stopped one.

Start all nodes that you still have first. Those that stay silent for 15 to 30 s are excluded for
good, and exit with their data if they return. If the disk was rolled back, the cluster loses the
writes that no running node has. Without a majority of the system group, run "shard recover" next.`,
		Example: "  stillpoint node accept-disk --data-dir /var/lib/stillpoint",
	}
	dataDirectory := command.Flags().String("data-dir", "", "`directory` with the node's state")
	_ = command.MarkFlagRequired("data-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := identity.AcceptDisk(vfs.Default, *dataDirectory); err != nil {
			return err
		}
		command.PrintErrf("accepted %s; its server excludes the nodes that stay silent, and serves within about a minute\n", *dataDirectory)
		return nil
	}
	return command
}
