package identity

import (
	"cmp"
	"context"
	"errors"
	"net"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

// fakeSeed describes the server at a --join address. forkSeconds is 0 for a cluster that has never forked.
type fakeSeed struct {
	clusterID                                         string
	forkSeconds                                       int64
	hasEqualSeeds, isRelocating, isRelease02, isEmpty bool
	// absentAddress, if set, is the peer address of another member.
	absentAddress string
	// seedsErr is the error of seedsMethod.
	seedsErr error
}

func (s fakeSeed) startTransport(t *testing.T) *transport.Transport {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	peers := transport.New(listener, transport.Options{})
	t.Cleanup(func() { _ = peers.Close() })
	var relocation Relocation
	if s.forkSeconds != 0 {
		relocation.CopyTime = time.Unix(s.forkSeconds, 0)
	}
	editor := topology.New(cmp.Or(s.clusterID, "cluster"), 1, "")
	nodes := []base.NodeID{editor.AddNode(topology.Endpoint{PeerAddress: peers.GetAddress(), Token: "seed"})}
	editor.AddNode(topology.Endpoint{PeerAddress: s.absentAddress, Token: "absent"})
	editor.SetShard(topology.SystemShard, topology.NewShard(nodes))
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{nodes}})
	if err := relocation.buildUpdate().EditTopology(editor); err != nil {
		t.Fatal(err)
	}
	server := &Guard{Node: &system.Node{Transport: peers}}
	server.ChooseRelay = func(base.NodeID) base.NodeID {
		t.Error("the seed calls its coordinator, so the check would add the server to the cluster")
		return 0
	}
	if !s.isEmpty {
		server.ResetTopology(editor.Topology)
	}
	if s.isRelocating {
		server.relocation.Store(&pendingRelocation{})
	}
	membership.NewJoiner(server.Node, server, nil).Listen()
	if !s.isRelease02 {
		seedsMethod.Handle(peers, func(context.Context, base.NodeID, []string) (seedComparison, error) {
			return seedComparison{s.hasEqualSeeds, s.isRelocating, relocation.GetForkTime()}, s.seedsErr
		})
	}
	return peers
}

func TestForkedSeedIsRefusedWhileAnotherSeedIsOutsideItsFork(t *testing.T) {
	forked := fakeSeed{forkSeconds: 1}
	for _, test := range []struct {
		name          string
		member, other fakeSeed
		expected      error
	}{
		{"original with the same list", forked, fakeSeed{hasEqualSeeds: true}, membership.ErrOtherInstance},
		{"original with another list", forked, fakeSeed{}, membership.ErrOtherInstance},
		{"original that has moved", forked, fakeSeed{forkSeconds: 2}, membership.ErrOtherInstance},
		{"original that is relocating", forked, fakeSeed{isRelocating: true}, membership.ErrOtherInstance},
		{"original of release 0.2", forked, fakeSeed{isRelease02: true}, membership.ErrOtherInstance},
		{"original that answers only members", forked, fakeSeed{seedsErr: system.ErrCallerNotMember}, membership.ErrOtherInstance},
		{"copy that has returned to release 0.2", fakeSeed{forkSeconds: 1, isRelease02: true}, fakeSeed{}, membership.ErrOtherInstance},
		{"copy that is about to fork", fakeSeed{isRelocating: true}, fakeSeed{}, errRelocating},
		{"member that has never forked", fakeSeed{}, forked, nil},
		{"member of release 0.2", fakeSeed{isRelease02: true}, forked, nil},
		{"member with the same list", fakeSeed{forkSeconds: 1, hasEqualSeeds: true}, fakeSeed{}, nil},
		{"same fork", forked, forked, nil},
		{"same fork and release 0.2", forked, fakeSeed{forkSeconds: 1, isRelease02: true}, nil},
		{"same fork and relocating", forked, fakeSeed{forkSeconds: 1, isRelocating: true}, nil},
		{"another cluster", forked, fakeSeed{clusterID: "another"}, nil},
		{"empty server", forked, fakeSeed{isEmpty: true, seedsErr: system.ErrCallerNotMember}, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			seeds := []string{test.member.startTransport(t).GetAddress(), test.other.startTransport(t).GetAddress()}
			j := Guard{Node: &system.Node{Config: system.Config{ClusterID: "cluster", JoinAddresses: seeds}, Transport: fakeSeed{isEmpty: true}.startTransport(t)}}
			err := j.CheckSeedInstance(t.Context(), seeds[0])
			if !errors.Is(err, test.expected) {
				t.Errorf("CheckSeedInstance() = %v, expected %v", err, test.expected)
			}
		})
	}
}

func TestForkedSeedIsRefusedWhileASeedThatItDoesNotListIsSilent(t *testing.T) {
	const silentAddress, ownAddress = "127.0.0.1:1", "127.0.0.1:2"
	for _, test := range []struct {
		name     string
		member   fakeSeed
		other    string
		expected error
	}{
		{"unlisted seed", fakeSeed{forkSeconds: 1}, silentAddress, membership.ErrOtherInstance},
		{"listed seed", fakeSeed{forkSeconds: 1, absentAddress: silentAddress}, silentAddress, nil},
		{"wiped member", fakeSeed{forkSeconds: 1, absentAddress: ownAddress}, silentAddress, nil},
		{"same list", fakeSeed{forkSeconds: 1, hasEqualSeeds: true}, silentAddress, nil},
		{"member that has never forked", fakeSeed{}, silentAddress, nil},
		{"member of release 0.2", fakeSeed{isRelease02: true}, silentAddress, nil},
		{"own address", fakeSeed{forkSeconds: 1}, ownAddress, nil},
		{"another cluster without --cluster", fakeSeed{forkSeconds: 1}, fakeSeed{clusterID: "another"}.startTransport(t).GetAddress(), nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := system.Config{Endpoint: topology.Endpoint{PeerAddress: ownAddress}, JoinAddresses: []string{test.member.startTransport(t).GetAddress(), test.other}}
			j := Guard{Node: &system.Node{Config: config, Transport: fakeSeed{isEmpty: true}.startTransport(t)}}
			if err := j.CheckSeedInstance(t.Context(), config.JoinAddresses[0]); !errors.Is(err, test.expected) {
				t.Errorf("CheckSeedInstance() = %v, expected %v", err, test.expected)
			}
		})
	}
}

// The server equals one that is added to a cluster that has moved.
func TestKnownIssueEmptyServerJoinsACopyThatHasAllItsSeeds(t *testing.T) {
	seed := fakeSeed{forkSeconds: 1}.startTransport(t).GetAddress()
	j := Guard{Node: &system.Node{Config: system.Config{ClusterID: "cluster", JoinAddresses: []string{seed}}, Transport: fakeSeed{isEmpty: true}.startTransport(t)}}
	var violation error
	if j.CheckSeedInstance(t.Context(), seed) == nil {
		violation = errors.New("the empty server accepts the copy")
	}
	testkit.ExpectFailure(t, violation)
}

// The copy may answer the next call, which would admit the server.
func TestSeedThatDoesNotStateItsForkIsRefused(t *testing.T) {
	member := fakeSeed{isRelease02: true}.startTransport(t)
	seedsMethod.Handle(member, func(context.Context, base.NodeID, []string) (seedComparison, error) {
		<-t.Context().Done()
		return seedComparison{}, nil
	})
	j := Guard{Node: &system.Node{Transport: fakeSeed{isEmpty: true}.startTransport(t)}}
	if err := j.CheckSeedInstance(t.Context(), member.GetAddress()); err == nil {
		t.Error("CheckSeedInstance() = nil, expected a timeout")
	}
}
