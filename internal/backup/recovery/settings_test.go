package recovery

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/repository"
)

// Release 0.2.0 has replaced the recorded recipient, and has dropped the catalog's change times.
func TestRecordedRecipientsReplaceNoLaterOnes(t *testing.T) {
	eventTime := time.Unix(1000, 0)
	policy, _ := json.Marshal(catalog.RecordedSettings{Recipients: []string{"retired"}, ChangeTimes: catalog.ChangeTimes{Recipients: eventTime}})
	cut := repository.Manifest{Recipients: []string{"current"}, CutStartTime: eventTime.Add(time.Hour), SequenceNumber: 5}
	head := repository.Statement{Number: 5, Time: cut.CutStartTime, Manifest: &cut}
	history := repository.History{Head: head, Events: []repository.Event{{Kind: repository.EventPolicy, Time: eventTime, Policy: policy}}}
	for _, known := range []repository.Statement{head, {}} {
		settings := catalog.Settings{Recipients: cut.Recipients}
		missed, err := listMissedSettings(history, known)
		for _, recorded := range missed {
			settings.AdoptNewer(recorded)
		}
		if err != nil || settings.Recipients[0] != "current" {
			t.Errorf("after statement %d: recipients = %v, %v; expected the current one", known.Number, settings.Recipients, err)
		}
	}
}
