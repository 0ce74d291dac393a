package repository

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// listAfterKeyRotation trusts only a new key, which signs the manifest signedNumber of the fixture of release 0.1.
// It returns the numbers of the authentic snapshots. The fixture has 1 to 4, of which 2 is deleted.
func listAfterKeyRotation(t *testing.T, signedNumber uint64) (numbers []uint64) {
	const clusterID = "jrl3cisb2qun"
	ctx, directory, options, id := t.Context(), t.TempDir(), generateSigningOptions(t), FormatID(clusterID, signedNumber)
	mustSucceed(t, os.CopyFS(directory, os.DirFS("../../test/formats/testdata/0.1.0/repository")))
	target := mustOpen(t, directory, options)
	manifest, err := target.withoutSignatureChecks().loadManifest(ctx, id)
	mustSucceed(t, err)
	deleteObject(t, target.driver, snapshotPrefix+id+manifestSuffix)
	mustSucceed(t, driver.WriteObject(ctx, target.driver, snapshotPrefix+id+manifestSuffix, manifest.stored.encode(options.SigningKey)))
	listing, err := target.ListSnapshots(ctx)
	mustSucceed(t, err)
	mustSucceed(t, target.AddLinkedManifests(ctx, clusterID, &listing))
	for _, manifest := range listing.Manifests {
		numbers = append(numbers, getAttemptNumber(manifest.ID))
	}
	return numbers
}

func TestHashesAuthenticateOnlyEarlierManifestsOfAFormerKey(t *testing.T) {
	for signedNumber, expected := range map[uint64][]uint64{4: {3, 4}, 1: {1}} {
		if numbers := listAfterKeyRotation(t, signedNumber); !slices.Equal(numbers, expected) {
			t.Errorf("authentic snapshots = %v if %d is signed, expected %v", numbers, signedNumber, expected)
		}
	}
}

func TestKnownIssueDeletionByAFormerKeyOfRelease01FailsEarlierSnapshots(t *testing.T) {
	var violation error
	if numbers := listAfterKeyRotation(t, 4); !slices.Contains(numbers, 1) {
		violation = fmt.Errorf("authentic snapshots = %v, expected the intact snapshot 1 among them", numbers)
	}
	testkit.ExpectFailure(t, violation)
}

func TestRetiredClusterKnowsTheHashesOfUnsignedPredecessors(t *testing.T) {
	directory, options := t.TempDir(), generateSigningOptions(t)
	manifests := publishSeries(t, mustOpen(t, directory, Options{}), "cluster", 1, 2, 3)
	target, newest := mustOpen(t, directory, options), manifests[2]
	deleteObject(t, target.driver, snapshotPrefix+newest.ID+manifestSuffix)
	mustSucceed(t, driver.WriteObject(t.Context(), target.driver, snapshotPrefix+newest.ID+manifestSuffix, newest.stored.encode(options.SigningKey)))
	// As in format 1, no history supplies the hashes.
	retained, err := (&RetiredCluster{ID: "cluster", repository: target}).listRetained(t.Context())
	if expected := manifests[0].GetLink(); err != nil || retained[expected.ID] != expected {
		t.Errorf("retained = %v with error %v, expected %v among them", retained, err, expected)
	}
}
