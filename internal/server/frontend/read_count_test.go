package frontend

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// bufferedSocket sends its writes together, before its next read.
type bufferedSocket struct {
	net.Conn
	output bytes.Buffer
}

func (s *bufferedSocket) Write(data []byte) (int, error) { return s.output.Write(data) }

func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	if _, err := s.output.WriteTo(s.Conn); err != nil {
		return 0, err
	}
	return s.Conn.Read(buffer)
}

// WATCH blocks the reader until the redirect has been answered.
func TestRefusedWriteRefusesItsKeyInALaterTLSRecord(t *testing.T) {
	options, issueErr := auth.IssueCertificate(t.TempDir(), []string{"node.test"}, time.Hour)
	certificates, loadErr := auth.LoadCertificates(options.CAFile, options.CertificateFile, options.KeyFile)
	config, configErr := auth.NewClientConfig(options.CAFile)
	f := newFixture(t, newFakeCluster(3, 3), Limits{}, auth.Security{Certificates: certificates})
	socket, dialErr := f.listener.Dial()
	if err := errors.Join(issueErr, loadErr, configErr, dialErr); err != nil {
		t.Fatal(err)
	}
	config.ServerName = "node.test"
	client := newTestClient(t, tls.Client(&bufferedSocket{Conn: socket}, config))
	f.store.hold()
	client.send("INCR a", "SET b 1", "WATCH b").send("TXN b IFGE a 1").expect("-MOVED")
	f.store.release()
	client.expect("+OK", "+OK", "-TRYAGAIN")
}
