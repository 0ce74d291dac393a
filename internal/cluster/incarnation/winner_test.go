package incarnation

import (
	"testing"

	"github.com/lirawell/stillpoint/internal/repository/witness"
)

func TestOnlyAVersionAboveTheRecoveredClusterGivesUpItsRecovery(t *testing.T) {
	for _, test := range []struct {
		winner          witness.Incarnation
		topologyVersion uint64
		expected        bool
	}{
		{witness.Incarnation{RecoveryTerm: 1000, TopologyVersion: 2000}, 10, true},
		{witness.Incarnation{RecoveryTerm: 1000, TopologyVersion: 2000}, 2000, true},
		{witness.Incarnation{RecoveryTerm: 1000}, 10, true},
		{witness.Incarnation{RecoveryTerm: 1000, TopologyVersion: 2000}, 2001, false},
		{witness.Incarnation{TopologyVersion: 2000}, 10, false},
	} {
		if actual := (&core{winner: test.winner}).isWinnerReformed(test.topologyVersion); actual != test.expected {
			t.Errorf("isWinnerReformed(%d) = %t for %+v, expected %t", test.topologyVersion, actual, test.winner, test.expected)
		}
	}
}
