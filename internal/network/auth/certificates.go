package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// Certificates holds a node's key pair and its certificate authority (CA). A nil *Certificates
// means that TLS is off, and its methods then return nil.
type Certificates struct {
	caFile, certificateFile, keyFile string
	current                          atomic.Pointer[loadedCertificates]
}

type loadedCertificates struct {
	authorities  *x509.CertPool
	authorityPEM string
	keyPair      tls.Certificate
	expiryTime   time.Time
}

// LoadCertificates reads three PEM files.
func LoadCertificates(caFile, certificateFile, keyFile string) (*Certificates, error) {
	certificates := &Certificates{caFile: caFile, certificateFile: certificateFile, keyFile: keyFile}
	if err := certificates.Reload(); err != nil {
		return nil, err
	}
	return certificates, nil
}

// Reload reads the files again. New connections use the result. After an error the previous
// certificates remain in effect.
func (c *Certificates) Reload() error {
	authorities, authorityPEM, err := readAuthorities(c.caFile)
	if err != nil {
		return err
	}
	keyPair, err := readKeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return err
	}
	intermediates := x509.NewCertPool()
	for _, encoded := range keyPair.Certificate[1:] {
		certificate, err := x509.ParseCertificate(encoded)
		if err != nil {
			return fmt.Errorf("parse the chain in %s: %w", c.certificateFile, err)
		}
		intermediates.AddCert(certificate)
	}
	var chains [][]*x509.Certificate
	for _, usage := range []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth} {
		options := x509.VerifyOptions{Roots: authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage}}
		chains, err = keyPair.Leaf.Verify(options)
		if err != nil {
			return fmt.Errorf("certificate %s is not valid for server and client authentication under CA %s: %w",
				c.certificateFile, c.caFile, err)
		}
	}
	c.current.Store(&loadedCertificates{authorities, authorityPEM, keyPair, findExpiryTime(chains)})
	return nil
}

// GetExpiryTime returns when the node certificate, or a certificate that it depends on, expires.
func (c *Certificates) GetExpiryTime() time.Time { return c.current.Load().expiryTime }

// GetAuthorities returns the CA certificates in PEM, or "" without TLS.
func (c *Certificates) GetAuthorities() string {
	if c == nil {
		return ""
	}
	return c.current.Load().authorityPEM
}

// findExpiryTime returns the end of the longest-lived chain, which ends with its first certificate to expire.
func findExpiryTime(chains [][]*x509.Certificate) (latest time.Time) {
	for _, chain := range chains {
		first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
		if first.NotAfter.After(latest) {
			latest = first.NotAfter
		}
	}
	return latest
}

// NewServerConfig returns the configuration of the client and admin listeners.
func (c *Certificates) NewServerConfig() *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return &c.current.Load().keyPair, nil },
	}
}

// NewPeerConfig returns the mutual TLS configuration of one peer connection, for either end.
// serverName is the host that is dialed, and is empty on the accepting end.
func (c *Certificates) NewPeerConfig(serverName string) *tls.Config {
	if c == nil {
		return nil
	}
	loaded := c.current.Load()
	return &tls.Config{
		MinVersion:                  tls.VersionTLS13,
		Certificates:                []tls.Certificate{loaded.keyPair},
		RootCAs:                     loaded.authorities,
		ClientCAs:                   loaded.authorities,
		ClientAuth:                  tls.RequireAndVerifyClientCert,
		ServerName:                  serverName,
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

// NewClientConfig returns the configuration of a client that trusts the CA in caFile.
func NewClientConfig(caFile string) (*tls.Config, error) {
	_, authorityPEM, err := readAuthorities(caFile)
	if err != nil {
		return nil, err
	}
	return NewClientConfigFromPEM(authorityPEM), nil
}

// NewClientConfigFromPEM returns the configuration of a client that trusts only the certificates in authorityPEM.
func NewClientConfigFromPEM(authorityPEM string) *tls.Config {
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM([]byte(authorityPEM))
	return &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: authorities}
}

// readAuthorities also returns the certificates of caFile in PEM, without any key that the file holds.
func readAuthorities(caFile string) (*x509.CertPool, string, error) {
	text, err := ReadTextFile(caFile)
	if err != nil {
		return nil, "", fmt.Errorf("read CA certificate: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM([]byte(text)) {
		return nil, "", fmt.Errorf("CA file %s contains no PEM certificate", caFile)
	}
	var certificates []byte
	for block, rest := pem.Decode([]byte(text)); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, pem.EncodeToMemory(block)...)
		}
	}
	return authorities, string(certificates), nil
}

func readKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificateText, err := ReadTextFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read certificate: %w", err)
	}
	keyText, err := ReadTextFile(keyFile)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("read private key: %w", err)
	}
	keyPair, err := tls.X509KeyPair([]byte(certificateText), []byte(keyText))
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("load certificate %s with key %s: %w", certificateFile, keyFile, err)
	}
	return keyPair, nil
}
