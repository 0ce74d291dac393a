package driver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"sync/atomic"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"github.com/aws/smithy-go/middleware"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // Registers the s3 scheme.

	"github.com/lirawell/stillpoint/internal/base/memory"
)

const (
	// s3ConnectionCount bounds the connections of one client, all of which stay open between requests.
	s3ConnectionCount = 256
	s3PageSize        = 1000
	// s3SearchPageSize is the page size of a listing that usually ends at its first object.
	s3SearchPageSize = 8
)

// The SDK keeps 10 idle connections, so parallel readers would keep opening new ones and exhaust the
// local ports. s3blob builds the client itself, and these variables are its only setting for that.
func init() {
	awshttp.DefaultHTTPTransportMaxConnsPerHost = s3ConnectionCount
	awshttp.DefaultHTTPTransportMaxIdleConnsPerHost = s3ConnectionCount
	awshttp.DefaultHTTPTransportMaxIdleConns = s3ConnectionCount
}

type s3Bucket struct {
	client                *s3.Client
	credentials           *reloadableCredentials
	bucketName, keyPrefix string
	encryption            types.ServerSideEncryption
	kmsKeyID              *string
	uploadMemory          *memory.Account
	retries               retryQueue
	// isRepeatingSlowBody is set during rangeRead.repeatSlowBody, and for slowLinkDuration after it has failed.
	isRepeatingSlowBody atomic.Bool
}

func openS3(ctx context.Context, location string, uploadMemory *memory.Account) (Driver, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	options, err := loadS3Options(ctx, *parsed)
	if err != nil {
		return nil, fmt.Errorf("open repository: %w", err)
	}
	s := &s3Bucket{bucketName: parsed.Host, keyPrefix: getKeyPrefix(parsed), uploadMemory: cmp.Or(uploadMemory, memory.NewAccount(defaultUploadMemoryBytes))}
	s.retries = newRetryQueue()
	for _, encryption := range s.encryption.Values() {
		if strings.EqualFold(string(encryption), parsed.Query().Get("ssetype")) {
			s.encryption = encryption
		}
	}
	if keyID := parsed.Query().Get("kmskeyid"); keyID != "" {
		s.kmsKeyID = &keyID
	}
	// Anonymous access has no provider.
	if options.Credentials != nil {
		s.credentials = &reloadableCredentials{location: *parsed, provider: options.Credentials}
		options.Credentials = s.credentials
	}
	options.HTTPClient, options.Retryer, options.RetryMaxAttempts = observedClient{options.HTTPClient}, aws.NopRetryer{}, 0
	options.APIOptions = append(options.APIOptions, func(stack *middleware.Stack) error {
		// Google Cloud Storage rewrites Accept-Encoding and then rejects a signature that covers it.
		// observedClient sets the header after signing.
		_, _ = stack.Finalize.Remove("DisableAcceptEncodingGzip")
		return nil
	})
	s.client = s3.New(options)
	return s, nil
}

// loadS3Options reads the parameters of location, the environment and the SDK's shared files.
func loadS3Options(ctx context.Context, location url.URL) (s3.Options, error) {
	query := location.Query()
	if query.Has("endpoint") && !query.Has("use_path_style") && !query.Has("s3ForcePathStyle") {
		query.Set("use_path_style", "true")
	}
	if !query.Has("response_checksum_validation") {
		// Ranged responses carry no checksum, which the SDK would log. The format has its own.
		query.Set("response_checksum_validation", "when_required")
	}
	location.Path, location.RawQuery = "", query.Encode()
	bucket, err := blob.OpenBucket(ctx, location.String())
	if err != nil {
		return s3.Options{}, err
	}
	var client *s3.Client
	bucket.As(&client)
	return client.Options(), bucket.Close()
}

func (s *s3Bucket) Close() error { return nil }

func (s *s3Bucket) getKey(name string) *string { return new(s.keyPrefix + name) }

// getS3ErrorCode returns the error code that the server sent, or "".
func getS3ErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

