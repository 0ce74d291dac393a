package catalog

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/base"
)

var errRepositoryFull = errors.New("no space left on device")

func failExportOn(node base.NodeID) func(base.NodeID) error {
	return func(id base.NodeID) error { return map[base.NodeID]error{node: errRepositoryFull}[id] }
}

func TestRequestsDuringAnAttemptShareTheNextCut(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Stage]
	c.run(c.manager.Submit(c.now, "first", 0))
	c.run(c.manager.Submit(c.now, "second", 0))
	c.run(c.manager.Submit(c.now, "third", 0))
	c.intercept = nil
	c.run(c.answerStage(listActions[Stage](c)[0]), nil)
	c.expectOutcome("first", StateComplete, "1:COMPLETE")
	c.expectOutcome("second", StateRunning, "")
	c.runFor(2 * time.Second)
	c.expectOutcome("second", StateComplete, "2:COMPLETE")
	c.expectOutcome("third", StateComplete, "2:COMPLETE")
	if previous := listActions[Stage](c)[1].Previous.Cut.ID; previous != formatID(1) || c.stored.Attempts[1].BaseID != formatID(1) {
		t.Errorf("predecessor = %q, base = %q, expected snapshot 1 for both", previous, c.stored.Attempts[1].BaseID)
	}
}

func TestRepeatedRequestTakesNoSecondSnapshot(t *testing.T) {
	c := newTestCluster(t)
	c.run(c.manager.Submit(c.now, "request", 0))
	c.replaceManager()
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(5 * time.Second)
	c.expectOutcome("request", StateComplete, "1:COMPLETE")
	if c.stored.LastNumber != 1 {
		t.Errorf("attempt count = %d, expected 1", c.stored.LastNumber)
	}
}

func TestSuccessorFailsAnUndecidedAttemptAndRetries(t *testing.T) {
	isDecision := func(action Action) bool {
		store, isStore := action.(Store)
		return isStore && store.Catalog.Decision != nil
	}
	for name, intercept := range map[string]func(Action) bool{
		"PREPARE": dropMessages(barrier.KindPrepare, 2), "ACQUIRE": dropMessages(barrier.KindAcquire, 2), "CUT": dropMessages(barrier.KindCut, 2),
		"EXPORT": dropMessages(barrier.KindExport, 2), "staging": interceptAll[Stage], "deciding": isDecision,
	} {
		t.Run(name, func(t *testing.T) {
			c := newTestCluster(t)
			c.intercept = intercept
			c.run(c.manager.Submit(c.now, "request", 0))
			c.replaceManager()
			c.runFor(20 * time.Second)
			outcome := c.expectOutcome("request", StateComplete, "1:FAILED 2:COMPLETE")
			if cause := outcome.Attempts[0].Cause; cause != barrier.CauseCoordinatorLost {
				t.Errorf("cause = %s, expected %s", cause, barrier.CauseCoordinatorLost)
			}
			reclaims := listActions[Reclaim](c)
			if len(reclaims) < 2 || !slices.Equal(reclaims[0].IDs, []string{formatID(1)}) || len(c.stored.Garbage) != 0 {
				t.Errorf("reclaims = %v, garbage = %v, expected repeated reclaims of attempt 1 and no garbage", reclaims, c.stored.Garbage)
			}
			if cuts := c.listCuts(); len(cuts) != 1 || cuts[0].Manifest.ID != formatID(2) {
				t.Errorf("published cuts = %v, expected only snapshot 2", cuts)
			}
		})
	}
}

func TestSuccessorFinishesARecordedDecision(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Publish]
	c.run(c.manager.Submit(c.now, "request", 1))
	c.expectOutcome("request", StateRunning, "1:COMMITTING")
	c.replaceManager()
	if outcome := c.expectOutcome("request", StateComplete, "1:COMPLETE"); outcome.CutTime.IsZero() || len(listActions[Reclaim](c)) != 0 {
		t.Errorf("cut time = %v, reclaims = %v, expected a cut time and no reclaim", outcome.CutTime, listActions[Reclaim](c))
	}
}

