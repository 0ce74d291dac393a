//go:build external

package s3test

import (
	"net/http"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// PrefixLimit is the requests per second that a partition of a bucket accepts. Reads are GET and HEAD.
type PrefixLimit struct{ ReadsPerSecond, WritesPerSecond int }

// AmazonPrefixLimit is that of Amazon S3, with which a Proxy starts.
var AmazonPrefixLimit = PrefixLimit{ReadsPerSecond: 5500, WritesPerSecond: 3500}

type partitionKey struct {
	bucket, prefix string
	isRead         bool
}

// SetPrefixLimit makes the proxy answer requests beyond limit with SlowDown. The keys with the same first component, and so
// all objects of a repository, share one partition, as they do in a bucket that Amazon has not split yet.
func (p *Proxy) SetPrefixLimit(limit PrefixLimit) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.prefixLimit, p.limiters = limit, map[partitionKey]*rate.Limiter{}
}

// admitRequest needs p.mutex. A partition accepts a burst of one second's requests.
func (p *Proxy) admitRequest(request *http.Request) bool {
	bucket, name, _ := strings.Cut(strings.TrimPrefix(request.URL.Path, "/"), "/")
	prefix, _, _ := strings.Cut(name+request.URL.Query().Get("prefix"), "/")
	key, limit := partitionKey{bucket, prefix, request.Method == http.MethodGet || request.Method == http.MethodHead}, p.prefixLimit.WritesPerSecond
	if key.isRead {
		limit = p.prefixLimit.ReadsPerSecond
	}
	if p.limiters[key] == nil {
		p.limiters[key] = rate.NewLimiter(rate.Every(time.Second/time.Duration(limit)), limit)
	}
	return p.limiters[key].Allow()
}
