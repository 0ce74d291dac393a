package promises

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
)

const ageHeader = "age-encryption.org/v1\n"

// roles are also the names of the users that have them.
var roles = []string{"read", "write", "snapshot", "admin"}

// secrets is a directory of certificates, users, and two generations of keys in first/ and second/.
type secrets struct {
	directory string
	tlsConfig *tls.Config
	passwords map[string]string
	// rotationCount is even while snapshots are encrypted for the first key.
	rotationCount int
}

// credentials with an empty user connect with TLS and do not authenticate.
type credentials struct {
	tlsConfig      *tls.Config
	user, password string
}

func createSecrets(t *testing.T, hosts []string) *secrets {
	s := &secrets{directory: t.TempDir(), passwords: map[string]string{}}
	commands := [][]string{append([]string{"certs", "--dir", s.getPath("certs")}, slices.Compact(slices.Clone(hosts))...),
		{"key", "generate", "--dir", s.getPath("first")}, {"key", "generate", "--dir", s.getPath("second")}}
	for _, role := range roles {
		s.passwords[role] = rand.Text()
		requireNoError(t, os.WriteFile(s.getPath(role+".password"), []byte(s.passwords[role]+"\r\n"), 0o600))
		commands = append(commands, s.buildUserCommand(role, role))
	}
	for _, arguments := range commands {
		expectExitCode(t, 0, arguments[0], runCommand(arguments...))
	}
	certificate, err := os.ReadFile(s.getPath("certs/ca.crt"))
	requireNoError(t, err)
	s.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "127.0.0.1"} // Every certificate is valid for loopback.
	s.tlsConfig.RootCAs.AppendCertsFromPEM(certificate)
	return s
}

func (s *secrets) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *secrets) buildUserCommand(user, role string) []string {
	return []string{"user", "add", user, "--roles", role, "--users-file", s.getPath("users"), "--new-password-file", s.getPath(user + ".password")}
}

func (s *secrets) listConnectionFlags(user string) []string {
	if s == nil {
		return nil
	}
	return []string{"--tls-ca", s.getPath("certs/ca.crt"), "--user", user, "--password-file", s.getPath(user + ".password")}
}

func (s *secrets) listReaderFlags() []string {
	if s == nil {
		return nil
	}
	return []string{"--public-key", s.getPath("first/signing.pub"),
		"--identity-file", s.getPath("first/encryption.key"), "--identity-file", s.getPath("second/encryption.key")}
}

func (s *secrets) listServerFlags(host string) []string {
	if s == nil {
		return nil
	}
	return append(s.listReaderFlags(), "--tls-ca", s.getPath("certs/ca.crt"), "--tls-cert", s.getPath("certs/"+host+".crt"),
		"--tls-key", s.getPath("certs/"+host+".key"), "--users-file", s.getPath("users"), "--signing-key-file", s.getPath("first/signing.key"))
}

func (c *cluster) getCredentials(user string) *credentials {
	if c.secrets == nil {
		return nil
	}
	return &credentials{c.secrets.tlsConfig, user, c.secrets.passwords[user]}
}

// rotateEncryptionKey changes the recipient and an unrelated setting, and then kills faulted node.
func rotateEncryptionKey(c *cluster, faultedNode, _ *server) {
	if c.secrets == nil {
		c.t.Fatal("the fault rotate-key needs -secure")
	}
	c.secrets.rotationCount++
	recipient := c.secrets.getPath([]string{"first", "second"}[c.secrets.rotationCount%2] + "/encryption.pub")
	requireOutput[document](c.t, c.runAdmin("snapshot", "settings", "--recipient", recipient))
	requireOutput[document](c.t, c.runAdmin("snapshot", "settings", "--scrub-interval", fmt.Sprint(c.secrets.rotationCount, "h")))
	restartServers(syscall.SIGKILL, faultedNode)
}

// listPacks includes the temporary files of unfinished uploads, and the packs of salvage copies.
func listPacks(repository string) []string {
	paths, _ := filepath.Glob(filepath.Join(repository, "data", "*", "*"))
	salvaged, _ := filepath.Glob(filepath.Join(repository, "salvage", "*", "data", "*", "*"))
	return slices.DeleteFunc(append(paths, salvaged...), func(path string) bool { return strings.HasPrefix(strings.TrimLeft(filepath.Base(path), "."), "shards") })
}

// checkPacksAreEncrypted reads headers, because compression alone would hide most keys and values from a search.
func (r *record) checkPacksAreEncrypted(repository string) {
	for _, path := range listPacks(repository) {
		file, err := os.Open(path)
		if err != nil {
			continue // It was reclaimed.
		}
		header, _ := io.ReadAll(io.LimitReader(file, int64(len(ageHeader))))
		file.Close()
		if !strings.HasPrefix(ageHeader, string(header)) {
			r.addViolation("plaintext", "%s starts with %q", path, header)
		}
	}
}

// checkFiles checks that no file below root has one of the forbidden strings, and that all are private to their owner.
func (r *record) checkFiles(root string, forbidden []string) {
	_ = filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // A running server deletes files.
		}
		if info, err := entry.Info(); err == nil && info.Mode().Perm()&0o077 != 0 {
			r.addViolation("file-mode", "%s has mode %v", path, info.Mode())
		}
		if len(forbidden) > 0 {
			contents, _ := os.ReadFile(path)
			r.checkSecrets(path, contents, forbidden)
		}
		return nil
	})
}

func (r *record) checkSecrets(name string, contents []byte, forbidden []string) {
	for _, secret := range forbidden {
		if bytes.Contains(contents, []byte(secret)) {
			r.addViolation("leak", "%s contains %.12q", name, secret)
		}
	}
}

// listSecrets returns the passwords, and the longest line of each private key.
func (c *cluster) listSecrets() (values []string) {
	for _, password := range c.secrets.passwords {
		values = append(values, password)
	}
	paths, _ := filepath.Glob(c.secrets.getPath("*/*.key"))
	for _, path := range paths {
		contents, err := os.ReadFile(path)
		requireNoError(c.t, err)
		lines := slices.DeleteFunc(strings.Split(string(contents), "\n"), func(line string) bool { return strings.HasPrefix(line, "#") })
		values = append(values, slices.MaxFunc(lines, func(a, b string) int { return len(a) - len(b) }))
	}
	return values
}

// checkConfidentiality searches the repository, the logs and the admin API for secrets, and the repository also for plaintexts.
func (c *cluster) checkConfidentiality(r *record, plaintexts ...string) {
	forbidden := c.listSecrets()
	r.checkPacksAreEncrypted(c.repository)
	r.checkFiles(c.repository, append(plaintexts, forbidden...))
	for index, s := range c.servers {
		r.checkFiles(s.getDataDirectory(), nil)
		r.checkFiles(s.volume+".log", forbidden)
		for _, path := range []string{"/", "/metrics", "/v1/status", "/v1/snapshots/settings", "/v1/snapshots/history", "/v1/restore/history"} {
			_, body, err := sendHTTP(c.getCredentials("snapshot"), "GET", c.adminAddresses[index]+path, "")
			requireNoError(c.t, err)
			r.checkSecrets(path, []byte(body), append(plaintexts, forbidden...))
		}
	}
}
