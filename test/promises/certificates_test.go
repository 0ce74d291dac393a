package promises

import (
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func (s *secrets) readFile(t *testing.T, name string) []byte {
	contents, err := os.ReadFile(s.getPath(name))
	requireNoError(t, err)
	return contents
}

func (s *secrets) replaceFile(t *testing.T, name string, contents []byte) {
	requireNoError(t, os.WriteFile(s.getPath(name+".new"), contents, 0o600))
	requireNoError(t, os.Rename(s.getPath(name+".new"), s.getPath(name)))
}

func (s *secrets) loadCertificate(t *testing.T, host string) tls.Certificate {
	certificate, err := tls.LoadX509KeyPair(s.getPath("certs/"+host+".crt"), s.getPath("certs/"+host+".key"))
	requireNoError(t, err)
	return certificate
}

// dialWithCertificate presents certificate even if the server names other CAs.
func (s *secrets) dialWithCertificate(address string, certificate tls.Certificate) (*tls.Conn, error) {
	config := s.tlsConfig.Clone()
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &certificate, nil }
	return tls.Dial("tcp", address, config)
}

// waitForCertificate waits until every port of every node presents expected.
func (c *cluster) waitForCertificate(expected tls.Certificate) {
	for index, s := range c.servers {
		for _, address := range []string{s.clientAddress, s.peerAddress, c.adminAddresses[index]} {
			c.waitUntil(address+" presents the new certificate", func() error {
				socket, err := c.secrets.dialWithCertificate(address, expected)
				if err != nil {
					return err
				}
				defer socket.Close()
				if actual := socket.ConnectionState().PeerCertificates[0]; !actual.Equal(expected.Leaf) {
					return fmt.Errorf("its serial number is %v, expected %v", actual.SerialNumber, expected.Leaf.SerialNumber)
				}
				return nil
			})
		}
	}
}

// waitForPeerTrust waits until every peer port accepts, or refuses, certificate.
func (c *cluster) waitForPeerTrust(certificate tls.Certificate, isTrusted bool) {
	for _, s := range c.servers {
		c.waitUntil(fmt.Sprintf("%s trusts the certificate: %t", s.peerAddress, isTrusted), func() error {
			peer, err := c.secrets.dialWithCertificate(s.peerAddress, certificate)
			if err != nil {
				return err
			}
			defer peer.Close()
			_ = peer.CloseWrite() // It fails if the server has already refused.
			if _, err = io.ReadAll(peer); strings.Contains(fmt.Sprint(err), "remote error: tls:") == isTrusted {
				return fmt.Errorf("the read returned %w", err)
			}
			return nil
		})
	}
}

// readMetric returns the value of a metric without labels.
func (c *cluster) readMetric(adminAddress, name string) (float64, error) {
	_, body, err := sendHTTP(c.getCredentials("read"), http.MethodGet, adminAddress+"/metrics", "")
	match := regexp.MustCompile(`(?m)^` + name + ` (.*)`).FindStringSubmatch(body)
	if match == nil {
		return 0, fmt.Errorf("%s has no metric %s: %w", adminAddress, name, err)
	}
	return strconv.ParseFloat(match[1], 64)
}

func (c *cluster) waitForMetric(name string, isExpected func(float64) bool) {
	for _, address := range c.adminAddresses {
		c.waitUntil(name+" has the expected value at "+address, func() error {
			value, err := c.readMetric(address, name)
			if err == nil && !isExpected(value) {
				return fmt.Errorf("it is %v", value)
			}
			return err
		})
	}
}

// TestCertificatesChangeWithoutARestart follows the steps of docs/security.md. All nodes share one certificate file.
func TestCertificatesChangeWithoutARestart(t *testing.T) {
	t.Parallel()
	c := startLocalCluster(t, clusterOptions{nodeCount: 3, isSecure: true})
	host, sender := c.servers[0].host, c.createClient(settleTimeout)
	defer sender.closeConnections()
	pingOpenConnections := func() {
		for _, address := range c.clientAddresses {
			if result := sender.sendTo(address, "", []string{"PING"})[0]; result.Text != "PONG" {
				t.Fatalf("PING on the open connection to %s got %+v", address, result)
			}
		}
	}
	pingOpenConnections()

	original := c.secrets.loadCertificate(t, host)
	c.secrets.replaceFile(t, "certs/"+host+".crt", []byte("not a certificate"))
	c.waitForMetric("stillpoint_security_reload_failures_total", func(count float64) bool { return count > 0 })
	c.waitForCertificate(original)

	expectExitCode(t, 0, "certs", runCommand("certs", "--dir", c.secrets.getPath("certs"), "--valid-days", "30", host))
	renewed := c.secrets.loadCertificate(t, host)
	if lifetime := time.Until(renewed.Leaf.NotAfter); lifetime > 31*24*time.Hour {
		t.Fatalf("the renewed certificate is valid for %v, expected 30 days", lifetime)
	}
	c.waitForCertificate(renewed)
	c.waitForMetric("stillpoint_certificate_expiry_timestamp_seconds", func(seconds float64) bool { return int64(seconds) == renewed.Leaf.NotAfter.Unix() })
	pingOpenConnections()

	next := createSecrets(t, []string{host})
	nextCA, replacement := next.readFile(t, "certs/ca.crt"), next.loadCertificate(t, host)
	c.waitForPeerTrust(replacement, false)
	c.secrets.tlsConfig.RootCAs.AppendCertsFromPEM(nextCA)
	c.secrets.replaceFile(t, "certs/ca.crt", slices.Concat(c.secrets.readFile(t, "certs/ca.crt"), nextCA))
	c.waitForPeerTrust(replacement, true)
	for _, name := range []string{"certs/" + host + ".crt", "certs/" + host + ".key"} {
		c.secrets.replaceFile(t, name, next.readFile(t, name))
	}
	c.waitForCertificate(replacement)
	c.secrets.replaceFile(t, "certs/ca.crt", nextCA)
	c.waitForPeerTrust(renewed, false)
	pingOpenConnections()

	// The restarted node knows only the new CA, so the others must also dial with the new certificate.
	restartServers(syscall.SIGKILL, c.findCoordinator())
	c.waitUntilHealthy()
	requireOutput[attempt](t, c.runAdmin("snapshot", "create"))
}
