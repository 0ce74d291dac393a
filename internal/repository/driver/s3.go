package driver

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	"gocloud.dev/blob"
	_ "gocloud.dev/blob/s3blob" // Registers the s3 scheme.
	"gocloud.dev/gcerrors"
)

const (
	// s3PartBytes and s3PartConcurrency bound the memory of one upload. S3 allows 10,000 parts, so
	// an object can have 78 GiB.
	s3PartBytes       = 8 << 20
	s3PartConcurrency = 3
	// s3RequestTimeout bounds one read, page or deletion, with the SDK's retries.
	s3RequestTimeout = time.Minute
	// s3CleanupTimeout bounds the removal of the parts of an aborted upload.
	s3CleanupTimeout = 15 * time.Second
	// s3BodyAttemptCount bounds the requests for one range whose response body is cut short. The SDK
	// retries only failures that precede the body.
	s3BodyAttemptCount = 3
	// s3ConnectionCount bounds the connections of one client, all of which stay open between requests.
	s3ConnectionCount = 256
)

// The SDK keeps 10 idle connections, so parallel readers would keep opening new ones and exhaust the
// local ports. s3blob builds the client itself, and these variables are its only setting for that.
func init() {
	awshttp.DefaultHTTPTransportMaxConnsPerHost = s3ConnectionCount
	awshttp.DefaultHTTPTransportMaxIdleConnsPerHost = s3ConnectionCount
	awshttp.DefaultHTTPTransportMaxIdleConns = s3ConnectionCount
}

// s3Parameters lists the query parameters of an s3:// URL. None of them holds a secret, so the URL
// can appear in logs and in status output.
var s3Parameters = []string{
	"accelerate", "anonymous", "disable_https", "dualstack", "endpoint", "fips", "hostname_immutable",
	"kmskeyid", "prefix", "profile", "region", "request_checksum_calculation",
	"response_checksum_validation", "s3ForcePathStyle", "ssetype", "use_path_style",
}

func validateS3URL(location *url.URL) error {
	query, err := url.ParseQuery(location.RawQuery)
	if err != nil || location.Host == "" {
		return errors.New("repository URL is not of the form s3://BUCKET/PREFIX?region=REGION")
	}
	for name := range query {
		if !slices.Contains(s3Parameters, name) {
			return fmt.Errorf("repository URL has unknown parameter %q, expected one of %s", name, strings.Join(s3Parameters, ", "))
		}
	}
	if strings.Contains(query.Get("endpoint"), "@") {
		return errors.New("repository endpoint contains credentials; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY instead")
	}
	return nil
}

type s3Bucket struct {
	bucket *blob.Bucket
	// client makes the requests that bucket lacks. It needs bucketName and keyPrefix.
	client                *s3.Client
	bucketName, keyPrefix string
}

func openS3(ctx context.Context, location string) (Driver, error) {
	parsed, err := url.Parse(location)
	if err != nil {
		return nil, err
	}
	query := parsed.Query()
	if prefix := strings.Trim(strings.Trim(parsed.Path, "/")+"/"+query.Get("prefix"), "/"); prefix != "" {
		query.Set("prefix", prefix+"/")
	}
	if query.Has("endpoint") && !query.Has("use_path_style") && !query.Has("s3ForcePathStyle") {
		query.Set("use_path_style", "true")
	}
	if !query.Has("response_checksum_validation") {
		// Ranged responses carry no checksum, which the SDK would log. The format has its own.
		query.Set("response_checksum_validation", "when_required")
	}
	parsed.Path, parsed.RawQuery = "", query.Encode()
	bucket, err := blob.OpenBucket(ctx, parsed.String())
	if err != nil {
		return nil, fmt.Errorf("open repository: %w", err)
	}
	// s3blob has no option for the HTTP client, and documents changing the exposed client instead.
	var client *s3.Client
	bucket.As(&client)
	*client = *s3.New(client.Options(), func(options *s3.Options) { options.HTTPClient = pacedClient{options.HTTPClient} })
	return s3Bucket{bucket: bucket, client: client, bucketName: parsed.Host, keyPrefix: query.Get("prefix")}, nil
}

func (s s3Bucket) Close() error { return s.bucket.Close() }

// getS3ErrorCode returns the error code that the server sent. gcerrors.NotFound is not enough to
// conclude that an object is lost: it also covers a missing bucket, a redirect and an archived object.
func getS3ErrorCode(err error) string {
	if apiError, ok := errors.AsType[smithy.APIError](err); ok {
		return apiError.ErrorCode()
	}
	return ""
}

func (s s3Bucket) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (count int, err error) {
	for range s3BodyAttemptCount {
		var isBodyError bool
		if count, isBodyError, err = s.readRange(ctx, name, buffer, offset); !isBodyError {
			break
		}
	}
	switch getS3ErrorCode(err) {
	case "NoSuchKey":
		return 0, fmt.Errorf("%s: %w", name, ErrNotFound)
	case "InvalidRange":
		return 0, nil
	}
	return count, err
}