func TestDecidedAttemptOutlastsARepositoryOutage(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Publish]
	c.run(c.manager.Submit(c.now, "decided", 0))
	c.run(c.manager.Submit(c.now, "waiting", 0))
	c.runFor(CommitTimeout + time.Second)
	c.expectOutcome("decided", StateCommitting, "1:COMMITTING")
	c.expectOutcome("waiting", StateFailed, "")
	c.intercept = nil
	c.runFor(CommitTimeout)
	if latest, _ := c.stored.FindLatest(); latest.Number != 1 {
		t.Errorf("latest = %+v, expected snapshot 1", latest)
	}
}

func TestSlowSystemGroupDoesNotCountAgainstTheRepository(t *testing.T) {
	c := newTestCluster(t)
	var delayedStores []Action
	c.intercept = func(action Action) bool {
		_, isStore := action.(Store)
		isDelayed := isStore && c.manager.catalog.Decision != nil
		if isDelayed {
			delayedStores = append(delayedStores, action)
		}
		return isDelayed
	}
	c.run(c.manager.Submit(c.now, "decided", 0))
	c.run(c.manager.Submit(c.now, "waiting", 0))
	c.runFor(CommitTimeout + time.Second)
	c.intercept = nil
	c.run(delayedStores, nil)
	c.runFor(CommitTimeout)
	c.expectOutcome("waiting", StateComplete, "2:COMPLETE")
}

func TestRepositoryFailuresEndARequest(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Stage]
	c.run(c.manager.Submit(c.now, "default", 0))
	c.run(c.manager.Submit(c.now, "explicit", 4))
	c.runFor(10 * time.Minute)
	c.expectOutcome("default", StateFailed, "1:FAILED 2:FAILED 3:FAILED")
	c.expectOutcome("explicit", StateFailed, "2:FAILED 3:FAILED 4:FAILED 5:FAILED")
}

func TestRetriesAreSpacedAndMarkTheSlowMember(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = dropMessages(barrier.KindAcquire, 4)
	c.run(c.manager.Submit(c.now, "request", 0))
	for len(listActions[MarkBlamed](c)) == 0 && c.now.Monotonic < time.Minute {
		c.runFor(100 * time.Millisecond)
	}
	if marks := listActions[MarkBlamed](c); len(marks) != 1 || marks[0].Node != 4 || len(c.holdTimes) != markBlameCount {
		t.Fatalf("marks = %v after %d holds, expected node 4 after %d", marks, len(c.holdTimes), markBlameCount)
	}
	c.runFor(10 * time.Minute)
	gaps := map[time.Duration]bool{}
	for index := 1; index < len(c.holdTimes); index++ {
		gap := c.holdTimes[index] - c.holdTimes[index-1]
		if gaps[gap] || gap < barrier.MinHoldInterval || gap > barrier.MinHoldInterval+2*maxBackoff {
			t.Errorf("gap between holds = %v, expected a jittered value of 1 s to 5 s", gap)
		}
		gaps[gap] = true
	}
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateFailed || len(outcome.Attempts) != MaxAttemptsLimit || outcome.Attempts[0].Member != 4 {
		t.Errorf("outcome = %s after %d attempts, expected FAILED after %d that name node 4", outcome.State, len(outcome.Attempts), MaxAttemptsLimit)
	}
}

func TestAbortsThatNameDifferentMembersMarkNone(t *testing.T) {
	c := newTestCluster(t)
	for index := range 5 {
		c.intercept = dropMessages(barrier.KindAcquire, base.NodeID(2+index%4))
		c.run(c.manager.Submit(c.now, fmt.Sprint(index), 1))
		c.runFor(time.Minute)
	}
	if marks := listActions[MarkBlamed](c); len(marks) != 0 {
		t.Errorf("marks = %v, expected none", marks)
	}
}

