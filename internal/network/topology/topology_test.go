package topology

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func newTestTopology(shardCount int) *Topology {
	editor := New("test", 3, "/repository")
	for index := range 4 {
		editor.AddNode(Endpoint{Token: fmt.Sprint("token", index), PeerAddress: fmt.Sprint("host:", index), Zone: "a"})
	}
	editor.SetShard(SystemShard, NewShard([]base.NodeID{1, 2, 3}))
	editor.SetLayout(newTestLayout(1, shardCount))
	return editor.Topology
}

func newTestLayout(generation base.Generation, shardCount int) Layout {
	layout := Layout{Generation: generation}
	for range shardCount {
		layout.Shards = append(layout.Shards, []base.NodeID{1, 2, 3})
	}
	return layout
}

func editRandomly(current *Topology, random *rand.Rand) *Topology {
	editor := current.Edit()
	shard := base.ShardID(random.IntN(editor.GetShardCount() + 1))
	switch node := base.NodeID(random.IntN(int(editor.LastNodeID)) + 1); random.IntN(7) {
	case 0:
		editor.AddNode(Endpoint{Token: fmt.Sprint(random.Uint64())})
	case 1:
		editor.UpdateNode(node, func(node *Node) { node.IsDown, node.IsBlamed, node.Mode = !node.IsDown, node.IsDown, ModeRemoving })
	case 2:
		if node > 3 {
			editor.RemoveNode(node)
		}
	case 3:
		editor.MoveReplica(shard, editor.GetShard(shard).Replicas[0].Node(), editor.AddNode(Endpoint{}))
	case 4:
		editor.FinishMove(shard)
	case 5:
		editor.SetDocument(fmt.Sprint(random.IntN(3)), [][]byte{nil, {}, {1}}[random.IntN(3)])
	case 6:
		editor.SetLayout(newTestLayout(editor.Generation+1, random.IntN(5)+1))
	}
	return editor.Topology
}

func TestDeltaBetweenAnyTwoVersionsReproducesTheLater(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	versions := []*Topology{newTestTopology(4)}
	encodings := [][]byte{versions[0].EncodeDelta(0)}
	for range 120 {
		next := editRandomly(versions[len(versions)-1], random)
		versions, encodings = append(versions, next), append(encodings, next.EncodeDelta(0))
	}
	for index, older := range versions {
		for _, newer := range versions[index+1:] {
			actual, err := older.ApplyDelta(newer.EncodeDelta(older.Version))
			if err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(actual.EncodeDelta(0), newer.EncodeDelta(0)) || !reflect.DeepEqual(actual.Nodes, newer.Nodes) {
				t.Fatalf("the delta from version %d does not reproduce version %d", older.Version, newer.Version)
			}
		}
		if !bytes.Equal(older.EncodeDelta(0), encodings[index]) {
			t.Fatalf("version %d was modified after it was built", older.Version)
		}
	}
}

func TestDeltaSizeFollowsTheChange(t *testing.T) {
	current := newTestTopology(base.SlotCount)
	editor := current.Edit()
	editor.MoveReplica(77, 1, 4)
	if size := len(editor.EncodeDelta(current.Version)); size > 100 {
		t.Errorf("delta of one move has %d bytes, expected at most 100", size)
	}
}

func TestApplyDeltaRejectsGapsAndOtherClusters(t *testing.T) {
	first := newTestTopology(2)
	third := first.Edit().Edit().Topology
	if _, err := first.ApplyDelta(third.EncodeDelta(2)); !errors.Is(err, ErrDeltaGap) {
		t.Errorf("error = %v, expected ErrDeltaGap", err)
	}
	if actual, err := third.ApplyDelta(first.EncodeDelta(0)); actual != third || err != nil {
		t.Errorf("an older delta gave version %d and error %v, expected no change", actual.Version, err)
	}
	third.ClusterID = "other"
	if _, err := first.ApplyDelta(third.EncodeDelta(0)); err == nil {
		t.Error("a delta of another cluster was applied")
	}
}

func TestHighestTermDecidesTheLeader(t *testing.T) {
	initial := newTestTopology(2)
	first := initial.MergeLeaders([]LeaderReport{{initial.GetGroupID(1), 5, 2}, {initial.GetGroupID(1), 4, 3}, {base.SystemGroup, 2, 3}})
	if initial.GetLeader(1) != 1 || first.GetLeader(1) != 2 {
		t.Fatalf("leaders before and after = %d and %d, expected 1 and 2", initial.GetLeader(1), first.GetLeader(1))
	}
	if first.MergeLeaders([]LeaderReport{{base.NewGroupID(2, 1), 9, 3}, {base.NewGroupID(1, 3), 9, 3}}) != first {
		t.Error("reports of unknown groups changed the topology")
	}
	expected := []LeaderReport{{initial.GetGroupID(2), 3, 3}}
	actual, err := DecodeLeaders(first.MergeLeaders(expected).EncodeLeaders(first.GetLeaderStamp()))
	if err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("reports since the stamp = %v (error %v), expected %v", actual, err, expected)
	}
	restored := first.Edit()
	restored.SetLayout(newTestLayout(2, 2))
	if restored.GetLeader(1) != 1 || restored.GetLeader(SystemShard) != 3 {
		t.Errorf("leaders after a restore = %d and %d, expected 1 for the new shard and 3 for the system group", restored.GetLeader(1), restored.GetLeader(SystemShard))
	}
}

func TestMergeLeavesEarlierTopologiesUnchanged(t *testing.T) {
	versions := []*Topology{newTestTopology(base.SlotCount)}
	shards := []base.ShardID{1, 127, 128, 129, base.SlotCount}
	for _, shard := range shards {
		current := versions[len(versions)-1]
		versions = append(versions, current.MergeLeaders([]LeaderReport{{current.GetGroupID(shard), 2, 3}}))
	}
	for expectedCount, version := range versions {
		reports, err := DecodeLeaders(version.EncodeLeaders(0))
		if err != nil || len(reports) != expectedCount {
			t.Fatalf("reports = %v (error %v), expected %d", reports, err, expectedCount)
		}
		for index, report := range reports {
			if report.Group.Shard() != shards[index] || version.GetLeader(shards[index]) != 3 {
				t.Errorf("report %d = %+v, expected node 3 for shard %d", index, report, shards[index])
			}
		}
	}
}

func FuzzApplyDelta(f *testing.F) {
	current := newTestTopology(3)
	f.Add(current.EncodeDelta(0))
	for seed := range uint64(10) {
		f.Add(editRandomly(current, rand.New(rand.NewPCG(seed, 0))).EncodeDelta(current.Version))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		reports, _ := DecodeLeaders(data)
		for _, start := range []*Topology{nil, current.MergeLeaders(reports)} {
			if next, err := start.ApplyDelta(data); err == nil {
				for id := range next.Groups {
					next.GetNode(next.GetLeader(id))
				}
				if len(next.EncodeDelta(0)) == 0 {
					t.Error("the encoding is empty")
				}
			}
		}
	})
}
