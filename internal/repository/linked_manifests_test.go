package repository

import (
	"fmt"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

func TestKnownIssueRetiredClusterLacksTheHashesOfUnsignedPredecessors(t *testing.T) {
	directory, options := t.TempDir(), generateSigningOptions(t)
	manifests := publishSeries(t, mustOpen(t, directory, Options{}), "cluster", 1, 2, 3)
	target, newest := mustOpen(t, directory, options), manifests[2]
	deleteObject(t, target.driver, snapshotPrefix+newest.ID+manifestSuffix)
	mustSucceed(t, driver.WriteObject(t.Context(), target.driver, snapshotPrefix+newest.ID+manifestSuffix, newest.stored.encode(options.SigningKey)))
	// As in format 1, no history supplies the hashes.
	retained, err := (&RetiredCluster{ID: "cluster", repository: target}).listRetained(t.Context())
	mustSucceed(t, err)
	var violation error
	if expected := manifests[0].GetLink(); retained[expected.ID] != expected {
		violation = fmt.Errorf("retained = %v, expected %v among them", retained, expected)
	}
	testkit.ExpectFailure(t, violation)
}
