package transport

import (
	"crypto/tls"
	"crypto/x509"
	"log/slog"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// authorityCheckInterval is how soon open connections are checked against a reloaded CA file.
const authorityCheckInterval = time.Second

// admitConnection registers connection before it checks the peer, so that a concurrent RecheckPeers
// cannot miss it.
func (t *Transport) admitConnection(connection *connection) error {
	t.admitted.Store(connection.socket, connection)
	return t.checkPeer(connection)
}

func (c *connection) getPeerCertificates() []*x509.Certificate {
	if secured, isSecured := c.Conn.(*tls.Conn); isSecured {
		return secured.ConnectionState().PeerCertificates
	}
	return nil
}

func (t *Transport) checkPeer(connection *connection) error {
	if t.options.CheckPeer == nil || connection.restrictedMethod != "" {
		return nil
	}
	var certificate *x509.Certificate
	if chain := connection.getPeerCertificates(); len(chain) > 0 {
		certificate = chain[0]
	}
	return t.options.CheckPeer(connection.peer, certificate)
}

// RecheckPeers closes every open connection whose peer Options.CheckPeer now refuses.
func (t *Transport) RecheckPeers() { t.closeRefused(t.checkPeer) }

func (t *Transport) closeRefused(check func(*connection) error) {
	for _, value := range t.admitted.Range {
		connection := value.(*connection)
		if err := check(connection); err != nil {
			t.refusalLog.Do(func() { slog.Warn("closing peer connection", "node", connection.peer, "error", err) })
			_ = connection.socket.Close()
		}
	}
}

// watchAuthorities closes the connections of peers whose CA was removed.
func (t *Transport) watchAuthorities() {
	for syncutil.Sleep(t.ctx, authorityCheckInterval) == nil {
		authorities := t.options.Certificates.NewPeerConfig("").RootCAs
		t.closeRefused(func(connection *connection) error {
			if connection.authorities.Equal(authorities) {
				return nil
			}
			connection.authorities = authorities
			chain := connection.getPeerCertificates()
			// The time of the handshake is used, because only the change of authorities is judged.
			options := x509.VerifyOptions{Roots: authorities, Intermediates: x509.NewCertPool(), CurrentTime: connection.handshakeTime}
			for _, certificate := range chain[1:] {
				options.Intermediates.AddCert(certificate)
			}
			_, err := chain[0].Verify(options)
			return err
		})
	}
}
