package promises

import (
	"bytes"
	"cmp"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// s3Environment gives every child process static credentials, and keeps the AWS SDK from looking for others.
var s3Environment = map[string]string{"AWS_ACCESS_KEY_ID": "test-key", "AWS_SECRET_ACCESS_KEY": "test-secret", "AWS_SESSION_TOKEN": "", "AWS_PROFILE": "",
	"AWS_EC2_METADATA_DISABLED": "true", "AWS_CONFIG_FILE": os.DevNull, "AWS_SHARED_CREDENTIALS_FILE": os.DevNull}

// s3Server serves a directory as an S3 bucket. The checkers read that directory, so the faults reach only the cluster.
type s3Server struct {
	directory, temporaryDirectory, location string
	// isUnreliable fails, loses, delays or truncates a part of the requests. isFrozen delays all until it is cleared.
	isUnreliable, isFrozen, deniesDeletions atomic.Bool

	mutex sync.Mutex
	parts map[string]map[int][]byte // by upload id and part number
}

func startS3Server(t *testing.T, host, directory string) *s3Server {
	s := &s3Server{directory: directory, temporaryDirectory: t.TempDir(), parts: map[string]map[int][]byte{}}
	listener, err := net.Listen("tcp", host+":0")
	requireNoError(t, errors.Join(err, os.MkdirAll(directory, 0o700)))
	httpServer := &httptest.Server{Listener: listener, Config: &http.Server{Handler: s, ReadHeaderTimeout: settleTimeout}}
	httpServer.Start()
	t.Cleanup(func() {
		httpServer.CloseClientConnections()
		httpServer.Close()
	})
	s.location = "s3://bucket/repository?region=us-east-1&endpoint=" + httpServer.URL
	return s
}

func writeS3Error(writer http.ResponseWriter, status int, code string) {
	http.Error(writer, "<Error><Code>"+code+"</Code></Error>", status)
}

func (s *s3Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	// A delayed request is still applied after its sender has given up or died.
	for s.isFrozen.Load() {
		time.Sleep(rand.N(500 * time.Millisecond))
	}
	percentile := 100
	if s.isUnreliable.Load() {
		percentile = rand.N(100)
	}
	switch {
	case percentile < 15:
		writeS3Error(writer, http.StatusServiceUnavailable, "SlowDown")
	case percentile < 20:
		s.applyRequest(httptest.NewRecorder(), request, body)
		writeS3Error(writer, http.StatusInternalServerError, "InternalError")
	case percentile < 25:
		response := httptest.NewRecorder()
		s.applyRequest(response, request, body)
		if length := response.Body.Len(); length > 1 {
			writer.Header().Set("Content-Length", strconv.Itoa(length))
			writer.Header().Set("Content-Range", response.Header().Get("Content-Range"))
			writer.WriteHeader(response.Code)
			_, _ = writer.Write(response.Body.Bytes()[:length/2])
			_ = http.NewResponseController(writer).Flush()
		}
		panic(http.ErrAbortHandler)
	case percentile < 28:
		time.Sleep(rand.N(8 * time.Second))
		fallthrough
	default:
		s.applyRequest(writer, request, body)
	}
}

func (s *s3Server) applyRequest(writer http.ResponseWriter, request *http.Request, body []byte) {
	name, isObject := strings.CutPrefix(path.Clean(request.URL.Path), "/bucket/repository/")
	query, objectPath := request.URL.Query(), filepath.Join(s.directory, name)
	switch {
	case query.Has("list-type"):
		s.listObjects(writer, query)
	case !isObject && query.Has("uploads"):
		fmt.Fprint(writer, "<ListMultipartUploadsResult/>")
	case !isObject:
		writeS3Error(writer, http.StatusNotImplemented, "NotImplemented")
	case query.Has("uploads") || query.Has("uploadId"):
		s.applyMultipartRequest(writer, request.Method, query, objectPath, body)
	case request.Method == http.MethodPut:
		s.createObject(writer, objectPath, body)
	case request.Method == http.MethodDelete && s.deniesDeletions.Load():
		writeS3Error(writer, http.StatusForbidden, "AccessDenied")
	case request.Method == http.MethodDelete:
		_ = os.Remove(objectPath) // S3 reports no absent object.
		writer.WriteHeader(http.StatusNoContent)
	default:
		file, err := os.Open(objectPath)
		if err != nil {
			writeS3Error(writer, http.StatusNotFound, "NoSuchKey")
			return
		}
		defer file.Close()
		var offset int64
		_, err = fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-", &offset)
		if size, _ := file.Seek(0, io.SeekEnd); err == nil && offset >= size {
			writeS3Error(writer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
			return
		}
		writer.Header().Set("Content-Type", "application/octet-stream")
		http.ServeContent(writer, request, "", processStart, file)
	}
}

// createObject treats every upload as one with "If-None-Match: *".
func (s *s3Server) createObject(writer http.ResponseWriter, objectPath string, body []byte) (isCreated bool) {
	temporaryPath := filepath.Join(s.temporaryDirectory, cryptorand.Text())
	defer os.Remove(temporaryPath)
	err := errors.Join(os.WriteFile(temporaryPath, body, 0o600), os.MkdirAll(filepath.Dir(objectPath), 0o700))
	if err == nil {
		err = os.Link(temporaryPath, objectPath)
	}
	if errors.Is(err, fs.ErrExist) {
		writeS3Error(writer, http.StatusPreconditionFailed, "PreconditionFailed")
	} else if err != nil {
		writeS3Error(writer, http.StatusInternalServerError, "InternalError")
	}
	return err == nil
}

func (s *s3Server) applyMultipartRequest(writer http.ResponseWriter, method string, query url.Values, objectPath string, body []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	id := cmp.Or(query.Get("uploadId"), cryptorand.Text())
	switch parts := s.parts[id]; {
	case query.Has("uploads"):
		s.parts[id] = map[int][]byte{}
		fmt.Fprintf(writer, "<InitiateMultipartUploadResult><UploadId>%s</UploadId></InitiateMultipartUploadResult>", id)
	case parts == nil:
		writeS3Error(writer, http.StatusNotFound, "NoSuchUpload")
	case method == http.MethodPut:
		number, _ := strconv.Atoi(query.Get("partNumber"))
		parts[number] = body
		writer.Header().Set("ETag", `"0"`)
	case method == http.MethodDelete:
		delete(s.parts, id)
		writer.WriteHeader(http.StatusNoContent)
	default:
		var contents bytes.Buffer
		for index := range len(parts) {
			contents.Write(parts[index+1])
		}
		if s.createObject(writer, objectPath, contents.Bytes()) {
			delete(s.parts, id)
			fmt.Fprint(writer, "<CompleteMultipartUploadResult></CompleteMultipartUploadResult>")
		}
	}
}

// listObjects returns short and empty pages while the server is unreliable, as S3 may.
func (s *s3Server) listObjects(writer http.ResponseWriter, query url.Values) {
	prefix, after := strings.TrimPrefix(query.Get("prefix"), "repository/"), strings.TrimPrefix(query.Get("continuation-token"), "after:")
	var names []string
	sizes := map[string]int64{}
	_ = fs.WalkDir(os.DirFS(s.directory), path.Dir(prefix), func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.HasPrefix(name, prefix) && name > after && !strings.HasSuffix(name, ".tmp") {
			if info, err := entry.Info(); err == nil {
				names, sizes[name] = append(names, name), info.Size()
			}
		}
		return nil // An absent directory has no objects.
	})
	slices.Sort(names)
	pageSize, _ := strconv.Atoi(cmp.Or(query.Get("max-keys"), "1000"))
	if s.isUnreliable.Load() && rand.N(3) == 0 {
		pageSize = min(pageSize, rand.N(3))
	}
	fmt.Fprint(writer, "<ListBucketResult>")
	for _, name := range names[:min(pageSize, len(names))] {
		fmt.Fprintf(writer, "<Contents><Key>repository/%s</Key><Size>%d</Size><LastModified>2027-01-01T00:00:00Z</LastModified></Contents>", name, sizes[name])
		after = name
	}
	if len(names) > pageSize {
		fmt.Fprintf(writer, "<NextContinuationToken>after:%s</NextContinuationToken>", after)
	}
	fmt.Fprintf(writer, "<IsTruncated>%t</IsTruncated></ListBucketResult>", len(names) > pageSize)
}
