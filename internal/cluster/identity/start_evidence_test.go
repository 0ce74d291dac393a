package identity

import (
	"cmp"
	"encoding/json"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// startCase describes a start on the state of node 1, whose topology has the ports 1 to 3. An address is a
// port of 127.0.0.1 unless it has a host, and lists of them are separated by spaces.
type startCase struct {
	name string
	// address defaults to the former one. lastJoin is "unknown" for a data directory of release 0.2.
	address, join, lastJoin                       string
	hasCopiedFiles, isSameDirectory, hasHostNames bool
	expected                                      bool
	// The other fields describe an invitation after a quarantine. inviter defaults to node 2, and inviterJoin to lastJoin.
	inviter, inviterJoin                 string
	hasClusterFlag, isTopologyUnreadable bool
}

func expandAddresses(list string) (addresses []string) {
	for address := range strings.FieldsSeq(list) {
		if !strings.Contains(address, ":") {
			address = "127.0.0.1:" + address
		}
		addresses = append(addresses, address)
	}
	return addresses
}

func (c startCase) openAddressBook(t *testing.T) *Guard {
	directory, err := datadir.Lock(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = directory.Close() })
	identity, err := directory.LoadIdentity()
	identity.ClusterID = "cluster"
	cached, host := topology.New(identity.ClusterID, 1, ""), "127.0.0.1:"
	if c.hasHostNames {
		host = "localhost:"
	}
	id := cached.AddNode(topology.Endpoint{PeerAddress: host + "1", Token: identity.Token})
	cached.AddNode(topology.Endpoint{PeerAddress: host + "2", Token: "second"})
	cached.AddNode(topology.Endpoint{PeerAddress: host + "3", Token: "third"})
	cached.SetShard(topology.SystemShard, topology.NewShard([]base.NodeID{id}))
	cached.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{id}}})
	previous := lastRun{InstanceID: "another", JoinAddresses: expandAddresses(c.lastJoin)}
	if c.isSameDirectory {
		if previous.InstanceID = directory.ReadInstanceID(); previous.InstanceID == "" {
			t.Skip("this system cannot tell a volume from its clone")
		}
	}
	if data, _ := json.Marshal(previous); c.lastJoin != "unknown" {
		err = errors.Join(err, directory.WriteFile(lastRunName, data))
	}
	if !c.isTopologyUnreadable {
		err = errors.Join(err, directory.SaveTopology(system.EncodeTopology(cached.Topology)))
	}
	book := &Guard{Node: &system.Node{Config: system.Config{
		Directory: directory, Endpoint: topology.Endpoint{PeerAddress: expandAddresses(c.address + " " + host + "1")[0]}, JoinAddresses: expandAddresses(c.join),
	}}}
	book.SetID(id)
	book.ResetTopology(cached.Topology)
	if err := errors.Join(err, directory.SaveIdentity(identity), book.loadRelocation(c.hasCopiedFiles)); err != nil {
		t.Fatal(err)
	}
	return book
}