func TestFailedRequestKeepsNoPieces(t *testing.T) {
	c := newTestCluster(t)
	c.exportError = failExportOn(1)
	c.run(c.manager.Submit(c.now, "request", 2))
	c.runFor(time.Minute)
	c.expectOutcome("request", StateFailed, "1:FAILED 2:FAILED")
	if reclaimed := slices.Concat(c.stored.Reclaimed, c.stored.Garbage); len(reclaimed) != 2 || len(listActions[Reclaim](c)) == 0 || len(c.stored.OpenUploads) != 0 {
		t.Errorf("header = %+v, expected both attempts to be reclaimed", c.stored.Header)
	}
}

func TestKeysCannotBeDropped(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Stage]
	c.run(c.manager.Submit(c.now, "request", 0))
	c.intercept = nil
	c.updateSettings(func(settings *Settings) { settings.Recipients = []string{"key"} })
	c.expectOutcome("request", StateRunning, "1:FAILED") // It had written plaintext.
	c.runFor(2 * time.Second)
	c.replaceManager()
	if settings := c.manager.GetHeader().Settings; len(settings.Recipients) != 1 || len(settings.SigningKeys) != 1 {
		t.Fatalf("settings after a failover = %+v, expected one recipient and one signing key", settings)
	}
	for name, change := range map[string]func(*Settings){
		"no recipients":   func(settings *Settings) { settings.Recipients = nil },
		"no signing keys": func(settings *Settings) { settings.SigningKeys = nil },
		"long hold":       func(settings *Settings) { settings.HoldTimeout = Duration(time.Second) },
		"short interval":  func(settings *Settings) { settings.Interval = Duration(time.Millisecond) },
		"negative count":  func(settings *Settings) { settings.Retention.KeepDaily = -1 },
	} {
		if _, err := c.manager.UpdateSettings(c.now, "", change); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: error = %v, expected %v", name, err, ErrInvalid)
		}
	}
}

func TestCatalogStaysBounded(t *testing.T) {
	c := newTestCluster(t)
	c.updateSettings(func(settings *Settings) { settings.Retention.KeepLast = 100 })
	measureSize := func(snapshotCount int) int {
		for index := range snapshotCount {
			if index%10 == 0 {
				c.exportError = failExportOn(2)
				c.run(c.manager.Submit(c.now, fmt.Sprint("failing-", c.now.Monotonic), 1))
				c.runFor(2 * time.Second)
				c.exportError = nil
			}
			c.takeSnapshot()
			c.actions = nil
		}
		encoded, err := json.Marshal(c.stored)
		if err != nil {
			t.Fatal(err)
		}
		return len(encoded)
	}
	early, late := measureSize(1000), measureSize(4000)
	t.Logf("the catalog has %d bytes after 1,000 snapshots and %d after 5,000", early, late)
	if late > early*21/20 || len(c.stored.Attempts) != MaxHistoryLength {
		t.Errorf("size grew from %d to %d bytes with %d attempts, expected no growth", early, late, len(c.stored.Attempts))
	}
}

func TestCancelSparesOnlyADecidedAttempt(t *testing.T) {
	for state, intercept := range map[State]func(Action) bool{StateFailed: dropMessages(barrier.KindExport, 2), StateComplete: interceptAll[Publish]} {
		c := newTestCluster(t)
		c.intercept = intercept
		c.run(c.manager.Submit(c.now, "running", 0))
		c.run(c.manager.Submit(c.now, "waiting", 0))
		actions, _ := c.manager.Cancel(c.now, "canceled")
		c.run(actions, nil)
		c.replaceManager()
		c.runFor(time.Minute)
		c.expectOutcome("running", state, "1:"+string(state))
		c.expectOutcome("waiting", StateFailed, "")
	}
}

func TestRequestEndsAfterTheDefaultLimitWhileAShardHasNoLeader(t *testing.T) {
	c := newTestCluster(t)
	c.intercept = interceptAll[Send]
	c.run(c.manager.Submit(c.now, "request", 0))
	c.runFor(10 * time.Minute)
	if outcome := c.manager.GetOutcome(c.now, "request"); outcome.State != StateFailed || len(outcome.Attempts) != DefaultMaxAttempts {
		t.Errorf("outcome = %s after %d attempts, expected FAILED after %d", outcome.State, len(outcome.Attempts), DefaultMaxAttempts)
	}
}
