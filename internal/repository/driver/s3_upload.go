package driver

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// S3 allows 10,000 parts. Those after evenPartCount grow, so that an object can have 1 TiB.
	s3PartBytes   = 8 << 20
	evenPartCount = 5000
	// maxPartConcurrency bounds the parts that one upload has in flight.
	maxPartConcurrency = 8
	// defaultUploadMemoryBytes applies to a client without a memory account.
	defaultUploadMemoryBytes = 4 * s3PartBytes
	// s3CleanupTimeout bounds the removal of the parts of an aborted upload.
	s3CleanupTimeout = 15 * time.Second
)

// errUploadConflict ends a multipart upload. After such a conflict S3 requires a new upload with all parts, which
// the writer no longer has, so its caller writes the object again.
var errUploadConflict = errors.New("a concurrent request for the same name has ended the upload (ConditionalRequestConflict)")

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// s3Writer sends an object of up to s3PartBytes in one request, and a larger one in parts.
type s3Writer struct {
	// ctx ends with the first error of the upload as its cause.
	ctx    context.Context
	cancel context.CancelCauseFunc
	bucket *s3Bucket
	name   string

	part     *s3Part
	size     int64
	checksum uint32

	// uploadID is set while a multipart upload exists.
	uploadID *string
	// partEnds receives a value at the end of each part's upload. pendingPartCount of them are not yet received.
	partEnds         chan struct{}
	pendingPartCount int
	partsMutex       sync.Mutex
	parts            []types.CompletedPart
}

func (s *s3Bucket) Create(ctx context.Context, name string) (Writer, error) {
	writer := &s3Writer{bucket: s, name: name, part: &s3Part{account: s.uploadMemory}, partEnds: make(chan struct{}, maxPartConcurrency)}
	writer.ctx, writer.cancel = context.WithCancelCause(ctx)
	return writer, nil
}

func (w *s3Writer) getError() error { return translateS3Error("upload "+w.name, context.Cause(w.ctx)) }

func (w *s3Writer) Write(data []byte) (int, error) {
	w.size, w.checksum = w.size+int64(len(data)), crc32.Update(w.checksum, castagnoliTable, data)
	for rest := data; len(rest) > 0 && w.ctx.Err() == nil; {
		if w.part.size == computePartBytes(len(w.parts)) {
			w.startPart()
			w.waitForPartMemory()
		}
		rest = w.part.appendBytes(rest, computePartBytes(len(w.parts)))
	}
	if err := w.getError(); err != nil {
		return 0, err
	}
	return len(data), nil
}

func computePartBytes(earlierCount int) int {
	return s3PartBytes * (1 + max(earlierCount-evenPartCount, 0)/90)
}

// waitForPartMemory blocks until the account has room for another part. It waits only for this upload's own
// parts, so a stalled merge cannot block a recovery point, and each upload may hold one part above the limit.
func (w *s3Writer) waitForPartMemory() {
	account := w.bucket.uploadMemory
	for w.pendingPartCount == maxPartConcurrency || w.pendingPartCount > 0 && account.GetUsedBytes()+int64(computePartBytes(len(w.parts))) > account.GetLimitBytes() {
		w.waitForParts(1)
	}
}

func (w *s3Writer) waitForParts(partCount int) {
	for range partCount {
		<-w.partEnds
		w.pendingPartCount--
	}
}

// getChecksumAlgorithm returns the algorithm for a multipart upload, where the SDK chooses none. A bucket
// with Object Lock refuses parts without a checksum.
func (w *s3Writer) getChecksumAlgorithm() types.ChecksumAlgorithm {
	if w.bucket.client.Options().RequestChecksumCalculation == aws.RequestChecksumCalculationWhenRequired {
		return ""
	}
	return types.ChecksumAlgorithmCrc32
}

func (w *s3Writer) startUpload() error {
	s := w.bucket
	output, tryCount, err := runRequest(w.ctx, s, hedged, func(ctx context.Context) (*s3.CreateMultipartUploadOutput, error) {
		return s.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
			Bucket: &s.bucketName, Key: s.getKey(w.name), ChecksumAlgorithm: w.getChecksumAlgorithm(), ServerSideEncryption: s.encryption, SSEKMSKeyId: s.kmsKeyID,
		})
	})
	if err != nil {
		return err
	}
	w.uploadID = output.UploadId
	if tryCount > 1 {
		// A try whose response was lost has left an upload. It has no parts, so a failure here costs nothing.
		_ = s.abortUploads(w.ctx, w.name, func(name, uploadID string) bool { return name == w.name && uploadID != aws.ToString(w.uploadID) })
	}
	return nil
}

