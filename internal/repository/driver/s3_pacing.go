package driver

import (
	"context"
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
