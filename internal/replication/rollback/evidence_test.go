package rollback

import (
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

// Nodes 2 and 3 are peers, of which only node 2 was in contact to the end of the log. Nodes 4 to 6 are the voters.
// Cases in one name leave the same evidence, so the one that can lose a write decides.
func TestDiskIsUsedOnlyIfNoWriteCanBeLost(t *testing.T) {
	const (
		silent                            = diskOrigin(255)
		intact, unknown, behind           = originIntact, originUnknown, originBehind
		restored, rolledBack, quarantined = originRestored, originRolledBack, originQuarantined
	)
	type nodes = []base.NodeID
	consistent, final, ahead := evidence{record: recordConsistent}, evidence{record: recordFinal}, evidence{record: recordAhead}
	copied, unread, overdue := evidence{record: recordConsistent, isCopy: true}, evidence{}, evidence{isRecordOverdue: true}
	for _, test := range []struct {
		name                  string
		disk                  evidence
		second, third, voters diskOrigin
		expected              nodes
	}{
		{"ordinary restart", consistent, intact, intact, intact, nil},
		{"bare majority after a power loss", consistent, intact, silent, silent, nil},
		{"crash after node 3 stopped, or a volume from after the last records", consistent, silent, intact, intact, nodes{2}},
		{"clean stop after node 3 stopped", final, silent, intact, silent, nil},
		{"clean stop, and no peer answers", final, silent, silent, intact, nodes{2, 3}},
		{"current disk beside two rolled-back peers", consistent, behind, behind, intact, nil},
		{"chown or copy, and all answer", copied, intact, intact, intact, nil},
		{"chown or old files, and a peer is silent", copied, intact, silent, intact, nodes{3}},
		{"chown or old files, and the voters are silent", copied, intact, intact, silent, nodes{4, 5, 6}},
		{"old volume, and a peer is silent", ahead, intact, silent, intact, nodes{3}},
		{"old volume that lacks no write, or a record of a drill", ahead, intact, intact, intact, nil},
		{"joint rollback, or copies of all disks of which node 3's is current", ahead, behind, intact, behind, nodes{2}},
		{"rollback of a whole copyset", ahead, behind, behind, intact, nodes{2, 3}},
		{"joint rollback, and the witness is quarantined", ahead, behind, quarantined, behind, nodes{2, 3}},
		{"old volume, and a peer is quarantined", ahead, quarantined, intact, intact, nodes{2}},
		{"old volume, and a peer cannot read the records", ahead, unknown, intact, intact, nodes{2}},
		{"copies of all disks", ahead, behind, behind, behind, nil},
		{"copies of all disks, of which some were confirmed", ahead, behind, restored, restored, nil},
		{"copies of all disks, of which this is the last", ahead, restored, restored, intact, nil},
		{"second rollback after a start from copies", ahead, behind, intact, intact, nodes{2}},
		{"second rollback while node 3 still waits", ahead, behind, rolledBack, behind, nodes{2, 3}},
		{"copy of a running cluster", evidence{record: recordAhead, isOriginalRunning: true}, behind, intact, intact, nil},
		{"copy of a running cluster, and a peer is silent", evidence{record: recordAhead, isOriginalRunning: true}, behind, silent, intact, nodes{3}},
		{"restart during an outage of the repository", unread, intact, intact, intact, nil},
		{"joint start or joint rollback, with a slow repository", unread, unknown, intact, intact, nodes{2}},
		{"joint start during an outage of the repository", overdue, unknown, unknown, unknown, nil},
		{"joint rollback of which only the peer can read the records", overdue, rolledBack, intact, intact, nodes{2}},
		{"quarantined peer during an outage of the repository", overdue, quarantined, intact, intact, nil},
	} {
		known := test.disk
		known.Witnesses, known.contacts = Witnesses{Peers: nodes{2, 3}, Voters: nodes{4, 5, 6}, VoterQuorum: 2}, Contacts{Nodes: nodes{2}, IsRecorded: true}
		known.testimonies, known.origins = map[base.NodeID]testimony{}, map[base.NodeID]diskOrigin{}
		for index, origin := range []diskOrigin{test.second, test.third, test.voters, test.voters, test.voters} {
			switch node := base.NodeID(index + 2); origin {
			case silent:
			case originQuarantined:
				known.testimonies[node], known.origins[node] = testimonyNoObjection, origin
			default:
				known.testimonies[node], known.origins[node] = testimonyConfirmed, origin
			}
		}
		if awaited, reason := known.findAwaited(); !slices.Equal(slices.Sorted(slices.Values(awaited)), test.expected) {
			t.Errorf("%s: awaited = %v with reason %q, expected %v", test.name, awaited, reason, test.expected)
		}
	}
}
