package main

import (
	"cmp"
	"fmt"
	"io"
	"net"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/server/cutserver"
)

func init() { registerCommand("snapshot", newSnapshotServeCommand) }

type servedCut struct {
	ID            string    `json:"id"`
	CutTime       time.Time `json:"cut_time"`
	ClientAddress string    `json:"client_address"`
}

func newSnapshotServeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "serve ID",
		Short: "Serve a snapshot to clients, read-only",
		Long: `Serve a snapshot to Redis clients, with or without cluster support, until interrupted.

It reads the repository on demand. Nothing expires, TTL counts from the cut, and a write gets READONLY.` + selectorHelp,
		Example: "  stillpoint snapshot serve latest --repository /backups/payments --client-address 127.0.0.1:7100",
		Args:    cobra.ExactArgs(1),
	}
	var options auth.Options
	flags := addCutFlags(command)
	address := command.Flags().String("client-address", "", "`address` of the client port")
	advertiseHost := command.Flags().String("advertise-host", "", "`host` by which cluster clients reach this process (default: that of the address)")
	_ = command.MarkFlagRequired("client-address")
	addSecurityFlags(command, &options)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if options.CertificateFile == "" && options.KeyFile == "" {
			options.CAFile = "" // An operator's environment has the CA alone, for the commands that call a cluster.
		}
		security, err := auth.Open(command.Context(), options, *address)
		if err != nil {
			return err
		}
		host, _, _ := net.SplitHostPort(*address) // auth.Open has validated it.
		if host = cmp.Or(*advertiseHost, host); host == "" || net.ParseIP(host).IsUnspecified() {
			return newUsageError("--client-address %q has no host that clients can reach; give --advertise-host", *address)
		}
		return flags.withSnapshot(command, arguments[0], func(opened *contents.Snapshot) error {
			listener, err := new(net.ListenConfig).Listen(command.Context(), "tcp", *address)
			if err != nil {
				return err
			}
			defer func() { _ = listener.Close() }()
			_, port, _ := net.SplitHostPort(listener.Addr().String())
			served := servedCut{opened.Manifest.ID, opened.Manifest.CutTime, net.JoinHostPort(host, port)}
			err = printResult(command, served, func(output io.Writer) {
				_, _ = fmt.Fprintf(output, "serving %s, with cut_time %s, on %s\n", served.ID, served.CutTime.Format(time.RFC3339Nano), served.ClientAddress)
			})
			if err == nil {
				cutserver.Serve(command.Context(), opened, listener, served.ClientAddress, security)
			}
			return err
		})
	}
	return command
}
