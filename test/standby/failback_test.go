package standby

import (
	"strings"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/cluster/site"
)

func TestFailbackCopiesOnlyDifferencesAndKeepsDiscardedWrites(t *testing.T) {
	t.Parallel()
	former, next := startPair(t, 3, 1)
	former.startMixedLoad()
	next.startMixedLoad()
	next.checkCatchUp(former, comparison{})
	next.setFaultPointsOnAllNodes(commitFailure)
	next.waitForFollowError("injected")
	former.writeKey("discarded")
	former.MustCreateSnapshot() // The newest cut of the former primary is not the common one.
	former.KillNodes()
	promoted := next.runPromotion("promote", "--yes", "--source-stopped")
	next.setFaultPointsOnAllNodes()
	next.writeKey("added")

	former.Must(former.StartNodes())
	former.waitForRole(site.RoleFenced)
	result := former.startFollowing(next, "--replace", "--yes")
	if result.CommonCutID != promoted.ID {
		t.Fatalf("common cut = %q, expected %s", result.CommonCutID, promoted.ID)
	}
	if own, _ := former.checkCatchUp(next, comparison{}); own.values["discarded"] != "" || own.values["added"] == "" {
		t.Fatalf("discarded = %q and added = %q, expected only the second", own.values["discarded"], own.values["added"])
	}
	lines := string(former.MustRun("feed", "--repository", former.Repository, "--from", result.CommonCutID, "--to", result.SafetySnapshotID))
	if !strings.Contains(lines, `"discarded"`) {
		t.Fatalf("the feed has %d bytes, but not the discarded write", len(lines))
	}

	// Each site rewinds once more, and the checksum stays zero although their ids have passed through the other.
	for range 2 {
		former.runPromotion("switchover", "--yes")
		former, next = next, former
		former.waitForCutAfter(time.Now().Add(time.Second))
		former.checkCatchUp(next, comparison{})
	}
	former.expectCopyCount(0)
	next.expectCopyCount(1)
}
