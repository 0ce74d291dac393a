package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestRefusedPeerCanCallOnlyARestrictedMethod(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		clientOptions, errRevoked := network.options, base.NewError("revoked", "the certificate is revoked")
		network.options.CheckPeer = func(base.NodeID, *x509.Certificate) error { return errRevoked }
		member := network.startNode(1)
		restricted, ordinary := Method[string, base.NodeID]{Name: "test.restricted"}, Method[string, base.NodeID]{Name: "test.ordinary"}
		getCaller := func(_ context.Context, from base.NodeID, _ string) (base.NodeID, error) { return from, nil }
		restricted.HandleRestricted(member, getCaller)
		ordinary.Handle(member, getCaller)
		callMember := func(clientMethod, calledMethod Method[string, base.NodeID], request string) (base.NodeID, error) {
			client := clientMethod.NewClient(clientOptions)
			defer func() { _ = client.Close() }()
			client.SetIdentity("cluster", 2)
			return calledMethod.CallAddress(t.Context(), client, member.GetAddress(), request)
		}

		if from, err := callMember(restricted, restricted, ""); from != 2 || err != nil {
			t.Errorf("the restricted call returned %d and %v, expected caller 2", from, err)
		}
		if _, err := callMember(restricted, ordinary, ""); err == nil {
			t.Error("a restricted connection has carried a call of another method")
		}
		if _, err := callMember(restricted, restricted, strings.Repeat("x", maxRestrictedRequestBytes)); err == nil {
			t.Error("a restricted connection has carried a request above maxRestrictedRequestBytes")
		}
		if _, err := callMember(ordinary, ordinary, ""); !errors.Is(err, errRevoked) {
			t.Errorf("the handshake for an ordinary method returned %v, expected the refusal", err)
		}
		client := restricted.NewClient(clientOptions)
		defer func() { _ = client.Close() }()
		client.SetIdentity("cluster", 2)
		lane := handshakeRequest{purpose: purposeLane, to: 1, method: restricted.Name}
		if _, err := client.dialAddress(t.Context(), member.GetAddress(), lane); !errors.Is(err, errRevoked) {
			t.Errorf("the handshake of a lane returned %v, expected the refusal", err)
		}
	})
}
