package main

import (
	"crypto/tls"
	"log/slog"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

const (
	passwordVariable       = variablePrefix + "PASSWORD"
	sourcePasswordVariable = variablePrefix + "SOURCE_PASSWORD"
)

// credentialFlags are the settings with which a command connects to a secured cluster.
type credentialFlags struct {
	// prefix starts the name of each flag.
	prefix                     string
	caFile, user, passwordFile string
}

// credentials is the loaded form of credentialFlags. Each field is zero if it is not configured.
type credentials struct {
	tls            *tls.Config
	user, password string
}

func addCredentialFlags(command *cobra.Command) *credentialFlags {
	var f credentialFlags
	command.Flags().StringVar(&f.caFile, "tls-ca", "", "connect with TLS, and trust the CA certificate in this `file`")
	command.Flags().StringVar(&f.user, "user", "", "user `name`")
	command.Flags().StringVar(&f.passwordFile, "password-file", "", "`file` with the user's password (or set "+passwordVariable+")")
	return &f
}

func (f *credentialFlags) loadCredentials() (credentials, error) {
	result := credentials{user: f.user}
	var err error
	if f.caFile != "" {
		result.tls, err = auth.NewClientConfig(f.caFile)
		if err != nil {
			return credentials{}, err
		}
	}
	if f.user == "" {
		if f.passwordFile != "" {
			return credentials{}, newUsageError("--%[1]spassword-file needs --%[1]suser", f.prefix)
		}
		return result, nil
	}
	variable := passwordVariable
	if f.prefix != "" {
		variable = sourcePasswordVariable
	}
	result.password, err = loadPassword(f.passwordFile, variable)
	if err == nil && result.password == "" {
		err = newUsageError("--%[1]suser needs --%[1]spassword-file or %[2]s", f.prefix, variable)
	}
	return result, err
}

// loadPassword returns the password in passwordFile, or else in the environment variable, or else "".
func loadPassword(passwordFile, variable string) (string, error) {
	if passwordFile != "" {
		return auth.ReadPasswordFile(passwordFile)
	}
	return strings.TrimSpace(os.Getenv(variable)), nil
}

// adminFlags are --admin and the credential flags.
type adminFlags struct {
	*credentialFlags
	addresses []string
	clusterID string
}

func addAdminFlags(command *cobra.Command) *adminFlags {
	f := &adminFlags{credentialFlags: addCredentialFlags(command)}
	command.Flags().StringSliceVar(&f.addresses, "admin", nil, "comma-separated admin `addresses`; one that responds is enough")
	command.Flags().StringVar(&f.clusterID, "cluster", "", "refuse every cluster but the one with this `id`")
	return f
}

// addSourceAdminFlags adds the flags with which a command connects to a second cluster, the primary.
func addSourceAdminFlags(command *cobra.Command) *adminFlags {
	f, flags := &adminFlags{credentialFlags: &credentialFlags{prefix: "source-"}}, command.Flags()
	flags.StringSliceVar(&f.addresses, "source-admin", nil, "comma-separated admin `addresses` of the primary")
	flags.StringVar(&f.clusterID, "source-cluster", "", "refuse every primary but the one with this `id`")
	flags.StringVar(&f.caFile, "source-tls-ca", "", "connect to the primary with TLS, and trust the CA certificate in this `file`")
	flags.StringVar(&f.user, "source-user", "", "user `name` on the primary")
	flags.StringVar(&f.passwordFile, "source-password-file", "", "`file` with that user's password (or set "+sourcePasswordVariable+")")
	return f
}

// newClient returns a usage error if --admin is missing.
func (f *adminFlags) newClient() (*admin.Client, error) {
	if len(f.addresses) == 0 {
		return nil, newUsageError("--%sadmin is required: give the admin address of any node, such as 127.0.0.1:7002", f.prefix)
	}
	loaded, err := f.loadCredentials()
	if err != nil {
		return nil, err
	}
	client, err := admin.NewClient(admin.ClientOptions{Addresses: f.addresses, ClusterID: f.clusterID, TLS: loaded.tls, User: loaded.user, Password: loaded.password})
	if err != nil {
		return nil, usageError{err}
	}
	if client.SendsPasswordInPlaintext() {
		slog.Warn("the password is sent without TLS; give --" + f.prefix + "tls-ca")
	}
	return client, nil
}

// addSecurityFlags adds the flags of a server's listeners. Pass options to auth.Open.
func addSecurityFlags(command *cobra.Command, options *auth.Options) {
	flags := command.Flags()
	flags.StringVar(&options.CAFile, "tls-ca", "", "`file` with the CA certificate that signed all nodes")
	flags.StringVar(&options.CertificateFile, "tls-cert", "", "`file` with this node's certificate; turns on TLS on all ports")
	flags.StringVar(&options.KeyFile, "tls-key", "", "`file` with this node's private key")
	flags.StringVar(&options.UsersFile, "users-file", "", "`file` with users and roles; turns on authentication")
	flags.BoolVar(&options.IsInsecure, "insecure", false, "allow non-loopback addresses without TLS and authentication")
}
