package driver

import (
	"context"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// uploadStepBytes is sent between two calls of an UploadPacer.
const uploadStepBytes = 64 << 10

// UploadPacer blocks until byteCount bytes may be sent, or until ctx ends.
type UploadPacer func(ctx context.Context, byteCount int) error

type uploadPacerKey struct{}

// WithUploadPacer returns a context for Create. A driver that buffers writes calls wait while it
// sends them. Otherwise S3 would turn paced writes into bursts of s3PartBytes at the link's speed.
func WithUploadPacer(ctx context.Context, wait UploadPacer) context.Context {
	return context.WithValue(ctx, uploadPacerKey{}, wait)
}

// pacedClient applies the UploadPacer of a request's context to its body.
type pacedClient struct{ s3.HTTPClient }

func (c pacedClient) Do(request *http.Request) (*http.Response, error) {
	if wait, found := request.Context().Value(uploadPacerKey{}).(UploadPacer); found && request.ContentLength > uploadStepBytes {
		request = request.WithContext(request.Context())
		request.Body = &pacedBody{ReadCloser: request.Body, ctx: request.Context(), wait: wait}
	}
	return c.HTTPClient.Do(request)
}

type pacedBody struct {
	io.ReadCloser
	ctx          context.Context
	wait         UploadPacer
	unpacedBytes int
}

func (b *pacedBody) Read(buffer []byte) (int, error) {
	if b.unpacedBytes >= uploadStepBytes {
		if err := b.wait(b.ctx, b.unpacedBytes); err != nil {
			return 0, err
		}
		b.unpacedBytes = 0
	}
	count, err := b.ReadCloser.Read(buffer[:min(len(buffer), uploadStepBytes)])
	b.unpacedBytes += count
	return count, err
}
