package restore

import (
	"encoding/json"
	"testing"

	"github.com/lirawell/stillpoint/internal/base"
)

func TestProgressHasOnlyTheFieldsOfTheClusterVersion(t *testing.T) {
	response := StageResponse{StagingCounts: StagingCounts{SlotCount: 1, ReadBytes: 2}, DamagedPaths: []string{"path"}}
	for version, expected := range map[base.ClusterVersion]string{
		3: `{"SlotCount":1,"ByteCount":0,"KeyCount":0,"IsDone":false}`,
		4: `{"SlotCount":1,"ByteCount":0,"KeyCount":0,"ReadBytes":2,"IsDone":false}`,
		5: `{"SlotCount":1,"ByteCount":0,"KeyCount":0,"ReadBytes":2,"IsDone":false,"DamagedPaths":["path"]}`,
	} {
		if encoded, err := json.Marshal(response.limitToVersion(version)); err != nil || string(encoded) != expected {
			t.Errorf("version %d: response = %s with error %v, expected %s", version, encoded, err, expected)
		}
	}
}
