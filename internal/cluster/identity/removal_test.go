package identity

import (
	"context"
	"crypto/x509"
	"errors"
	"net"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func (s testServer) skipVersions(count uint64) {
	editor := s.GetTopology().Edit()
	editor.SkipVersions(count)
	s.ResetTopology(editor.Topology)
}

func createDataDirectory(t *testing.T) *datadir.Directory {
	directory, err := datadir.Lock(t.TempDir())
	requireNoError(t, err)
	t.Cleanup(func() { _ = directory.Close() })
	_, err = directory.LoadIdentity()
	requireNoError(t, err)
	return directory
}

func TestRemovalFromAnEarlierTopologyIsIgnored(t *testing.T) {
	for name, newError := range map[string]func(*topology.Topology, base.NodeID) error{
		"with version": newRemovalError,
		"release 0.3.0": func(_ *topology.Topology, node base.NodeID) error {
			return errors.Join(newExclusionError(node), system.ErrRemoved)
		},
	} {
		for _, ownSkip := range []uint64{10, 1000} {
			own, other := startTestServer(t, 1, 0, true), startTestServer(t, 2, 0, true)
			own.skipVersions(ownSkip)
			other.skipVersions(100)
			addressMethod.Handle(other.Transport, func(_ context.Context, from base.NodeID, _ announcements) (announcements, error) {
				return nil, newError(other.GetTopology(), from)
			})
			own.addresses.exchangeWith(other.address, nil)
			if isRemoved := own.addresses.refusal.Load() != nil; isRemoved != (ownSkip < 100) {
				t.Errorf("%s: version %d has removed a node at version %d: %t", name, other.GetTopology().Version, own.GetTopology().Version, isRemoved)
			}
		}
	}
}

func TestRefusedHandshakeFromAnEarlierTopologyRemovesNoNode(t *testing.T) {
	own := startTestServer(t, 1, 0, true)
	abandoned := own.GetTopology()
	own.skipVersions(1000)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	other := transport.New(listener, transport.Options{CheckPeer: func(node base.NodeID, _ *x509.Certificate) error { return newRemovalError(abandoned, node) }})
	defer func() { _ = other.Close() }()
	other.SetIdentity("cluster", 2)
	_, callErr := processMethod.CallAddress(t.Context(), own.Transport, listener.Addr().String(), struct{}{})
	if !errors.Is(callErr, system.ErrRemoved) || findRemovalVersion(callErr) != abandoned.Version {
		t.Fatalf("call error = %v, expected a removal in version %d", callErr, abandoned.Version)
	}
	if err := own.CheckRefusal(callErr); err != nil {
		t.Errorf("CheckRefusal = %v, expected nil", err)
	}
}

func TestRemovalWithoutAVersionErasesNothing(t *testing.T) {
	const lastLegacyVersion = base.ClusterVersion(base.FeatureStartClaims)
	for name, test := range map[string]struct {
		clusterVersion base.ClusterVersion
		claims         storedClaims
		expected       error
	}{
		"ordinary node":     {lastLegacyVersion, storedClaims{}, system.ErrRemoved},
		"accepted node":     {lastLegacyVersion, storedClaims{AbandonedSequence: 7}, nil},
		"finalized upgrade": {base.MaxClusterVersion, storedClaims{}, nil},
	} {
		directory, editor := createDataDirectory(t), topology.New("cluster", 1, "")
		editor.ClusterVersion = test.clusterVersion
		guard := newTestGuard(system.NewNode(system.Config{Directory: directory}, datadir.Identity{}, nil))
		guard.SetID(editor.AddNode(topology.Endpoint{}))
		guard.ResetTopology(editor.Topology)
		guard.Host = new(multiraft.Host)
		guard.checker.claims.stored.Store(&test.claims)
		refusal := errors.Join(newExclusionError(guard.GetID()), newHandOverError(editor.Generation), system.ErrRemoved)
		err := guard.CheckRefusal(&transport.RemoteError{Causes: transport.ListErrorCodes(refusal)})
		if !errors.Is(err, test.expected) || IsHandedOver(directory) {
			t.Errorf("%s: CheckRefusal = %v and IsHandedOver = %t, expected %v and false", name, err, IsHandedOver(directory), test.expected)
		}
	}
}
