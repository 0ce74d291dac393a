package admin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

const (
	healthyBody = "ok\n"
	// probeStagger is how long one address may stay silent before the next is probed as well.
	probeStagger = 100 * time.Millisecond
	// probeTimeout is how long a node may stay silent before a request to it is abandoned.
	probeTimeout  = 3 * time.Second
	probeInterval = 500 * time.Millisecond
	retryDelay    = 100 * time.Millisecond
	// wrongAddressTimeout replaces RetryTimeout while no address has ever answered and none is merely
	// silent, which usually means that the addresses are wrong. It covers the restart of a server.
	wrongAddressTimeout = 5 * time.Second
	maxResponseBytes    = 256 << 20
)

// ClientOptions configures a Client.
type ClientOptions struct {
	// Addresses are HOST:PORT pairs, optionally after "http://" or "https://".
	Addresses []string
	// ClusterID, if set, excludes all other clusters. Otherwise the addresses must be in one cluster.
	ClusterID string
	// AcceptsUnknownAddresses lets a POST proceed although a silent address is unknown to the cluster that answers.
	// It is for test harnesses, which own all the addresses that they list.
	AcceptsUnknownAddresses bool
	// TLS turns on HTTPS if it is not nil.
	TLS            *tls.Config
	User, Password string
	// RetryTimeout limits how long one call retries while the cluster is unavailable. The default is 20 s.
	RetryTimeout time.Duration
	// Dial, if set, replaces net.Dialer.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// Client calls routes on whichever of its addresses responds. It is safe for concurrent use.
type Client struct {
	options        ClientOptions
	baseURLs       []string
	http           *http.Transport
	preferredIndex atomic.Int64
	cluster        atomic.Pointer[boundCluster]
	// isAddressPlausible is set once a probe has succeeded or timed out.
	isAddressPlausible atomic.Bool
	// These two control checkSilentAddresses.
	refusesUnknownAddresses, hasWarned atomic.Bool
}

// NewClient validates options. It does not connect.
func NewClient(options ClientOptions) (*Client, error) {
	options.RetryTimeout = cmp.Or(options.RetryTimeout, 20*time.Second)
	if options.Dial == nil {
		options.Dial = (&net.Dialer{Timeout: probeTimeout}).DialContext
	}
	client := &Client{options: options, http: &http.Transport{
		DialContext:         options.Dial,
		TLSClientConfig:     options.TLS,
		TLSHandshakeTimeout: 2 * probeTimeout,
		IdleConnTimeout:     idleTimeout / 2,
	}}
	client.SelectCluster(strings.TrimSpace(options.ClusterID))
	for _, address := range options.Addresses {
		address = strings.TrimSuffix(strings.TrimSpace(address), "/")
		if address == "" {
			continue
		}
		if strings.Contains(address, "@") {
			return nil, errors.New("an admin address must not contain credentials; give --user and --password-file")
		}
		scheme := "http://"
		if options.TLS != nil || strings.HasPrefix(address, "https://") {
			scheme = "https://"
		}
		hostPort := strings.TrimPrefix(strings.TrimPrefix(address, "http://"), "https://")
		host, port, err := net.SplitHostPort(hostPort)
		if _, portErr := net.LookupPort("tcp", port); err != nil || portErr != nil || port == "" {
			return nil, fmt.Errorf("invalid admin address %q: expected HOST:PORT", address)
		}
		client.baseURLs = append(client.baseURLs, scheme+net.JoinHostPort(cmp.Or(host, "127.0.0.1"), port))
	}
	if len(client.baseURLs) == 0 {
		return nil, errors.New("no admin address is given")
	}
	return client, nil
}

// SendsPasswordInPlaintext reports whether a password would cross a network without TLS.
func (c *Client) SendsPasswordInPlaintext() bool {
	for _, baseURL := range c.baseURLs {
		hostPort, isPlaintext := strings.CutPrefix(baseURL, "http://")
		if host, _, _ := net.SplitHostPort(hostPort); isPlaintext && c.options.Password != "" && !auth.IsLoopbackHost(host) {
			return true
		}
	}
	return false
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

func (c *Client) call(ctx context.Context, method, target string, body []byte, isRepeatable bool) ([]byte, error) {
	ctx, failingSince := context.WithValue(ctx, headerIDContextKey{}, rand.Text()), time.Now()
	for {
		index, err := c.findResponsiveNode(ctx)
		if err == nil {
			err = c.checkSilentAddresses(ctx, index, method)
			if err != nil {
				c.preferNextNode(index)
			}
		}
		if slices.Contains([]int{http.StatusMisdirectedRequest, http.StatusUnauthorized, http.StatusForbidden}, findStatus(err)) {
			return nil, err
		}
		if err == nil {
			startTime := time.Now()
			var response []byte
			response, err = c.sendWhileResponsive(ctx, method, index, target, body)
			_, isAnswered := errors.AsType[*statusError](err)
			switch {
			case err == nil:
				return response, nil
			case ctx.Err() != nil:
				// A node that is cut off from the coordinator still answers probes, so the caller's retry tries another.
				c.preferNextNode(index)
				return nil, ctx.Err()
			case isAnswered && !errors.Is(err, ErrUnavailable):
				return nil, err
			case !isAnswered && !isRepeatable:
				return nil, Errorf(ErrOutcomeUnknown, "the request may or may not have taken effect: %w", err)
			}
			c.preferNextNode(index)
			// A long request that was interrupted gets the whole RetryTimeout again.
			if time.Since(startTime) > 3*probeTimeout {
				failingSince = time.Now()
			}
		}
		timeout := c.options.RetryTimeout
		if !c.isAddressPlausible.Load() {
			timeout = min(timeout, wrongAddressTimeout)
		}
		if time.Since(failingSince) >= timeout {
			return nil, Errorf(ErrUnavailable, "%w", err)
		}
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%w; last error: %w", ctx.Err(), err)
		case <-time.After(retryDelay):
		}
	}
}

func (c *Client) preferNextNode(index int) {
	c.preferredIndex.Store(int64(index+1) % int64(len(c.baseURLs)))
}

// findResponsiveNode probes the addresses in overlapping sequence, and returns the first to answer.
func (c *Client) findResponsiveNode(ctx context.Context) (int, error) {
	if c.GetClusterID() == "" {
		return c.identifyCluster(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan probeResult, len(c.baseURLs))
	firstIndex := int(c.preferredIndex.Load())
	var failures []error
	for startedCount := 0; len(failures) < len(c.baseURLs); {
		var stagger <-chan time.Time
		if startedCount < len(c.baseURLs) {
			index := (firstIndex + startedCount) % len(c.baseURLs)
			go func() { results <- c.probeNode(ctx, index) }()
			startedCount++
			stagger = time.After(probeStagger)
		}
		select {
		case <-stagger:
		case result := <-results:
			if result.err == nil {
				c.preferredIndex.Store(int64(result.index))
				return result.index, nil
			}
			failures = append(failures, result.err)
		}
	}
	return 0, describeProbeFailures(failures)
}

type probeResult struct {
	index     int
	clusterID string
	err       error
}

func (c *Client) probeNode(ctx context.Context, index int) probeResult {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	body, header, err := c.send(ctx, http.MethodGet, c.baseURLs[index], healthPath, nil)
	if err == nil && string(body) == healthyBody || errors.Is(err, context.DeadlineExceeded) {
		c.isAddressPlausible.Store(true)
	}
	if err == nil && string(body) != healthyBody {
		err = errors.New("not a Stillpoint admin port")
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", c.baseURLs[index], err)
	}
	return probeResult{index, header.Get(clusterHeader), err}
}

func (c *Client) sendWhileResponsive(ctx context.Context, method string, index int, target string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeInterval):
			}
			if errors.Is(c.probeNode(ctx, index).err, context.DeadlineExceeded) {
				cancel(fmt.Errorf("%s stopped responding for %v", c.baseURLs[index], probeTimeout))
			}
		}
	}()
	response, _, err := c.send(ctx, method, c.baseURLs[index], target, body)
	return response, err
}

