package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/cluster/identity"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func init() { registerCommand("node", newNodeAdoptCommand) }

func newNodeAdoptCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "adopt",
		Short: "Let a stopped node continue under another address or deployment name",
		Long: `A server refuses a data directory that was last used under another deployment name, which defaults to
the advertised peer address. If the node itself has moved or was renamed, run this command and start
it again. It keeps its id, its data and its cluster's backup series.

At a new peer address the node first waits 30 s, to make sure that it no longer runs at the former one.
Never adopt a copy: use "stillpoint node fork" for that.`,
		Example: `  stillpoint node adopt --data-dir /var/lib/stillpoint
  stillpoint node adopt --data-dir /var/lib/stillpoint --deployment-name payments-production`,
	}
	flags := addDeclarationFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := flags.editDirectory(func(directory *datadir.Directory) error { return identity.Adopt(directory, flags.deploymentName) })
		if err == nil {
			command.PrintErrf("adopted %s; start its server\n", flags.dataDirectory)
		}
		return err
	}
	return command
}

// declarationFlags are those of the commands that change what a stopped node's data directory belongs to.
type declarationFlags struct{ dataDirectory, deploymentName string }

func addDeclarationFlags(command *cobra.Command) *declarationFlags {
	flags := new(declarationFlags)
	command.Flags().StringVar(&flags.dataDirectory, "data-dir", "", "`directory` with the node's state")
	command.Flags().StringVar(&flags.deploymentName, "deployment-name", "", "`name` under which the server will run (default: that of its next start)")
	_ = command.MarkFlagRequired("data-dir")
	return flags
}

func (f *declarationFlags) editDirectory(edit func(*datadir.Directory) error) error {
	if err := datadir.SwitchToOwner(f.dataDirectory); err != nil {
		return err
	}
	directory, _, err := datadir.LockExisting(f.dataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(edit(directory), directory.Close())
}
