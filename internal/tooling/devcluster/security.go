package devcluster

import (
	"crypto/rand"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Credentials are what a client of a cluster needs. All fields are zero without Options.IsSecured.
type Credentials struct {
	TLS            *tls.Config
	User, Password string
	IdentityFiles  []string
	// RepositoryArguments let a command decrypt a snapshot and check its signature.
	RepositoryArguments []string
}

// createSecrets writes new certificates, users and snapshot keys, and adds the arguments that use them.
func (c *Cluster) createSecrets() error {
	directory := filepath.Join(c.Directory, "secrets")
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	getPath := func(name string) string { return filepath.Join(directory, name) }
	writeFile := func(name string, data []byte) error { return os.WriteFile(getPath(name), data, 0o600) }
	credentials := Credentials{User: "operator", Password: rand.Text(), IdentityFiles: []string{getPath("encryption.key")}}
	credentials.RepositoryArguments = []string{"--identity-file", getPath("encryption.key"), "--public-key", getPath("signing.pub")}

	files, certificateErr := auth.IssueCertificate(directory, []string{"localhost"}, 365*24*time.Hour)
	account, accountErr := auth.NewAccount(credentials.User, credentials.Password, auth.RoleAdmin)
	signing, signingErr := repository.GenerateSigningKey()
	encryption, encryptionErr := repository.GenerateEncryptionKey()
	if err := errors.Join(certificateErr, accountErr, signingErr, encryptionErr); err != nil {
		return err
	}
	var err error
	credentials.TLS, err = auth.NewClientConfig(files.CAFile)
	if err != nil {
		return err
	}
	c.Credentials = credentials
	c.securityArguments = []string{
		"--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile, "--users-file", getPath("users"),
		"--signing-key-file", getPath("signing.key"), "--identity-file", getPath("encryption.key")}
	c.options.InitArguments = slices.Concat(c.options.InitArguments, []string{"--recipient", strings.TrimSpace(string(encryption.Public))})
	c.options.AdminArguments = slices.Concat(c.options.AdminArguments,
		[]string{"--tls-ca", files.CAFile, "--user", credentials.User, "--password-file", getPath("password")})
	return errors.Join(
		auth.WriteAccounts(getPath("users"), []auth.Account{account}), writeFile("password", []byte(credentials.Password)),
		writeFile("signing.key", signing.Secret), writeFile("signing.pub", signing.Public),
		writeFile("encryption.key", encryption.Secret), writeFile("encryption.pub", encryption.Public))
}
