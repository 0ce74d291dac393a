//go:build external

package s3test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"testing"

	"golang.org/x/time/rate"
)

// Fault is a documented failure of S3 or of the network.
type Fault string

// The faults. Those up to Archived are error codes, with which the proxy answers in place of the server.
const (
	SlowDown      Fault = "SlowDown"
	InternalError Fault = "InternalError"
	Conflict      Fault = "ConditionalRequestConflict"
	AccessDenied  Fault = "AccessDenied"
	ExpiredToken  Fault = "ExpiredToken"
	Archived      Fault = "InvalidObjectState"
	// Stall never answers.
	Stall Fault = "Stall"
	// LostResponse lets the server apply the request, and then closes the connection.
	LostResponse Fault = "LostResponse"
	// TruncatedBody closes the connection after half of the response, and StalledBody stops there.
	TruncatedBody Fault = "TruncatedBody"
	StalledBody   Fault = "StalledBody"
)

var statusByFault = map[Fault]int{
	SlowDown: http.StatusServiceUnavailable, InternalError: http.StatusInternalServerError, Conflict: http.StatusConflict,
	AccessDenied: http.StatusForbidden, ExpiredToken: http.StatusBadRequest, Archived: http.StatusForbidden,
}

// Rule injects a fault. Each other field narrows the requests that get it, unless it is zero.
type Rule struct {
	Fault Fault
	// Pattern is a regular expression for "METHOD /path?query".
	Pattern     string
	AccessKey   string
	Probability float64
	MaxCount    int
}

// UnreliableRules makes 20% of the requests get SlowDown, 1% stall and 1% lose their response.
var UnreliableRules = []Rule{{Fault: Stall, Probability: 0.01}, {Fault: LostResponse, Probability: 0.01 / 0.99}, {Fault: SlowDown, Probability: 0.2 / 0.98}}

// Statistics counts what has passed a Proxy.
type Statistics struct {
	RequestCountsByMethod          map[string]int
	FaultCounts                    map[Fault]int
	UploadedBytes, DownloadedBytes int64
}

// Proxy forwards requests to a local S3 server, and injects faults.
type Proxy struct {
	// Endpoint is the proxy's URL.
	Endpoint string

	target    *url.URL
	transport *http.Transport
	closed    chan struct{}

	mutex       sync.Mutex
	random      *rand.Rand
	rules       []*activeRule
	statistics  Statistics
	prefixLimit PrefixLimit
	limiters    map[partitionKey]*rate.Limiter
}

type activeRule struct {
	Rule
	pattern *regexp.Regexp
	count   int
}

// StartProxy starts a proxy of s without rules. It stops when the test ends.
func (s *Server) StartProxy(t testing.TB) *Proxy {
	t.Helper()
	target, err := url.Parse(s.Endpoint)
	if err != nil {
		t.Fatal(err)
	}
	proxy := &Proxy{
		target: target, transport: &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}, closed: make(chan struct{}),
		random: rand.New(rand.NewPCG(1, 1)), statistics: Statistics{RequestCountsByMethod: map[string]int{}, FaultCounts: map[Fault]int{}},
	}
	proxy.SetPrefixLimit(AmazonPrefixLimit)
	server := httptest.NewServer(proxy)
	t.Cleanup(func() {
		close(proxy.closed)
		server.CloseClientConnections()
		server.Close()
		proxy.transport.CloseIdleConnections()
	})
	proxy.Endpoint = server.URL
	return proxy
}

// SetRules replaces the rules. A request gets the fault of the first that applies.
func (p *Proxy) SetRules(rules ...Rule) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.rules = nil
	for _, rule := range rules {
		p.rules = append(p.rules, &activeRule{Rule: rule, pattern: regexp.MustCompile(rule.Pattern)})
	}
}

// GetStatistics returns the counts since the start.
func (p *Proxy) GetStatistics() Statistics {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	statistics := p.statistics
	statistics.RequestCountsByMethod, statistics.FaultCounts = maps.Clone(statistics.RequestCountsByMethod), maps.Clone(statistics.FaultCounts)
	return statistics
}

// selectFault counts request, and returns its fault or "".
func (p *Proxy) selectFault(request *http.Request, bodyBytes int) Fault {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.statistics.RequestCountsByMethod[request.Method]++
	p.statistics.UploadedBytes += int64(bodyBytes)
	if !p.admitRequest(request) {
		p.statistics.FaultCounts[SlowDown]++
		return SlowDown
	}
	for _, rule := range p.rules {
		isMatch := rule.pattern.MatchString(request.Method+" "+request.URL.RequestURI()) &&
			(rule.AccessKey == "" || strings.Contains(request.Header.Get("Authorization"), "Credential="+rule.AccessKey+"/"))
		if isMatch && (rule.MaxCount == 0 || rule.count < rule.MaxCount) && (rule.Probability == 0 || p.random.Float64() < rule.Probability) {
			rule.count++
			p.statistics.FaultCounts[rule.Fault]++
			return rule.Fault
		}
	}
	return ""
}

func (p *Proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	body, err := io.ReadAll(request.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	fault := p.selectFault(request, len(body))
	if status := statusByFault[fault]; status != 0 {
		http.Error(writer, fmt.Sprintf("<Error><Code>%s</Code><Message>injected</Message></Error>", fault), status)
		return
	}
	if fault != Stall && p.forwardRequest(writer, request, body, fault) == nil && fault == "" {
		return
	}
	if fault == Stall || fault == StalledBody {
		select {
		case <-request.Context().Done():
		case <-p.closed:
		}
	}
	panic(http.ErrAbortHandler)
}

// forwardRequest sends request to the server, and as much of the response to writer as fault lets through.
func (p *Proxy) forwardRequest(writer http.ResponseWriter, request *http.Request, body []byte, fault Fault) error {
	forwarded := request.Clone(request.Context())
	forwarded.URL.Scheme, forwarded.URL.Host, forwarded.RequestURI, forwarded.Body = p.target.Scheme, p.target.Host, "", http.NoBody
	if len(body) > 0 {
		forwarded.Body = io.NopCloser(bytes.NewReader(body))
	}
	response, err := p.transport.RoundTrip(forwarded)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	if err != nil || fault == LostResponse {
		return err
	}
	if fault != "" {
		data = data[:len(data)/2]
	}
	p.mutex.Lock()
	p.statistics.DownloadedBytes += int64(len(data))
	p.mutex.Unlock()
	maps.Copy(writer.Header(), response.Header)
	writer.WriteHeader(response.StatusCode)
	_, _ = writer.Write(data) // The client may have gone.
	return http.NewResponseController(writer).Flush()
}