func (s s3Bucket) readRange(ctx context.Context, name string, buffer []byte, offset int64) (count int, isBodyError bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, s3RequestTimeout)
	defer cancel()
	reader, err := s.bucket.NewRangeReader(ctx, name, offset, int64(len(buffer)), nil)
	if err != nil {
		return 0, false, err
	}
	defer func() { _ = reader.Close() }()
	count, err = io.ReadFull(reader, buffer[:max(0, min(int64(len(buffer)), reader.Size()-offset))])
	if err != nil {
		return 0, true, fmt.Errorf("read %s at offset %d: %w", name, offset, err)
	}
	// A chunked body ends after its last byte, and its connection is reused only if that end is read.
	_, _ = reader.Read(make([]byte, 1))
	return count, false, nil
}

func (s s3Bucket) List(ctx context.Context, prefix string, visit func(name string, size int64) error) error {
	for token := blob.FirstPageToken; len(token) > 0; {
		pageContext, cancel := context.WithTimeout(ctx, s3RequestTimeout)
		page, nextToken, err := s.bucket.ListPage(pageContext, token, 1000, &blob.ListOptions{Prefix: prefix})
		cancel()
		if err != nil {
			return err
		}
		for _, object := range page {
			if err := visit(object.Key, object.Size); err != nil {
				return err
			}
		}
		token = nextToken
	}
	return nil
}

func (s s3Bucket) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, s3RequestTimeout)
	defer cancel()
	if err := s.bucket.Delete(ctx, name); gcerrors.Code(err) != gcerrors.NotFound {
		return err
	}
	return nil
}

// AbortUploads does nothing if the credentials or the server cannot list or abort multipart uploads.
// Their parts are then left to a lifecycle rule, and do not keep objects from being deleted.
func (s s3Bucket) AbortUploads(ctx context.Context, prefix string, isSelected func(name string) bool) error {
	ctx, cancel := context.WithTimeout(ctx, s3RequestTimeout)
	defer cancel()
	err := s.abortUploads(ctx, prefix, isSelected)
	if code := getS3ErrorCode(err); code == "AccessDenied" || code == "NotImplemented" {
		return nil
	}
	return err
}

func (s s3Bucket) abortUploads(ctx context.Context, prefix string, isSelected func(name string) bool) error {
	pages := s3.NewListMultipartUploadsPaginator(s.client, &s3.ListMultipartUploadsInput{Bucket: &s.bucketName, Prefix: new(s.keyPrefix + prefix)})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx)
		if err != nil {
			return fmt.Errorf("list multipart uploads: %w", err)
		}
		for _, upload := range page.Uploads {
			if name, isOwn := strings.CutPrefix(aws.ToString(upload.Key), s.keyPrefix); isOwn && strings.HasPrefix(name, prefix) && isSelected(name) {
				_, err := s.client.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &s.bucketName, Key: upload.Key, UploadId: upload.UploadId})
				if err != nil && getS3ErrorCode(err) != "NoSuchUpload" {
					return fmt.Errorf("abort the upload of %s: %w", name, err)
				}
			}
		}
	}
	return nil
}

// Create streams the object through a pipe. An upload ends early through an error on that pipe, not
// through its context: the SDK removes the parts of a failed multipart upload with the same context,
// so cancelling it would leave the parts in the bucket, where no listing of objects shows them.
func (s s3Bucket) Create(ctx context.Context, name string) (Writer, error) {
	reader, pipe := io.Pipe()
	ctx, cancel := context.WithCancel(ctx)
	writer := &s3Writer{ctx: ctx, cancel: cancel, name: name, pipe: pipe, done: make(chan struct{})}
	uploadContext, cancelUpload := context.WithCancel(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		defer cancelUpload()
		_ = pipe.CloseWithError(ctx.Err())
		select {
		case <-writer.done:
		case <-time.After(s3CleanupTimeout):
		}
	})
	go func() {
		writer.err = s.bucket.Upload(uploadContext, name, reader, &blob.WriterOptions{
			ContentType:    "application/octet-stream",
			IfNotExist:     true,
			BufferSize:     s3PartBytes,
			MaxConcurrency: s3PartConcurrency,
		})
		if getS3ErrorCode(writer.err) == "PreconditionFailed" {
			writer.err = fmt.Errorf("%s: %w", name, ErrExists)
		}
		_ = reader.CloseWithError(writer.err)
		close(writer.done)
	}()
	return writer, nil
}

type s3Writer struct {
	ctx    context.Context
	cancel context.CancelFunc
	name   string
	pipe   *io.PipeWriter
	// err is the result of the upload, once done is closed.
	done chan struct{}
	err  error
}

func (w *s3Writer) Write(data []byte) (int, error) {
	count, err := w.pipe.Write(data)
	if err != nil && w.ctx.Err() != nil {
		err = fmt.Errorf("upload %s: %w", w.name, w.ctx.Err())
	}
	return count, err
}

func (w *s3Writer) Commit() error {
	defer w.cancel()
	if w.ctx.Err() == nil {
		_ = w.pipe.Close()
		select {
		case <-w.done:
			return w.err
		case <-w.ctx.Done():
		}
	}
	return fmt.Errorf("upload %s: %w", w.name, w.ctx.Err())
}

func (w *s3Writer) Abort() {
	w.cancel()
	select {
	case <-w.done:
	case <-time.After(abortTimeout):
	}
}