// Cases in one name leave the same evidence, so the one that can join another cluster decides.
func TestServerThatMayBelongToACopyIsRelocating(t *testing.T) {
	for _, test := range []startCase{
		{name: "ordinary restart", join: "2", lastJoin: "2"},
		{name: "restart with an obsolete seed", join: "9", lastJoin: "9"},
		{name: "upgrade with an obsolete seed", join: "9", lastJoin: "unknown"},
		{name: "another member as the seed", join: "3", lastJoin: "2", isSameDirectory: true},
		{name: "clone with two former addresses, or another seed after a reboot", join: "1 3", lastJoin: "2", expected: true},
		{name: "--join removed", lastJoin: "2", isSameDirectory: true},
		{name: "first node gets itself as --join", join: "1"},
		{name: "only seed of a clone without --join, or --join removed at a reboot", lastJoin: "2", expected: true},
		{name: "moved node, or a clone", address: "7", join: "2", lastJoin: "2", expected: true},
		{name: "copy at a new address", address: "7", join: "7 8", lastJoin: "2", hasCopiedFiles: true, expected: true},
		{name: "copy at a former address", join: "1 8", lastJoin: "2", hasCopiedFiles: true, expected: true},
		{name: "copy of release 0.2 at a former address", join: "1 8", lastJoin: "unknown", hasCopiedFiles: true, expected: true},
		{name: "copy of release 0.2 with two former addresses", join: "1 2 8", lastJoin: "unknown", hasCopiedFiles: true, expected: true},
		{name: "clone at a former address, or moved seeds after a reboot", join: "8", lastJoin: "2", expected: true},
		{name: "moved seeds", join: "8", lastJoin: "2", isSameDirectory: true},
		{name: "chown and moved seeds", join: "8", lastJoin: "2", hasCopiedFiles: true, isSameDirectory: true},
		{name: "only seed of a copy", join: "1", lastJoin: "1 2", hasCopiedFiles: true, expected: true},
		{name: "only seed of a clone, or a list that shrank at a reboot", join: "1", lastJoin: "1 2", expected: true},
		{name: "only seed of a copy, without --join", lastJoin: "2", hasCopiedFiles: true, expected: true},
		{name: "restored files of the only seed", join: "1", lastJoin: "1", hasCopiedFiles: true},
		{name: "restored files of the only seed, by name", join: "localhost:1", lastJoin: "localhost:1", hasCopiedFiles: true},
		{name: "restored files with an obsolete seed", join: "9", lastJoin: "9", hasCopiedFiles: true},
		{name: "copy in which the seed's name has another address", join: "localhost:9", lastJoin: "localhost:9", hasCopiedFiles: true, expected: true},
		{name: "restored files with a host name in --join", join: "localhost:2", lastJoin: "unknown", hasCopiedFiles: true},
		{name: "restored files with advertised host names", join: "2", lastJoin: "unknown", hasCopiedFiles: true, hasHostNames: true},
		{name: "restored only seed with advertised host names", join: "1", lastJoin: "unknown", hasCopiedFiles: true, hasHostNames: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if actual := test.openAddressBook(t).isRelocating(); actual != test.expected {
				t.Errorf("isRelocating() = %t, expected %t", actual, test.expected)
			}
		})
	}
}

// The clone equals a node that is upgraded while its only seed is obsolete.
func TestKnownIssueVolumeCloneOfRelease02AtAFormerAddressIsNotRelocating(t *testing.T) {
	var violation error
	if !(startCase{join: "1 8", lastJoin: "unknown"}).openAddressBook(t).isRelocating() {
		violation = errors.New("the clone calls the addresses of its original")
	}
	testkit.ExpectFailure(t, violation)
}

func TestQuarantinedServerFollowsOnlyInvitationsOfItsOwnInstance(t *testing.T) {
	for _, test := range []startCase{
		{name: "same seeds", join: "1 2", lastJoin: "1 2", expected: true},
		{name: "only seed", join: "1", lastJoin: "1", expected: true},
		{name: "one of the inviter's seeds", join: "1 3", lastJoin: "unknown", inviterJoin: "3", expected: true},
		{name: "obsolete seed", join: "9", lastJoin: "9", inviterJoin: "3", expected: true},
		{name: "old files with an obsolete seed", join: "9", lastJoin: "9", inviterJoin: "3", hasCopiedFiles: true, expected: true},
		{name: "server of a copy", join: "1 8", lastJoin: "2", hasCopiedFiles: true},
		{name: "server of a copy with --cluster", join: "1 8", lastJoin: "2", hasCopiedFiles: true, hasClusterFlag: true},
		{name: "only seed of a copy", join: "1", lastJoin: "1 2", hasCopiedFiles: true},
		{name: "only seed of a clone, without --join", lastJoin: "2", hasClusterFlag: true},
		{name: "only seed of a clone of release 0.2", join: "1", lastJoin: "unknown", inviterJoin: "1 2"},
		{name: "member of a copy that has forgotten the original", join: "1", lastJoin: "1", inviter: "5", inviterJoin: "1 5", hasClusterFlag: true},
		{name: "unreadable topology and the same seeds", join: "1", lastJoin: "1", isTopologyUnreadable: true, expected: true},
		{name: "unreadable topology and other seeds", join: "1", lastJoin: "1", inviterJoin: "2", isTopologyUnreadable: true},
		{name: "unreadable topology and --cluster", join: "9", lastJoin: "9", inviterJoin: "2", isTopologyUnreadable: true, hasClusterFlag: true, expected: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			config := test.openAddressBook(t).Config
			if test.hasClusterFlag {
				config.ClusterID = "cluster"
			}
			_, quarantineErr := config.Directory.Quarantine()
			states, err := config.Directory.ListQuarantine()
			if err := errors.Join(quarantineErr, err); err != nil {
				t.Fatal(err)
			}
			inviter, inviterSeeds := expandAddresses(cmp.Or(test.inviter, "2"))[0], expandAddresses(cmp.Or(test.inviterJoin, test.lastJoin))
			if isFollowed := readFormerMembership(config, states).allowsInvitation(config, inviter, inviterSeeds); isFollowed != test.expected {
				t.Errorf("isFollowed = %t, expected %t", isFollowed, test.expected)
			}
		})
	}
}

