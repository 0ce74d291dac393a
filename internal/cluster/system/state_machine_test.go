package system

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/placement/placementtest"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
)

// applyCommand reopens the state machine, so that every command also depends on the stored state alone.
func applyCommand(t *testing.T, store testkit.MapStore, command systemCommand) (reply systemReply, published *topology.Topology) {
	t.Helper()
	machine, err := openSystemStateMachine(store, func(committed *topology.Topology) { published = committed })
	if err != nil {
		t.Fatal(err)
	}
	command.FormatVersion = int(base.MinClusterVersion)
	data, _ := json.Marshal(command)
	data, err = machine.Apply(store, multiraft.Command{Data: data})
	if err != nil {
		t.Fatal(err)
	}
	machine.Publish()
	if err := json.Unmarshal(data, &reply); err != nil {
		t.Fatal(err)
	}
	return reply, published
}

func TestEarlierTermIsFencedOff(t *testing.T) {
	store := testkit.MapStore{}
	first, _ := applyCommand(t, store, systemCommand{})
	second, _ := applyCommand(t, store, systemCommand{})
	reply, _ := applyCommand(t, store, systemCommand{Term: first.Term, Puts: []Put{{Key: "key"}}})
	if _, isFound, _ := getDocument(store, "key"); isFound || reply.Term != 0 || second.Term <= first.Term {
		t.Errorf("term %d wrote a document (%v, reply %+v) after term %d began", first.Term, isFound, reply, second.Term)
	}
}

func TestFailedConditionChangesNeitherDocumentsNorTopology(t *testing.T) {
	store, first := testkit.MapStore{}, placementtest.NewTopology(3)
	applyCommand(t, store, systemCommand{Delta: first.EncodeDelta(0)})
	create := systemCommand{Term: 1, Conditions: []Condition{{Key: "key"}}, Puts: []Put{{"key", []byte("first")}}}
	applyCommand(t, store, create)
	original, _, _ := getDocument(store, "key")
	applyCommand(t, store, systemCommand{Term: 1, Deletes: []string{"key"}})
	applyCommand(t, store, create)

	update := systemCommand{Term: 1, Conditions: []Condition{{"key", original.Version}}, Puts: []Put{{"key", []byte("second")}}, Delta: first.Edit().EncodeDelta(1)}
	reply, published := applyCommand(t, store, update)
	document, _, _ := getDocument(store, "key")
	if reply.ConflictKey == nil || string(document.Value) != "first" || published.Version != 1 {
		t.Fatalf("reply %+v, value %q and topology version %d; expected a conflict with the recreated document", reply, document.Value, published.Version)
	}
	update.Conditions[0].Version = document.Version
	reply, published = applyCommand(t, store, update)
	document, _, _ = getDocument(store, "key")
	if reply.ConflictKey != nil || string(document.Value) != "second" || published.Version != 2 {
		t.Errorf("reply %+v, value %q and topology version %d; expected both changes", reply, document.Value, published.Version)
	}
}

func TestDeltaThatDoesNotFollowIsRejected(t *testing.T) {
	store, first := testkit.MapStore{}, placementtest.NewTopology(3)
	applyCommand(t, store, systemCommand{Delta: first.EncodeDelta(0)})
	for _, delta := range [][]byte{first.EncodeDelta(0), first.Edit().Edit().EncodeDelta(2)} {
		if reply, published := applyCommand(t, store, systemCommand{Term: 1, Delta: delta}); reply.Term != 0 || published.Version != 1 {
			t.Errorf("reply %+v and version %d, expected a rejection", reply, published.Version)
		}
	}
}

func TestJoinReplyIsSmallAndFollowsTheTopology(t *testing.T) {
	var cache CompressionCache
	first := placementtest.NewTopology(1000).Edit()
	first.SetLayout(placement.PlanLayout(first.Nodes, 1, base.SlotCount, 3))
	for _, expected := range []*topology.Topology{first.Topology, first.Edit().Topology} {
		data := cache.CompressTopology(expected)
		t.Logf("%d bytes compress to %d", len(EncodeTopology(expected)), len(data))
		actual, err := DecompressTopology(data)
		if err != nil || !bytes.Equal(EncodeTopology(actual), EncodeTopology(expected)) || len(data) > 100_000 {
			t.Errorf("reply has %d bytes and error %v, expected version %d in at most 100 kB", len(data), err, expected.Version)
		}
	}
}

func FuzzSystemCommand(f *testing.F) {
	seed, _ := json.Marshal(systemCommand{FormatVersion: 1, Puts: []Put{{"key", nil}}, Delta: placementtest.NewTopology(3).EncodeDelta(0)})
	f.Add(seed)
	f.Add(EncodeTopology(placementtest.NewTopology(3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = DecodeTopology(data)
		_, _ = DecompressTopology(data)
		store := testkit.MapStore{}
		if _, err := (&systemStateMachine{}).Apply(store, multiraft.Command{Data: data}); err != nil && len(store) > 0 {
			t.Errorf("a failed command wrote %d records: %v", len(store), err)
		}
	})
}

func TestCommandOfALaterReleaseStopsTheReplica(t *testing.T) {
	first := placementtest.NewTopology(3)
	laterFormat, laterCluster := first.Edit().EncodeDelta(1), first.Edit()
	laterFormat[0]++
	laterCluster.ClusterVersion = base.MaxClusterVersion + 1
	encodeCommand := func(command systemCommand) string {
		data, _ := json.Marshal(command)
		return string(data)
	}
	for name, data := range map[string]string{
		"command version":  encodeCommand(systemCommand{FormatVersion: int(base.MaxClusterVersion) + 1, Term: 1}),
		"command field":    `{"FormatVersion":2,"Term":1,"Renames":["key"]}`,
		"topology version": encodeCommand(systemCommand{FormatVersion: 2, Term: 1, Delta: laterFormat}),
		"cluster version":  encodeCommand(systemCommand{FormatVersion: 2, Term: 1, Delta: laterCluster.EncodeDelta(1)}),
	} {
		store := testkit.MapStore{}
		applyCommand(t, store, systemCommand{Delta: first.EncodeDelta(0)})
		_, err := (&systemStateMachine{topology: first}).Apply(store, multiraft.Command{Data: []byte(data)})
		if !errors.Is(err, base.ErrUnknownVersion) || errors.Is(err, base.ErrCorrupt) {
			t.Errorf("unknown %s: error = %v, expected ErrUnknownVersion", name, err)
		}
	}
}
