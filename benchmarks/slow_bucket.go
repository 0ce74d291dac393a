package main

import (
	"encoding/xml"
	"io/fs"
	"net/http"
	"strings"
	"sync"
	"time"
)

// The time to the first byte of a request, and the bandwidth of one connection.
const (
	bucketLatency            = 50 * time.Millisecond
	connectionBytesPerSecond = 90e6
)

// slowBucket serves files as the read-only S3 bucket "seeds", with the latency of S3 and a limit on the total bandwidth.
type slowBucket struct {
	files          fs.FS
	bytesPerSecond float64

	mutex                   sync.Mutex
	idleTime                time.Time
	requestCount, byteCount int
}

type listedObject struct {
	Key  string
	Size int64
}

func (b *slowBucket) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	b.mutex.Lock()
	b.requestCount++
	b.mutex.Unlock()
	time.Sleep(bucketLatency)
	name, query := strings.TrimPrefix(request.URL.Path, "/seeds/"), request.URL.Query()
	switch _, err := fs.Stat(b.files, name); {
	case query.Has("versions"):
		http.Error(writer, "<Error><Code>MethodNotAllowed</Code></Error>", http.StatusMethodNotAllowed)
	case query.Has("list-type"):
		b.writeListing(writer, query.Get("prefix"))
	case err != nil:
		http.Error(writer, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
	default:
		http.ServeFileFS(&throttledResponse{writer, b, time.Now()}, request, b.files, name)
	}
}

// writeListing ignores errors, which make the restore fail.
func (b *slowBucket) writeListing(writer http.ResponseWriter, prefix string) {
	var listing struct {
		XMLName  xml.Name `xml:"ListBucketResult"`
		Contents []listedObject
	}
	_ = fs.WalkDir(b.files, ".", func(path string, _ fs.DirEntry, _ error) error {
		info, err := fs.Stat(b.files, path)
		if err == nil && !info.IsDir() && strings.HasPrefix(path, prefix) {
			listing.Contents = append(listing.Contents, listedObject{path, info.Size()})
		}
		return err
	})
	_ = xml.NewEncoder(writer).Encode(listing)
}

// reserveBandwidth returns when byteCount further bytes have passed. A short credit makes up for late timers.
func (b *slowBucket) reserveBandwidth(byteCount int) time.Time {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if earliest := time.Now().Add(-bucketLatency / 5); b.idleTime.Before(earliest) {
		b.idleTime = earliest
	}
	b.byteCount, b.idleTime = b.byteCount+byteCount, b.idleTime.Add(time.Duration(float64(byteCount)/b.bytesPerSecond*1e9))
	return b.idleTime
}

type throttledResponse struct {
	http.ResponseWriter
	bucket   *slowBucket
	idleTime time.Time
}

func (r *throttledResponse) Write(data []byte) (int, error) {
	r.idleTime = r.idleTime.Add(time.Duration(float64(len(data)) / connectionBytesPerSecond * 1e9))
	time.Sleep(max(time.Until(r.bucket.reserveBandwidth(len(data))), time.Until(r.idleTime)))
	return r.ResponseWriter.Write(data)
}
