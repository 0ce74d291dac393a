package multiraft

import (
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/storage"
)

func FuzzBatchItemSurvivesReencoding(f *testing.F) {
	f.Add(appendSignal(nil, signal{kind: itemTermQuery, group: testGroup, term: 3, round: 9}))
	f.Add(appendRaftItem(nil, testGroup, &raftpb.Message{Type: raftpb.MsgApp, Term: 2, Index: 7, Entries: []raftpb.Entry{{Term: 2, Data: []byte("data")}}}))
	f.Add(appendRaftItem(nil, testGroup, &raftpb.Message{Type: raftpb.MsgAppResp, Term: 2, Reject: true, RejectHint: 4}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second raftpb.Message
		decoder := base.NewDecoder(data)
		item := readItem(&decoder, 1, 2, &first)
		if decoder.Err() != nil || item.kind != itemRaft {
			return
		}
		decoder = base.NewDecoder(appendRaftItem(nil, item.group, &first))
		if readItem(&decoder, 1, 2, &second); decoder.Err() != nil || !reflect.DeepEqual(first, second) {
			t.Fatalf("re-encoded message = %+v with error %v, expected %+v", second, decoder.Err(), first)
		}
	})
}

func FuzzRecoveryYieldsContiguousLogs(f *testing.F) {
	frame := base.AppendUvarints([]byte{frameFormatVersion, 1, 0, 0, 0, 0, 0, 0, 0}, uint64(recordReset), 1, 1, 0, 1, 1, 1, 1, 1, 1)
	f.Add(appendEntry(base.AppendUvarints(frame, uint64(recordEntries), 1, 2, 1, 1, 2, 1), &raftpb.Entry{Term: 2, Data: []byte("data")}))
	f.Fuzz(func(t *testing.T, data []byte) {
		recovery := NewRecovery(func(base.GroupID) storage.Applied { return storage.Applied{} })
		if recovery.Replay(data, 0) != nil {
			return
		}
		recovery.Finish()
		for group, stored := range recovery.groups {
			_, err := stored.reconcile(group)
			uncommittedCount := int(stored.log.getLastIndex() - max(stored.hardState.Commit, stored.log.compactedIndex))
			if err == nil && len(stored.log.unapplied) < uncommittedCount {
				t.Fatalf("%s has %d entries in memory, expected %d", group, len(stored.log.unapplied), uncommittedCount)
			}
		}
	})
}
