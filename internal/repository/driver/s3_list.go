package driver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

type versionListingKey struct{}

// WithVersionListing returns a context in which List also searches the versions of a bucket, if the server and the
// credentials permit that. SeaweedFS ends an ordinary listing early, without saying so, in a directory with delete
// markers and over 1,000 names. The search costs one request for each 1,000 versions and markers.
func WithVersionListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, versionListingKey{}, true)
}

func (s *s3Bucket) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	if ctx.Value(versionListingKey{}) == nil {
		return s.listPages(ctx, prefix, s3PageSize, visit)
	}
	isVisited := make(map[string]bool)
	visitOnce := func(name string, size int64) error {
		if isVisited[name] {
			return nil
		}
		isVisited[name] = true
		return visit(name, size)
	}
	if err := s.listPages(ctx, prefix, s3PageSize, visitOnce); err != nil {
		return err
	}
	err := s.listVersionPages(ctx, prefix, "", func(page *s3.ListObjectVersionsOutput) error {
		for _, version := range page.Versions {
			if !aws.ToBool(version.IsLatest) {
				continue
			}
			if err := visitOnce(s.getName(version.Key), aws.ToInt64(version.Size)); err != nil {
				return err
			}
		}
		return nil
	})
	if errors.Is(err, ErrAccessDenied) {
		return nil
	}
	return err
}

func (s *s3Bucket) getName(key *string) string {
	return strings.TrimPrefix(aws.ToString(key), s.keyPrefix)
}

func (s *s3Bucket) listPages(ctx context.Context, prefix string, pageSize int32, visit func(name string, size int64) error) error {
	var token *string
	for {
		page, _, err := runRequest(ctx, s, hedged, func(ctx context.Context) (*s3.ListObjectsV2Output, error) {
			return s.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &s.bucketName, Prefix: s.getKey(prefix), MaxKeys: &pageSize, ContinuationToken: token})
		})
		if err != nil {
			return translateS3Error("list "+prefix, err)
		}
		for _, object := range page.Contents {
			if err := visit(s.getName(object.Key), aws.ToInt64(object.Size)); err != nil {
				return err
			}
		}
		// A page can be empty and still have a successor.
		token = page.NextContinuationToken
		if aws.ToString(token) == "" {
			return nil
		}
	}
}

func (s *s3Bucket) FindFirst(ctx context.Context, directory string, isAccepted func(string) bool) (first string, err error) {
	visitedCount := 0
	err = s.listPages(ctx, directory, s3SearchPageSize, func(name string, _ int64) error {
		if isAccepted(name) {
			if name < first {
				return fmt.Errorf("the server lists %s after %s; a repository needs listings in ascending order", name, first)
			}
			first = cmp.Or(first, name)
		}
		// The rest of the page costs nothing, and shows a server that does not sort.
		if visitedCount++; first != "" && visitedCount%s3SearchPageSize == 0 {
			return io.EOF
		}
		return nil
	})
	if err != nil && err != io.EOF { //nolint:errorlint // A broken connection wraps io.EOF.
		return "", err
	}
	return first, nil
}

func (s *s3Bucket) ListHidden(ctx context.Context, prefix, limit string) (names []string, err error) {
	err = s.listVersionPages(ctx, prefix, limit, func(page *s3.ListObjectVersionsOutput) error {
		for _, marker := range page.DeleteMarkers {
			if name := s.getName(marker.Key); aws.ToBool(marker.IsLatest) && isBelowLimit(name, limit) {
				names = append(names, name)
			}
		}
		return nil
	})
	return names, err
}

func isBelowLimit(name, limit string) bool { return limit == "" || name < limit }

// listVersionPages visits pages until one reaches limit, unless that is empty.
func (s *s3Bucket) listVersionPages(ctx context.Context, prefix, limit string, visit func(*s3.ListObjectVersionsOutput) error) error {
	var keyMarker, versionMarker *string
	for {
		page, _, err := runRequest(ctx, s, hedged, func(ctx context.Context) (*s3.ListObjectVersionsOutput, error) {
			return s.client.ListObjectVersions(ctx, &s3.ListObjectVersionsInput{Bucket: &s.bucketName, Prefix: s.getKey(prefix), KeyMarker: keyMarker, VersionIdMarker: versionMarker})
		})
		// Servers without versioning refuse the first page in several ways.
		if keyMarker == nil && slices.Contains([]string{"NotImplemented", "MethodNotAllowed", "InvalidArgument", "InvalidRequest"}, getS3ErrorCode(err)) {
			return nil
		}
		if err != nil {
			return translateS3Error("list the versions of "+prefix, err)
		}
		if err := visit(page); err != nil {
			return err
		}
		keyMarker, versionMarker = page.NextKeyMarker, page.NextVersionIdMarker
		if !aws.ToBool(page.IsTruncated) || keyMarker == nil || !isBelowLimit(s.getName(keyMarker), limit) {
			return nil
		}
	}
}
