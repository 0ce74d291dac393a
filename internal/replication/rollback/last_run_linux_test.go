package rollback

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

func TestOnlyTheDirectoryOfALegacyProcessProvesItsEnd(t *testing.T) {
	var originalID string
	for _, isOriginal := range []bool{true, false} {
		directory, err := datadir.Lock(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = directory.Close() })
		if _, err := directory.LoadIdentity(); err != nil {
			t.Fatal(err)
		}
		if isOriginal {
			originalID = ReadInstanceID(directory.GetPath(""))
		}
		for _, storedID := range []string{"", "boot=other " + originalID, originalID} {
			if err := directory.WriteFile(LastRunName, fmt.Appendf(nil, `{"instance_id":%q,"join_addresses":[]}`, storedID)); err != nil {
				t.Fatal(err)
			}
			expected := isOriginal && storedID == originalID && originalID != ""
			if hasEnded := HasLegacyProcessEnded(directory); hasEnded != expected {
				t.Errorf("is_original %t with instance_id %q: HasLegacyProcessEnded = %t, expected %t", isOriginal, storedID, hasEnded, expected)
			}
		}
	}
}