func (c *Client) send(ctx context.Context, method, baseURL, target string, body []byte) ([]byte, http.Header, error) {
	request, err := http.NewRequestWithContext(ctx, method, baseURL+target, bytes.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	if method == http.MethodPost {
		request.Header.Set("Content-Type", "application/json")
		headerID, _ := ctx.Value(headerIDContextKey{}).(string)
		request.Header.Set(requestHeader, headerID)
	}
	if id := c.GetClusterID(); id != "" {
		request.Header.Set(clusterHeader, id)
	}
	if c.options.User != "" && target != healthPath {
		request.SetBasicAuth(c.options.User, c.options.Password)
	}
	response, err := c.http.RoundTrip(request)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, maxResponseBytes))
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode == http.StatusOK {
		return body, response.Header, nil
	}
	statusErr := &statusError{status: response.StatusCode, joiningClusterID: response.Header.Get(joiningClusterHeader)}
	if bytes.Contains(body, []byte("HTTP request to an HTTPS server")) {
		statusErr.Message = "the admin port uses TLS; give --tls-ca"
	} else if json.Unmarshal(body, statusErr) != nil || statusErr.Message == "" {
		statusErr.Message = fmt.Sprintf("%s %s: %s", method, target, response.Status)
		if response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusGatewayTimeout {
			return nil, nil, errors.New(statusErr.Message) // A reverse proxy has lost the node, which has not answered.
		}
	}
	return nil, nil, statusErr
}
