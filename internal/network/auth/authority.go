package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"
)

const (
	authorityValidity = 10 * 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a host whose clock is behind.
	backdating = 24 * time.Hour
)

var hostNamePattern = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9_.-]{0,251}[A-Za-z0-9])?$`)

// IssueCertificate writes NAME.crt and NAME.key to directory, where NAME is hosts[0]. The
// certificate is valid for hosts and for loopback. It is signed by the CA in directory (ca.crt and
// ca.key), which is created if it does not exist. The result names the files that a node needs.
func IssueCertificate(directory string, hosts []string, validity time.Duration) (Options, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: hosts[0]},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else if hostNamePattern.MatchString(host) {
			template.DNSNames = append(template.DNSNames, host)
		} else {
			return Options{}, fmt.Errorf("invalid host %q: expected a DNS name or an IP address, without a port", host)
		}
	}
	if hosts[0] == "ca" {
		return Options{}, errors.New(`host "ca" would overwrite the CA's files; put another of the node's names first`)
	}
	options := Options{
		CAFile:          filepath.Join(directory, "ca.crt"),
		CertificateFile: filepath.Join(directory, hosts[0]+".crt"),
		KeyFile:         filepath.Join(directory, hosts[0]+".key"),
	}
	caKeyFile := filepath.Join(directory, "ca.key")
	if err := createMissingAuthority(options.CAFile, caKeyFile); err != nil {
		return Options{}, err
	}
	authority, err := readKeyPair(options.CAFile, caKeyFile)
	if err != nil {
		return Options{}, fmt.Errorf("load the existing CA: %w", err)
	}
	return options, writeKeyPair(options.CertificateFile, options.KeyFile, template, validity, authority.Leaf, authority.PrivateKey)
}

func createMissingAuthority(certificateFile, keyFile string) error {
	for _, path := range []string{certificateFile, keyFile} {
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Stillpoint CA " + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	return writeKeyPair(certificateFile, keyFile, template, authorityValidity, nil, nil)
}

// writeKeyPair generates a key and its certificate, which is self-signed if issuer is nil.
func writeKeyPair(certificateFile, keyFile string, template *x509.Certificate, validity time.Duration,
	issuer *x509.Certificate, issuerKey crypto.PrivateKey,
) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if issuer == nil {
		issuer, issuerKey = template, key
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-backdating), time.Now().Add(validity)
	certificate, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return fmt.Errorf("sign %s: %w", certificateFile, err)
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePrivateFile(keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})); err != nil {
		return err
	}
	return writePrivateFile(certificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))
}
