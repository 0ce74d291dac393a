package transport

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/network/auth"
)

var (
	testVersions = versionRange{base.MinPeerVersion, base.MaxClusterVersion}
	emptyMethod  = Method[struct{}, struct{}]{Name: "empty"}
)

func handleEmpty(context.Context, base.NodeID, struct{}) (struct{}, error) { return struct{}{}, nil }

func TestNodesConnectOnlyIfTheyShareAClusterVersion(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		old, upgraded, finalized := network.startNode(1), network.startNode(2), network.startNode(3)
		upgraded.versions.Store(&versionRange{base.MinClusterVersion, base.MaxClusterVersion + 1})
		finalized.versions.Store(&versionRange{base.MaxClusterVersion + 1, base.MaxClusterVersion + 1})
		mustWarm(t, old, LaneRaft, 2)
		mustWarm(t, upgraded, LaneRaft, 3)
		for _, err := range []error{old.Warm(t.Context(), LaneRaft, 3), finalized.Warm(t.Context(), LaneRaft, 1)} {
			if !errors.Is(err, ErrIncompatibleVersion) {
				t.Errorf("error = %v, expected ErrIncompatibleVersion", err)
			}
		}
	})
}

func TestFirstReleaseIsToldTheProtocolVersion(t *testing.T) {
	stream, err := net.Dial("tcp", (&testNetwork{TB: t}).startNode(1).GetAddress())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stream.Close() }()
	_, _ = stream.Write([]byte("STLP\x01\x00\x0d\x00\x00\x07cluster\x02\x01\x00"))
	expected := append([]byte("STLP\x02\x00\x02"), testVersions.encode()...)
	if reply, err := io.ReadAll(stream); err != nil || !bytes.Equal(reply, expected) {
		t.Fatalf("reply = %q with error %v, expected %q and a closed connection", reply, err, expected)
	}
}

func TestOpenConnectionDoesNotCrossIntoAnotherCluster(t *testing.T) {
	network := &testNetwork{TB: t}
	member, joiner := network.startNode(1), network.startNode(0)
	emptyMethod.Handle(joiner, handleEmpty)
	if _, err := emptyMethod.CallAddress(t.Context(), member, joiner.GetAddress(), struct{}{}); err != nil {
		t.Fatal(err)
	}
	joiner.SetIdentity("other", 2)
	if _, err := emptyMethod.CallAddress(t.Context(), member, joiner.GetAddress(), struct{}{}); !errors.Is(err, ErrOtherCluster) {
		t.Fatalf("error = %v, expected ErrOtherCluster", err)
	}
}

func TestCallWithAnUnknownFieldIsRefusedByCode(t *testing.T) {
	network := &testNetwork{TB: t}
	caller := network.startNode(1)
	emptyMethod.Handle(network.startNode(2), handleEmpty)
	type request struct{ IsDryRun bool }
	_, err := Method[request, struct{}](emptyMethod).Call(t.Context(), caller, 2, request{true})
	if !errors.Is(err, base.NewError("unknown_version", "the text of another release")) {
		t.Fatalf("error = %v, expected the code of base.ErrUnknownVersion", err)
	}
}

func TestRefusedPeerLosesItsConnections(t *testing.T) {
	runWithAndWithoutTLS(t, func(t *testing.T, network *testNetwork) {
		var isRefused atomic.Bool
		errRevoked := base.NewError("revoked", "the certificate is revoked")
		network.options.CheckPeer = func(node base.NodeID, certificate *x509.Certificate) error {
			if node == 2 && isRefused.Load() && (certificate != nil) == (network.options.Certificates != nil) {
				return fmt.Errorf("node 2: %w", errRevoked)
			}
			return nil
		}
		member, removed := network.startNode(1), network.startNode(2)
		mustWarm(t, removed, LaneRaft, 1)
		isRefused.Store(true)
		member.RecheckPeers()
		testkit.WaitUntil(t, "the connection closes", func() bool { return getCurrentConnection(removed, LaneRaft, 1) == nil })
		for _, err := range []error{removed.Warm(t.Context(), LaneBarrier, 1), member.Warm(t.Context(), LaneBarrier, 2)} {
			if !errors.Is(err, errRevoked) || !errors.Is(err, ErrUnreachable) {
				t.Errorf("error = %v, expected the reason of the refusal", err)
			}
		}
	})
}

func TestRemovedAuthorityClosesOpenConnections(t *testing.T) {
	directory := t.TempDir()
	loadCertificates := func() *auth.Certificates {
		files, issueErr := auth.IssueCertificate(directory, []string{"localhost"}, time.Hour)
		certificates, err := auth.LoadCertificates(files.CAFile, files.CertificateFile, files.KeyFile)
		if err != nil {
			t.Fatal(issueErr, err)
		}
		return certificates
	}
	network := &testNetwork{TB: t, options: Options{Certificates: loadCertificates()}}
	outdated := network.startNode(1)
	network.options.Certificates = loadCertificates()
	network.startNode(2)
	mustWarm(t, outdated, LaneRaft, 2)
	if err := os.RemoveAll(directory); err != nil {
		t.Fatal(err)
	}
	loadCertificates()
	if err := network.options.Certificates.Reload(); err != nil {
		t.Fatal(err)
	}
	testkit.WaitUntil(t, "the connection closes", func() bool { return getCurrentConnection(outdated, LaneRaft, 2) == nil })
}

func TestSilenceIsSuspectedOnlyAfterAnUnansweredPing(t *testing.T) {
	var detector laneHistory
	for _, step := range []struct {
		milliseconds          int64
		frameCount            uint64
		mustPing, isSuspected bool
	}{
		{0, 0, false, false}, {39, 0, false, false}, {40, 0, true, false}, {159, 0, true, false}, {160, 0, false, true},
		{170, 1, false, false}, {900, 1, true, false}, {1020, 1, true, true}, {5000, 1, false, false},
	} {
		if mustPing, isSuspected := detector.poll(time.UnixMilli(step.milliseconds), step.frameCount); mustPing != step.mustPing || isSuspected != step.isSuspected {
			t.Fatalf("mustPing = %t and isSuspected = %t, expected %+v", mustPing, isSuspected, step)
		}
	}
}

func TestBlockedPeerIsSuspectedUntilItAnswers(t *testing.T) {
	network := &testNetwork{TB: t}
	sender, resume := network.startNode(1), make(chan struct{})
	network.startNode(2).Receive(LaneTransaction, func(base.NodeID, []byte) { <-resume })
	sender.Send(LaneTransaction, 2, nil)
	testkit.WaitUntil(t, "the peer is suspected", func() bool { return sender.IsSuspected(LaneTransaction, 2) })
	testkit.WaitUntil(t, "the peer is listed", func() bool {
		return sender.IsSuspected(LaneTransaction, 2) && slices.Contains(sender.FailureDetector.TakeSuspects(), 2)
	})
	close(resume)
	testkit.WaitUntil(t, "the suspicion ends", func() bool { return !sender.IsSuspected(LaneTransaction, 2) })
}

func TestSilentConnectionsAreBoundedAndKeepNoPeerOut(t *testing.T) {
	network := &testNetwork{TB: t, options: Options{maxHandshakeCount: 4}}
	server := network.startNode(1)
	for range 20 {
		stream, err := net.Dial("tcp", server.GetAddress())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = stream.Close() })
	}
	mustWarm(t, network.startNode(2), LaneRaft, 1)
	server.mu.Lock()
	defer server.mu.Unlock()
	if count := len(server.handshaking); count > 4 {
		t.Fatalf("connections in their handshake = %d, expected at most 4", count)
	}
}
