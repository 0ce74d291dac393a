package driver

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const (
	// The body of a read of at least minSlowReadBytes is slow after hedgeDelay plus its time at minBodyBytesPerSecond.
	minSlowReadBytes      = 256 << 10
	minBodyBytesPerSecond = 4 << 20
	// If a second read was slow too, the link is the limit, and the client repeats no slow read for slowLinkDuration.
	slowLinkDuration = time.Minute
)

func (s *s3Bucket) ReadAt(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	read := &rangeRead{bucket: s, name: name, buffer: buffer, offset: offset}
	data, err := read.run(ctx)
	if getS3ErrorCode(err) == "InvalidRange" {
		return 0, nil
	}
	// No try is running, so that of another version of the object cannot overwrite these bytes.
	if len(data) > 0 && &data[0] != &buffer[0] {
		copy(buffer, data)
	}
	return len(data), translateS3Error(name, err)
}

// rangeRead is one call of ReadAt.
type rangeRead struct {
	bucket *s3Bucket
	name   string
	buffer []byte
	offset int64
	// isBufferTaken is set while a try fills buffer, and after one has succeeded. Other tries allocate their own.
	isBufferTaken atomic.Bool
}

// run repeats a slow body once, beside the first, and so on another connection. No try is running when it returns.
func (r *rangeRead) run(ctx context.Context) ([]byte, error) {
	if len(r.buffer) < minSlowReadBytes {
		return r.runRequest(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	slowDuration := hedgeDelay + time.Duration(len(r.buffer))*time.Second/minBodyBytesPerSecond
	var repetition sync.WaitGroup
	var repeated []byte
	repetition.Add(1)
	timer := time.AfterFunc(slowDuration, func() {
		defer repetition.Done()
		if repeated = r.repeatSlowBody(ctx, slowDuration); repeated != nil {
			cancel()
		}
	})
	data, err := r.runRequest(ctx)
	if cancel(); !timer.Stop() {
		repetition.Wait()
	}
	if repeated != nil {
		return repeated, nil
	}
	return data, err
}

// repeatSlowBody returns nil unless one more try succeeds within timeout. A client makes one such try at a time.
func (r *rangeRead) repeatSlowBody(ctx context.Context, timeout time.Duration) []byte {
	isRepeating := &r.bucket.isRepeatingSlowBody
	if !r.isBufferTaken.Load() || !isRepeating.CompareAndSwap(false, true) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	data, err := r.readBody(ctx)
	if err != nil {
		time.AfterFunc(slowLinkDuration, func() { isRepeating.Store(false) })
		return nil
	}
	isRepeating.Store(false)
	return data
}

func (r *rangeRead) runRequest(ctx context.Context) ([]byte, error) {
	data, _, err := runRequest(ctx, r.bucket, hedged, r.readBody)
	return data, err
}

// readBody is one try.
func (r *rangeRead) readBody(ctx context.Context) ([]byte, error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", r.offset, r.offset+int64(max(len(r.buffer), 1))-1)
	output, err := r.bucket.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &r.bucket.bucketName, Key: r.bucket.getKey(r.name), Range: &byteRange})
	if err != nil {
		return nil, err
	}
	defer func() { _ = output.Body.Close() }()
	length, err := getBodyLength(output, r.offset)
	if err != nil {
		return nil, err
	}
	data, ownsBuffer := r.buffer[:min(int64(len(r.buffer)), length)], r.isBufferTaken.CompareAndSwap(false, true)
	if !ownsBuffer {
		data = make([]byte, len(data))
	}
	if _, err := io.ReadFull(output.Body, data); err != nil {
		if ownsBuffer {
			r.isBufferTaken.Store(false)
		}
		return nil, fmt.Errorf("%w at offset %d: %w", errIncompleteBody, r.offset, err)
	}
	// A chunked body ends after its last byte, and its connection is reused only if that end is read.
	_, _ = output.Body.Read(make([]byte, 1))
	return data, nil
}

// getBodyLength returns the length of the response to a request for the bytes from offset.
func getBodyLength(output *s3.GetObjectOutput, offset int64) (int64, error) {
	if output.ContentRange == nil && output.ContentLength != nil && (offset == 0 || *output.ContentLength == 0) {
		return *output.ContentLength, nil
	}
	var first, last int64
	if _, err := fmt.Sscanf(aws.ToString(output.ContentRange), "bytes %d-%d/", &first, &last); err != nil || first != offset {
		return 0, fmt.Errorf("response has the Content-Range %.100q, expected one from byte %d", aws.ToString(output.ContentRange), offset)
	}
	return max(0, last-first+1), nil
}
