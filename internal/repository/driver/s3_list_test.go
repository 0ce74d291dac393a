//go:build external

package driver_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/repository/driver"
	"github.com/lirawell/stillpoint/internal/tooling/s3test"
)

func testVersionedBucket(t *testing.T, server *s3test.Server) {
	const bucket = "versioned"
	_, createErr := server.Client.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
	_, err := server.Client.PutBucketVersioning(t.Context(), &s3.PutBucketVersioningInput{
		Bucket: new(bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: types.BucketVersioningStatusEnabled},
	})
	mustSucceed(t, errors.Join(createErr, err))
	testReplacesObject(t, mustOpen(t, s3test.FormatURL(server.Endpoint, bucket, "replaced")))
	testOneConcurrentWriterWins(t, mustOpen(t, s3test.FormatURL(server.Endpoint, bucket, "contended")))

	store := mustOpen(t, s3test.FormatURL(server.Endpoint, bucket, "markers"))
	var deletions errgroup.Group
	deletions.SetLimit(8)
	for index := range 1100 {
		deletions.Go(func() error {
			writeErr := driver.WriteObject(t.Context(), store, fmt.Sprint("d/", index), nil)
			_, err := store.Delete(t.Context(), fmt.Sprint("d/", index))
			return errors.Join(writeErr, err)
		})
	}
	mustSucceed(t, errors.Join(deletions.Wait(), driver.WriteObject(t.Context(), store, "d/last", nil)))
	var names []string
	mustSucceed(t, store.List(driver.WithVersionListing(t.Context()), "d/", func(name string, _ int64) error {
		names = append(names, name)
		return nil
	}))
	if !slices.Equal(names, []string{"d/last"}) {
		t.Errorf("objects = %q, expected the one behind the delete markers", names)
	}
	t.Logf("an ordinary listing has %d objects", len(listSizes(t, store, "d/")))
}