// startPart sends w.part in the background, and replaces it with an empty one.
func (w *s3Writer) startPart() {
	if w.uploadID == nil {
		if err := w.startUpload(); err != nil {
			w.cancel(err)
			return
		}
	}
	w.partsMutex.Lock()
	w.parts = append(w.parts, types.CompletedPart{})
	number := int32(len(w.parts))
	w.partsMutex.Unlock()
	s, part, uploadID, ctx := w.bucket, w.part, w.uploadID, w.part.limitSendRate(w.ctx)
	w.part = &s3Part{account: s.uploadMemory}
	w.pendingPartCount++
	go func() {
		defer func() {
			part.releaseChunks()
			w.partEnds <- struct{}{}
		}()
		// With SSE-KMS each try gives the part another ETag, so a parallel one could invalidate the result.
		output, _, err := runRequest(ctx, s, sequential, func(ctx context.Context) (*s3.UploadPartOutput, error) {
			return s.client.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &s.bucketName, Key: s.getKey(w.name), UploadId: uploadID, PartNumber: &number, ChecksumAlgorithm: w.getChecksumAlgorithm(), Body: part.newReader(),
			})
		})
		if err != nil {
			w.cancel(err)
			return
		}
		w.partsMutex.Lock()
		defer w.partsMutex.Unlock()
		w.parts[number-1] = types.CompletedPart{PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32}
	}()
}

func (w *s3Writer) Commit() error {
	defer w.Abort()
	if w.uploadID != nil && w.ctx.Err() == nil {
		w.startPart()
		w.waitForParts(w.pendingPartCount) // A failed part cancels w.ctx.
	}
	if err := w.getError(); err != nil {
		return err
	}
	tryCount, err := w.createObject()
	if err == nil {
		w.uploadID = nil
	}
	// The object may be that of an earlier try, whose response was lost.
	code := getS3ErrorCode(err)
	mayBeStored := code == "PreconditionFailed" || code == "NoSuchUpload" || errors.Is(err, errUploadConflict)
	if tryCount > 1 && mayBeStored {
		if isOwn, err := w.isStored(); isOwn || err != nil {
			return err
		}
	}
	return translateS3Error("upload "+w.name, err)
}

func (w *s3Writer) createObject() (tryCount int, err error) {
	s := w.bucket
	if w.uploadID == nil {
		_, tryCount, err = runRequest(w.part.limitSendRate(w.ctx), s, hedged, func(ctx context.Context) (*s3.PutObjectOutput, error) {
			return s.client.PutObject(ctx, &s3.PutObjectInput{
				Bucket: &s.bucketName, Key: s.getKey(w.name), IfNoneMatch: new("*"), ServerSideEncryption: s.encryption, SSEKMSKeyId: s.kmsKeyID, Body: w.part.newReader(),
			})
		})
		return tryCount, err
	}
	_, tryCount, err = runRequest(w.ctx, s, sequential, func(ctx context.Context) (*s3.CompleteMultipartUploadOutput, error) {
		output, err := s.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
			Bucket: &s.bucketName, Key: s.getKey(w.name), IfNoneMatch: new("*"), UploadId: w.uploadID, MultipartUpload: &types.CompletedMultipartUpload{Parts: w.parts},
		})
		if getS3ErrorCode(err) == "ConditionalRequestConflict" {
			return nil, errUploadConflict
		}
		return output, err
	})
	return tryCount, err
}

// isStored reports whether the object has the size and the checksum of what was written.
func (w *s3Writer) isStored() (bool, error) {
	w.part.releaseChunks()
	buffer := make([]byte, min(w.size+1, s3PartBytes))
	w.bucket.uploadMemory.ChargeBytes(int64(len(buffer)))
	defer w.bucket.uploadMemory.ReleaseBytes(int64(len(buffer)))
	var size int64
	var checksum uint32
	for count := len(buffer); count == len(buffer) && size <= w.size; size += int64(count) {
		var err error
		count, err = w.bucket.ReadAt(w.ctx, w.name, buffer, size)
		if err != nil {
			// The error is not wrapped, because a failed upload is no loss of stored data.
			return false, fmt.Errorf("upload %s has an unknown outcome: %s", w.name, err.Error())
		}
		checksum = crc32.Update(checksum, castagnoliTable, buffer[:count])
	}
	return size == w.size && checksum == w.checksum, nil
}

func (w *s3Writer) Abort() {
	w.cancel(fs.ErrClosed)
	uploadID := w.uploadID
	w.uploadID = nil
	w.part.releaseChunks()
	if uploadID == nil {
		return
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		// A part that is still in flight would outlive the abort.
		w.waitForParts(w.pendingPartCount)
		ctx, cancel := context.WithTimeout(context.Background(), s3CleanupTimeout)
		defer cancel()
		_ = w.bucket.abortUpload(ctx, w.name, uploadID)
	}()
	select {
	case <-done:
	case <-time.After(abortTimeout):
	}
}
