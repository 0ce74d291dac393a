package restore

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

// groupList implements the part of Storage that lists and drops groups.
type groupList struct {
	Storage
	groups []base.GroupID
}

func (l *groupList) ListGroups() ([]base.GroupID, error) { return slices.Clone(l.groups), nil }

func (l *groupList) DropGroup(dropped base.GroupID) error {
	l.groups = slices.DeleteFunc(l.groups, func(group base.GroupID) bool { return group == dropped })
	return nil
}

func TestStagedGroupsAreKeptOnlyForTheSameSource(t *testing.T) {
	directory, err := datadir.Lock(t.TempDir())
	if err == nil {
		defer func() { _ = directory.Close() }()
		_, err = directory.LoadIdentity()
	}
	if err != nil {
		t.Fatal(err)
	}
	live, staged := base.NewGroupID(1, 1), base.NewGroupID(2, 1)
	for step, test := range []struct {
		hash     repository.Hash
		expected []base.GroupID
	}{
		{repository.Hash{1}, []base.GroupID{live}},
		{repository.Hash{1}, []base.GroupID{live, staged}},
		{repository.Hash{2}, []base.GroupID{live}},
	} {
		storage := &groupList{groups: []base.GroupID{live, staged}}
		err := recordStagedSource(directory, storage, StageRequest{Generation: 2, ShardCount: 1, ManifestHash: test.hash})
		if err != nil || !slices.Equal(storage.groups, test.expected) {
			t.Errorf("step %d: groups = %v, %v; expected %v", step, storage.groups, err, test.expected)
		}
	}
}
