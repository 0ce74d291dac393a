package auth

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

const reloadInterval = 2 * time.Second

var (
	certificateExpiry = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_certificate_expiry_timestamp_seconds",
		Help: "When the node certificate or its CA expires, whichever is first; 0 without TLS.",
	})
	outdatedFiles = promauto.NewGauge(prometheus.GaugeOpts{
		Name: "stillpoint_security_reload_pending",
		Help: "Number of security settings (certificates, users) whose files have changed and cannot be loaded.",
	})
	reloadFailures = promauto.NewCounter(prometheus.CounterOpts{
		Name: "stillpoint_security_reload_failures_total",
		Help: "Changes of the certificate or users files that could not be loaded.",
	})
)

// Options names a node's security files. The zero value permits loopback listeners only.
type Options struct {
	CAFile, CertificateFile, KeyFile string
	UsersFile                        string
	// IsInsecure permits non-loopback listeners without TLS or authentication.
	IsInsecure bool
}

// Security is what a node's three listeners enforce. Certificates or Users is nil if its feature is off.
type Security struct {
	Certificates *Certificates
	Users        *Users
	// admitsOnlyOwnAccount controls RestrictPeerListener.
	admitsOnlyOwnAccount bool
}

// Open loads the files in options, and reloads them after each change until ctx ends. It fails if
// one of listenAddresses is not loopback, unless TLS and authentication are on or IsInsecure is set.
func Open(ctx context.Context, options Options, listenAddresses ...string) (Security, error) {
	hasTLS := options.CAFile != "" || options.CertificateFile != "" || options.KeyFile != ""
	if hasTLS && (options.CAFile == "" || options.CertificateFile == "" || options.KeyFile == "") {
		return Security{}, errors.New("TLS needs all of --tls-ca, --tls-cert and --tls-key; create the files with `stillpoint certs`")
	}
	for _, address := range listenAddresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return Security{}, fmt.Errorf("invalid listen address %q: expected HOST:PORT", address)
		}
		if IsLoopbackHost(host) || (hasTLS && options.UsersFile != "") {
			continue
		}
		if !options.IsInsecure {
			return Security{}, fmt.Errorf("listen address %q is not loopback, so it needs TLS (--tls-ca, --tls-cert, --tls-key) "+
				"and authentication (--users-file), or --insecure", address)
		}
		slog.Warn("non-loopback listener is not secured", "address", address, "tls", hasTLS, "authentication", options.UsersFile != "")
	}
	security := Security{admitsOnlyOwnAccount: options.UsersFile != "" && !hasTLS && !options.IsInsecure}
	var err error
	if hasTLS {
		paths := []string{options.CAFile, options.CertificateFile, options.KeyFile}
		version := describeFiles(paths)
		security.Certificates, err = LoadCertificates(options.CAFile, options.CertificateFile, options.KeyFile)
		if err != nil {
			return Security{}, err
		}
		publishExpiry := func() { certificateExpiry.Set(float64(security.Certificates.GetExpiryTime().Unix())) }
		publishExpiry()
		go watchFiles(ctx, paths, version, func() error {
			defer publishExpiry()
			return security.Certificates.Reload()
		})
	}
	if options.UsersFile != "" {
		paths := []string{options.UsersFile}
		version := describeFiles(paths)
		security.Users, err = LoadUsers(options.UsersFile)
		if err != nil {
			return Security{}, err
		}
		go watchFiles(ctx, paths, version, security.Users.Reload)
	}
	return security, nil
}

// IsLoopbackHost reports whether host is "localhost" or a loopback IP address. It resolves no name.
func IsLoopbackHost(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}

// watchFiles calls reload whenever describeFiles(paths) differs from the last version that loaded.
func watchFiles(ctx context.Context, paths []string, loadedVersion string, reload func() error) {
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	var failedVersion string
	clearFailure := func() {
		if failedVersion != "" {
			outdatedFiles.Dec()
		}
		failedVersion = ""
	}
	defer clearFailure()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		version := describeFiles(paths)
		if version == loadedVersion {
			clearFailure()
			continue
		}
		if err := reload(); err == nil {
			loadedVersion = version
			clearFailure()
			slog.Info("reloaded security files", "files", paths)
		} else if version != failedVersion {
			if failedVersion == "" {
				outdatedFiles.Inc()
			}
			// A failed reload may have revoked access, so the previous file has to be loaded again too.
			failedVersion, loadedVersion = version, ""
			reloadFailures.Inc()
			slog.Error("reload failed; the previous settings remain in effect, except for access that the valid lines of a users file remove", "error", err)
		}
	}
}

func describeFiles(paths []string) string {
	var description []byte
	for _, path := range paths {
		// Some deployments give all files one modification time. A pipe can be read only once.
		if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
			contents, _ := os.ReadFile(path) // The reload reports the error.
			description = fmt.Appendf(description, "%x", sha256.Sum256(contents))
		}
		description = append(description, ';')
	}
	return string(description)
}
