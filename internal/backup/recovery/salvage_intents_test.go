package recovery

import (
	"fmt"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// Shard 1 is the lost home, shard 2 has the intent of the credit, and shard 3 has the debit.
func TestSalvageCopyRefusesOnlyAnIntentThatAParticipantHasNotGranted(t *testing.T) {
	checkExportedIntents(t, func(set *record.WriteSet) []byte { return record.AppendWriteSet(nil, set) })
}

func TestSalvageCopyChecksAnIntentOfAWideTransaction(t *testing.T) {
	checkExportedIntents(t, func(set *record.WriteSet) []byte {
		return record.AppendParticipantList(nil, new(record.NewParticipantList(set)))
	})
}

func checkExportedIntents(t *testing.T, encodeWriteSet func(*record.WriteSet) []byte) {
	for name, test := range map[string]struct {
		debitActions []kv.ActionKind
		isDebitLost  bool
		expected     record.VoteState
	}{
		"never asked":      {nil, false, record.VoteRefused},
		"released refusal": {[]kv.ActionKind{kv.ActionRefuse, kv.ActionRelease}, false, record.VoteRefused},
		"intent":           {[]kv.ActionKind{kv.ActionPrepare}, false, record.VotePending},
		"released grant":   {[]kv.ActionKind{kv.ActionPrepare, kv.ActionCommit, kv.ActionRelease}, false, record.VotePending},
		"lost":             {nil, true, record.VotePending},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, sent := newRedoCluster(t, 0), parsePayment("{b}1 INCRBY {c} 5 INCRBY {d} -5")
			editor := topology.New("test", 1, "")
			for id := range base.NodeID(4) {
				editor.Nodes = append(editor.Nodes, &topology.Node{ID: id + 1, IsDown: id == 0 || id == 2 && test.isDebitLost})
			}
			editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {2}, {3}, {4}}})
			editor.ClusterVersion = base.MaxClusterVersion
			writeSet := encodeWriteSet(&record.WriteSet{TimeMicros: c.nodes[1].GetWallTime().UnixMicro(), Parts: []record.WriteSetPart{{Shard: 2}, {Shard: 3}}})
			executeAction := func(shard base.ShardID, kind kv.ActionKind) {
				action := kv.Action{Kind: kind, Key: kv.NewAttemptKey(sent.id, record.Attempt{Term: 1, Sequence: 1}, 1), ID: sent.id}
				if kind == kv.ActionPrepare {
					action.Operations, action.WriteSet = kv.AppendTransactionOperation(nil, &sent.operations[shard-2], 0), writeSet
				}
				_, err := c.executeCommand(base.NewGroupID(1, shard), kv.AppendAction(nil, &action))
				c.mustSucceed(err)
			}
			executeAction(2, kv.ActionPrepare)
			for _, kind := range test.debitActions {
				executeAction(3, kind)
			}

			var states []record.VoteState
			c.mustSucceed(c.readShard(base.NewGroupID(1, 2), func(records record.Scanner) error {
				attempts, _, err := listPendingAttempts(records, 2, len(c.nodes))
				c.mustSucceed(err)
				isUngranted, err := c.search.findUngrantedAttempts(t.Context(), editor.Topology, attempts)
				c.mustSucceed(err)
				startSlot, _ := base.GetSlotRange(2, len(c.nodes))
				return record.ScanVoteRecords(records, startSlot, func(kind record.Kind, data []byte) error {
					data, err := record.RefuseIntents(kind, data, func(intent *record.Intent) bool { return isUngranted[newAttemptID(intent.ID, intent.Attempt)] })
					c.mustSucceed(err)
					return new(record.VoteReader).ReadRecord(kind, data, func(vote record.Intent, _ record.VoteLocation) { states = append(states, vote.State) })
				})
			}))
			if len(states) != 1 || states[0] != test.expected {
				t.Errorf("%s: exported votes = %v, expected one with the state %v", name, states, test.expected)
			}
		})
	}
}

// The writes are too large for all four shards to keep.
func TestSalvageCopyFindsTheParticipantsOfEachIntentOfALargeTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, value := newRedoCluster(t, 0), strings.Repeat("x", 8<<10)
		c.sendPayment(parsePayment(fmt.Sprintf("{b}1 SET {a} %s SET {b} %[1]s SET {c} %[1]s SET {d} %[1]s", value)))
		hadIntent := make(map[base.ShardID]bool)
		for range 200 {
			c.runEvents(1)
			for shard := base.ShardID(1); int(shard) <= len(c.nodes); shard++ {
				c.mustSucceed(c.readShard(base.NewGroupID(1, shard), func(records record.Scanner) error {
					attempts, uncheckedIDs, err := listPendingAttempts(records, shard, len(c.nodes))
					if len(uncheckedIDs) > 0 || len(attempts) > 0 && len(attempts[0].set.Parts) != len(c.nodes) {
						t.Fatalf("shard %d has the unchecked ids %q and the attempts %+v, expected all participants", shard, uncheckedIDs, attempts)
					}
					if len(attempts) > 0 {
						hadIntent[shard] = true
					}
					return err
				}))
			}
		}
		if len(hadIntent) != len(c.nodes) {
			t.Errorf("shards with an intent = %v, expected all %d", hadIntent, len(c.nodes))
		}
	})
}

// A participant that was re-formed since the attempt may have lost its grant, so its RecoveryTerm must differ from the current one.
func TestParticipantListShowsALaterReforming(t *testing.T) {
	editor := topology.New("test", 1, "")
	editor.SetLayout(topology.Layout{Generation: 1, Shards: [][]base.NodeID{{1}, {2}}})
	reformed := *editor.GetShard(2)
	reformed.RecoveryTerm = 9
	editor.SetShard(2, &reformed)
	for recoveryTermSum, expectedTerm := range map[uint64]uint64{9: 9, 5: 0} {
		attempt := pendingAttempt{participantList: record.AppendParticipantList(nil, &record.ParticipantList{RecoveryTermSum: recoveryTermSum, Shards: []base.ShardID{1, 2}})}
		if err := attempt.expandParticipantList(editor.Topology); err != nil || attempt.set.Parts[0].RecoveryTerm != 0 || attempt.set.Parts[1].RecoveryTerm != expectedTerm {
			t.Errorf("sum %d: parts = %+v with error %v, expected the terms 0 and %d", recoveryTermSum, attempt.set.Parts, err, expectedTerm)
		}
	}
}