// The first address of join is the one that is tested.
func TestOnlySeedsThatCannotBeRetiredMembersAreNew(t *testing.T) {
	for _, test := range []startCase{
		{name: "added address", join: "9 2", lastJoin: "2", expected: true},
		{name: "added name", join: "localhost:9 2", lastJoin: "2", expected: true},
		{name: "added member", join: "3 2", lastJoin: "2"},
		{name: "retired address", join: "9", lastJoin: "9"},
		{name: "retired name", join: "localhost:9 localhost:2", lastJoin: "localhost:2 localhost:9"},
		{name: "names of moved seeds", join: "localhost:9 localhost:8", lastJoin: "localhost:8 localhost:9", expected: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if actual := test.openAddressBook(t).isNewSeed(expandAddresses(test.join)[0]); actual != test.expected {
				t.Errorf("isNewSeed() = %t, expected %t", actual, test.expected)
			}
		})
	}
}

// The callee has port 1, and the caller port 2 and the list inviterJoin. Each of lastJoin and join is that of the callee.
func TestSeedsOfACalleeAreComparedWithoutItsOwnAddress(t *testing.T) {
	for _, test := range []struct {
		startCase
		hasOtherSeeds bool
	}{
		{startCase{name: "equal", join: "1 3", inviterJoin: "1 3", expected: true}, false},
		{startCase{name: "each lists the others", join: "2 3", inviterJoin: "1 3", expected: true}, false},
		{startCase{name: "caller is no seed", join: "3", inviterJoin: "1 3", expected: true}, false},
		{startCase{name: "caller adds itself", join: "1 3", inviterJoin: "1 2 3", expected: true}, false},
		{startCase{name: "only seed of a copy", join: "1", inviterJoin: "1 2"}, false},
		{startCase{name: "ring", join: "3", inviterJoin: "1"}, false},
		{startCase{name: "ring with an obsolete seed", join: "3 9", lastJoin: "9", inviterJoin: "1"}, false},
		{startCase{name: "copy", join: "1 8", inviterJoin: "1 2 3"}, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			answer, err := test.openAddressBook(t).handleInstance(t.Context(), 2, instanceRequest{Address: "127.0.0.1:2", Seeds: expandAddresses(test.inviterJoin)})
			if err != nil || answer.HasEqualSeeds != test.expected || answer.HasOtherSeeds != test.hasOtherSeeds {
				t.Errorf("answer = %+v with error %v, expected HasEqualSeeds = %t and HasOtherSeeds = %t", answer, err, test.expected, test.hasOtherSeeds)
			}
		})
	}
}

// The callee equals a clone at the address of a stopped node, whose list has only former addresses.
func TestKnownIssueUnchangedNodeIgnoresARebootedSeedWithAnotherList(t *testing.T) {
	err := checkCallee(t, startCase{join: "2", lastJoin: "2"}, startCase{join: "3", lastJoin: "2"}, true)
	if err != nil && !errors.Is(err, membership.ErrOtherInstance) {
		t.Fatal(err)
	}
	testkit.ExpectFailure(t, err)
}

// checkCallee returns the error of the caller's checkInstance. isChecking is the caller's.
func checkCallee(t *testing.T, callerCase, calleeCase startCase, isChecking bool) error {
	startTransport := func(id base.NodeID) *transport.Transport {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		peers := transport.New(listener, transport.Options{})
		t.Cleanup(func() { _ = peers.Close() })
		peers.SetIdentity("cluster", id)
		return peers
	}
	caller, callee := callerCase.openAddressBook(t), calleeCase.openAddressBook(t)
	caller.Transport, callee.Transport = startTransport(2), startTransport(1)
	instanceMethod.Handle(callee.Transport, callee.handleInstance)
	caller.IsChecking.Store(isChecking)
	_, err := caller.checkInstance(t.Context(), callee.Transport.GetAddress())
	return err
}