// translateS3Error adds name to a non-nil err. Only NoSuchKey means that an object is lost: status 404
// also stands for a missing bucket.
func translateS3Error(name string, err error) error {
	if err == nil {
		return nil
	}
	switch getS3ErrorCode(err) {
	case "NoSuchKey":
		err = ErrNotFound
	case "PreconditionFailed":
		err = ErrExists
	case "InvalidObjectState":
		err = fmt.Errorf("%w (InvalidObjectState); restore it, and exempt the repository from the lifecycle rule", ErrArchived)
	case "AccessDenied":
		err = fmt.Errorf("%w: %w", ErrAccessDenied, err)
	}
	return fmt.Errorf("%s: %w", name, err)
}

func (s *s3Bucket) Replace(ctx context.Context, name string, data []byte) error {
	// A parallel try could outlive this call, and overwrite the data of the next one.
	_, tryCount, err := runRequest(ctx, s, sequential, func(ctx context.Context) (*s3.PutObjectOutput, error) {
		return s.client.PutObject(ctx, &s3.PutObjectInput{
			Bucket: &s.bucketName, Key: s.getKey(name), ServerSideEncryption: s.encryption, SSEKMSKeyId: s.kmsKeyID, Body: bytes.NewReader(data),
		})
	})
	if reportRetry, isSet := ctx.Value(replaceRetryReportKey{}).(func()); isSet && tryCount > 1 {
		reportRetry()
	}
	if getS3ErrorCode(err) == "PreconditionFailed" {
		return fmt.Errorf("replace %s: the server makes every upload conditional: %w", name, ErrAccessDenied)
	}
	return translateS3Error("replace "+name, err)
}

func (s *s3Bucket) Delete(ctx context.Context, name string) (bool, error) {
	output, _, err := runRequest(ctx, s, hedged, func(ctx context.Context) (*s3.DeleteObjectOutput, error) {
		return s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucketName, Key: s.getKey(name)})
	})
	// Google Cloud Storage reports an absent object.
	if getS3ErrorCode(err) == "NoSuchKey" {
		return false, nil
	}
	return err == nil && !aws.ToBool(output.DeleteMarker), translateS3Error("delete "+name, err)
}

// AbortUploads does nothing if the credentials or the server cannot list or abort multipart uploads.
// Their parts are then left to a lifecycle rule, and do not keep objects from being deleted.
func (s *s3Bucket) AbortUploads(ctx context.Context, prefix string, isSelected func(name string) bool) error {
	err := s.abortUploads(ctx, prefix, func(name, _ string) bool { return isSelected(name) })
	if code := getS3ErrorCode(err); code == "AccessDenied" || code == "NotImplemented" {
		return nil
	}
	return err
}

func (s *s3Bucket) abortUploads(ctx context.Context, prefix string, isSelected func(name, uploadID string) bool) error {
	pages := s3.NewListMultipartUploadsPaginator(s.client, &s3.ListMultipartUploadsInput{Bucket: &s.bucketName, Prefix: s.getKey(prefix)})
	for pages.HasMorePages() {
		page, _, err := runRequest(ctx, s, sequential, func(ctx context.Context) (*s3.ListMultipartUploadsOutput, error) { return pages.NextPage(ctx) })
		if err != nil {
			return fmt.Errorf("list multipart uploads: %w", err)
		}
		for _, upload := range page.Uploads {
			name, isOwn := strings.CutPrefix(aws.ToString(upload.Key), s.keyPrefix)
			if !isOwn || !strings.HasPrefix(name, prefix) || !isSelected(name, aws.ToString(upload.UploadId)) {
				continue
			}
			if err := s.abortUpload(ctx, name, upload.UploadId); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *s3Bucket) abortUpload(ctx context.Context, name string, uploadID *string) error {
	_, _, err := runRequest(ctx, s, hedged, func(ctx context.Context) (*s3.AbortMultipartUploadOutput, error) {
		return s.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &s.bucketName, Key: s.getKey(name), UploadId: uploadID})
	})
	if err != nil && getS3ErrorCode(err) != "NoSuchUpload" {
		return fmt.Errorf("abort the upload of %s: %w", name, err)
	}
	return nil
}
