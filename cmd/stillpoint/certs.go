package main

import (
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

type issuedCertificate struct {
	Hosts           []string `json:"hosts"`
	CAFile          string   `json:"ca_file"`
	CertificateFile string   `json:"certificate_file"`
	KeyFile         string   `json:"key_file"`
}

func init() { registerCommand("", newCertsCommand) }

func newCertsCommand() *cobra.Command {
	var directory string
	var validDays int
	command := &cobra.Command{
		Use:   "certs HOST[,ALIAS...]...",
		Short: "Create a CA and node certificates",
		Long: `Create one certificate for each argument, valid for its DNS names and IP addresses and for loopback.

The CA in --dir (ca.crt and ca.key) is created on first use and reused afterwards, so the same
command adds a node or renews a certificate. Nodes need ca.crt, but never ca.key.`,
		Example: `  stillpoint certs --dir certs db1.example.com db2.example.com db3.example.com
  stillpoint certs --dir certs db4.example.com,10.0.0.4`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if validDays < 1 || validDays > 3650 {
				return newUsageError("--valid-days is %d, expected 1 to 3650", validDays)
			}
			return runCerts(command, directory, arguments, time.Duration(validDays)*24*time.Hour)
		},
	}
	command.Flags().StringVar(&directory, "dir", "certs", "output `directory`")
	command.Flags().IntVar(&validDays, "valid-days", 730, "validity of the node certificates")
	return command
}

func runCerts(command *cobra.Command, directory string, nodes []string, validity time.Duration) error {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return err
	}
	var issued []issuedCertificate
	for _, node := range nodes {
		hosts := strings.Split(node, ",")
		files, err := auth.IssueCertificate(directory, hosts, validity)
		if err != nil {
			return err
		}
		issued = append(issued, issuedCertificate{hosts, files.CAFile, files.CertificateFile, files.KeyFile})
	}
	return printResult(command, issued, func(output io.Writer) {
		for _, files := range issued {
			_, _ = fmt.Fprintf(output, "%s:\t--tls-ca %s --tls-cert %s --tls-key %s\n", files.Hosts[0], files.CAFile, files.CertificateFile, files.KeyFile)
		}
	})
}
