package multiraft

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestReplicaTableKeepsTheOtherGroupsOfABucket(t *testing.T) {
	var table replicaTable
	expected := map[base.GroupID]*hostedReplica{}
	for _, generation := range []base.Generation{1, 2, 3, 4, 1} {
		hosted := &hostedReplica{group: base.NewGroupID(generation, 7)}
		expected[hosted.group] = hosted
		table.put(hosted)
	}
	table.delete(base.NewGroupID(3, 7))
	expected[base.NewGroupID(3, 7)] = nil
	for group, hosted := range expected {
		if actual := table.get(group); actual != hosted {
			t.Errorf("replica of %s = %p, expected %p", group, actual, hosted)
		}
	}
	if count := len(table.listReplicas()); count != 3 {
		t.Errorf("listed %d replicas, expected 3", count)
	}
}
