package driver_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lirawell/stillpoint/internal/base/memory"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const partBytes = 8 << 20

// startUploadServer returns a client of a server that passes each object or part to receivePart.
func startUploadServer(t *testing.T, account *memory.Account, receivePart func(path string, offset int, data []byte)) driver.Driver {
	setStaticCredentials(t)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		data, err := io.ReadAll(request.Body)
		if request.Method == http.MethodPost {
			_, _ = io.WriteString(response, "<Result><UploadId>1</UploadId></Result>")
		} else if request.Method == http.MethodPut && err == nil {
			partNumber, _ := strconv.Atoi(request.URL.Query().Get("partNumber"))
			receivePart(request.URL.Path, max(partNumber-1, 0)*partBytes, data)
		}
	}))
	t.Cleanup(server.Close)
	store, err := driver.OpenWithAccount(t.Context(), "s3://bucket?region=us-east-1&endpoint="+server.URL, account)
	mustSucceed(t, err)
	return store
}

func TestS3UploadStaysWithinItsMemoryAccount(t *testing.T) {
	object := make([]byte, 5*partBytes+12345)
	_, _ = rand.NewChaCha8([32]byte{}).Read(object)
	for _, limitBytes := range []int64{partBytes / 2, 2 * partBytes} {
		account := memory.NewAccount(limitBytes)
		var storedBytes atomic.Int64
		store := startUploadServer(t, account, func(path string, offset int, data []byte) {
			if path != "/bucket/object" {
				return
			}
			storedBytes.Add(int64(len(data)))
			if usedBytes := account.GetUsedBytes(); usedBytes < int64(len(data)) || usedBytes > max(limitBytes, partBytes) {
				t.Errorf("the account holds %d of %d bytes while a part of %d is in flight", usedBytes, limitBytes, len(data))
			}
			if !bytes.Equal(data, object[offset:min(offset+partBytes, len(object))]) {
				t.Errorf("the part at offset %d differs from the object", offset)
			}
		})
		mustSucceed(t, driver.WriteObject(t.Context(), store, "object", object))
		aborted, err := store.Create(t.Context(), "aborted")
		mustSucceed(t, err)
		_, err = aborted.Write(object[:partBytes])
		mustSucceed(t, err)
		aborted.Abort()
		if storedBytes.Load() != int64(len(object)) || account.GetUsedBytes() != 0 {
			t.Errorf("%d bytes are stored and %d still charged, expected %d and 0", storedBytes.Load(), account.GetUsedBytes(), len(object))
		}
	}
}

func TestStalledS3UploadBlocksNoOtherUpload(t *testing.T) {
	stalledParts, resumed, largeResult := make(chan struct{}, 64), make(chan struct{}), make(chan error)
	store := startUploadServer(t, memory.NewAccount(2*partBytes), func(path string, _ int, _ []byte) {
		if path == "/bucket/large" {
			stalledParts <- struct{}{}
			<-resumed
		}
	})
	object := make([]byte, 3*partBytes)
	go func() { largeResult <- driver.WriteObject(t.Context(), store, "large", object) }()
	<-stalledParts
	<-stalledParts
	otherErr := driver.WriteObject(t.Context(), store, "other", object)
	close(resumed)
	mustSucceed(t, <-largeResult)
	mustSucceed(t, otherErr)
}

func TestS3UploadIsSentAtAboutTheRateOfItsWrites(t *testing.T) {
	const writeInterval, minSendDuration = 10 * time.Millisecond, 100 * time.Millisecond
	writer, err := startUploadServer(t, nil, func(string, int, []byte) {}).Create(t.Context(), "object")
	mustSucceed(t, err)
	for data := range slices.Chunk(make([]byte, 4<<20), 256<<10) {
		_, err := writer.Write(data)
		mustSucceed(t, err)
		time.Sleep(writeInterval)
	}
	startTime := time.Now()
	mustSucceed(t, writer.Commit())
	if duration := time.Since(startTime); duration < minSendDuration {
		t.Errorf("16 writes at intervals of %v were sent in %v, expected at least %v", writeInterval, duration, minSendDuration)
	}
}
