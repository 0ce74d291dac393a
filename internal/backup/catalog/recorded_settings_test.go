package catalog

import (
	"testing"
	"time"
)

func TestChangeAfterTheClockWasSetBackIsTheNewerOne(t *testing.T) {
	now := time.Unix(2e9, 0)
	first := Settings{Recipients: []string{"first"}}
	first.stampChanges(&Settings{}, now)
	second := first
	second.Recipients = []string{"second"}
	second.stampChanges(&first, now.Add(-time.Hour))
	if !second.ChangeTimes.Recipients.After(first.ChangeTimes.Recipients) {
		t.Errorf("the second change is dated %v, expected a time after %v", second.ChangeTimes.Recipients, first.ChangeTimes.Recipients)
	}
}
