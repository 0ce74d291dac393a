package driver

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

const slowObjectBytes = 4 << 20

// bodyRecorder replaces the HTTP transport. It opens no connection.
type bodyRecorder struct {
	onRead      func(byteCount int)
	storedBytes int
}

func (r *bodyRecorder) Do(request *http.Request) (*http.Response, error) {
	buffer, receivedBytes := make([]byte, slowObjectBytes), 0
	for request.Context().Err() == nil {
		count, err := request.Body.Read(buffer)
		receivedBytes += count
		r.onRead(count)
		if errors.Is(err, io.EOF) {
			r.storedBytes = receivedBytes
			return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
		}
	}
	return nil, request.Context().Err()
}

// uploadSlowly writes slowObjectBytes in 160 ms, and commits them.
func (r *bodyRecorder) uploadSlowly(ctx context.Context) error {
	bucket := &s3Bucket{bucketName: "bucket", client: s3.New(s3.Options{Region: "us-east-1", BaseEndpoint: new("http://127.0.0.1"),
		UsePathStyle: true, Credentials: aws.AnonymousCredentials{}, HTTPClient: observedClient{r}})}
	writer, err := bucket.Create(ctx, "object")
	if err != nil {
		return err
	}
	for data := range slices.Chunk(make([]byte, slowObjectBytes), slowObjectBytes/16) {
		if _, err := writer.Write(data); err != nil {
			return err
		}
		time.Sleep(10 * time.Millisecond)
	}
	return writer.Commit()
}

func TestPartIsSentInSmallSteps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxStepBytes = 128 << 10
		bytesByTime, startTime := map[time.Duration]int{}, time.Now()
		recorder := &bodyRecorder{onRead: func(byteCount int) { bytesByTime[time.Since(startTime)] += byteCount }}
		if err := recorder.uploadSlowly(t.Context()); err != nil || recorder.storedBytes != slowObjectBytes {
			t.Fatalf("stored %d bytes with error %v, expected %d", recorder.storedBytes, err, slowObjectBytes)
		}
		for offset, byteCount := range bytesByTime {
			if byteCount > maxStepBytes {
				t.Errorf("%d bytes were sent at %v, expected at most %d", byteCount, offset, maxStepBytes)
			}
		}
		if duration := time.Since(startTime).Round(time.Millisecond); duration != 288*time.Millisecond {
			t.Errorf("the upload took %v, expected 160 ms of writes and 128 ms of sending", duration)
		}
	})
}

func TestCancellationDuringAPacedSendStoresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		recorder := &bodyRecorder{onRead: func(int) { time.AfterFunc(10*time.Millisecond, cancel) }}
		if err := recorder.uploadSlowly(ctx); !errors.Is(err, context.Canceled) || recorder.storedBytes != 0 {
			t.Errorf("stored %d bytes with error %v, expected 0 and context.Canceled", recorder.storedBytes, err)
		}
	})
}
