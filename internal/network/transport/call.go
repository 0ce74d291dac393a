package transport

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
)

// Calls are HTTP/1.1 requests with JSON bodies on connections that passed the peer handshake.
// net/http supplies the connection pool and cancellation.
const (
	// callIdleTimeout bounds the connections of a node that many others call rarely, such as the coordinator.
	callIdleTimeout = 5 * time.Second
	// nodeHostSuffix marks a URL host as a node id. The top-level domain is reserved (RFC 2606).
	nodeHostSuffix = ".node.invalid"
	// clusterHeader has the caller's cluster id. Either end may have joined a cluster since the handshake.
	clusterHeader = "Stillpoint-Cluster"
)

// Method is a typed remote call. Request and Response are encoded as JSON. A field that the reader
// does not know fails the call with base.ErrUnknownVersion, so a new field needs omitzero and must
// stay zero until the cluster version permits it. Declare a method once:
//
//	var joinMethod = transport.Method[JoinRequest, JoinResponse]{Name: "cluster.join"}
type Method[Request, Response any] struct {
	Name string
	// IsProbe keeps a failed call out of TakeSuspects, so that it causes no further probes.
	IsProbe bool
}

type callHandler func(ctx context.Context, from base.NodeID, request []byte) ([]byte, error)

// RemoteError is an error that the handler of a call returned.
type RemoteError struct {
	Message string `json:"message"`
	// Causes has the code of every base.CodedError in the handler's error tree.
	Causes []string `json:"causes"`
}

func newRemoteError(err error) *RemoteError {
	return &RemoteError{Message: err.Error(), Causes: listCauses(err, false)}
}

func (e *RemoteError) Error() string { return e.Message }

// Is makes errors.Is find the handler's coded errors. No other error matches: a release may reword it,
// and ErrUnreachable or base.ErrCorrupt would be taken for the caller's own.
func (e *RemoteError) Is(target error) bool {
	coded, isCoded := target.(*base.CodedError)
	return isCoded && slices.Contains(e.Causes, coded.Code)
}

// ListErrorCodes returns the code of each base.CodedError that matches err, including those of a refused handshake.
func ListErrorCodes(err error) []string { return listCauses(err, true) }

func listCauses(err error, includesRefusals bool) (causes []string) {
	switch wrapper := err.(type) { //nolint:errorlint // This walks the tree one level at a time.
	case *base.CodedError:
		causes = append(causes, wrapper.Code)
	case *RemoteError:
		causes = append(causes, wrapper.Causes...)
	case refusalError:
		if includesRefusals {
			causes = append(causes, wrapper.cause.Causes...)
		}
	case interface{ Unwrap() error }:
		causes = append(causes, listCauses(wrapper.Unwrap(), includesRefusals)...)
	case interface{ Unwrap() []error }:
		for _, cause := range wrapper.Unwrap() {
			causes = append(causes, listCauses(cause, includesRefusals)...)
		}
	}
	return causes
}

func decodeMessage[Message any](body []byte, message *Message) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(message); err != nil {
		return fmt.Errorf("%w: %w", err, base.ErrUnknownVersion)
	}
	return nil
}

// Handle sets the method's handler on t. ctx ends when the caller cancels or disconnects. from is
// 0 for a caller without an id in this cluster.
func (m Method[Request, Response]) Handle(t *Transport, handler func(ctx context.Context, from base.NodeID, request Request) (Response, error)) {
	t.callHandlers.Store(m.Name, callHandler(func(ctx context.Context, from base.NodeID, body []byte) ([]byte, error) {
		var request Request
		if err := decodeMessage(body, &request); err != nil {
			return nil, fmt.Errorf("decode request of %s: %w", m.Name, err)
		}
		response, err := handler(ctx, from, request)
		if err != nil {
			return nil, err
		}
		return json.Marshal(response)
	}))
}

// Call runs the method at most once on a node, which may be this one. ctx is its only timeout. The
// error is a *RemoteError if the handler failed, and wraps ErrUnreachable if the handler did not run.
func (m Method[Request, Response]) Call(ctx context.Context, t *Transport, to base.NodeID, request Request) (Response, error) {
	response, err := m.CallAddress(ctx, t, strconv.FormatUint(uint64(to), 10)+nodeHostSuffix, request)
	if _, isRemote := errors.AsType[*RemoteError](err); !isRemote && !m.IsProbe {
		t.FailureDetector.recordFailure(to, err)
	}
	return response, err
}

// CallAddress is like Call, for a peer address. Either end may still be without an identity.
func (m Method[Request, Response]) CallAddress(ctx context.Context, t *Transport, address string, request Request) (Response, error) {
	var response Response
	body, err := json.Marshal(request)
	if err != nil {
		return response, fmt.Errorf("encode request of %s: %w", m.Name, err)
	}
	body, err = t.call(ctx, address, m.Name, body)
	if err == nil {
		err = decodeMessage(body, &response)
	}
	if _, isRemote := errors.AsType[*RemoteError](err); err != nil && !isRemote {
		if node, isNode := strings.CutSuffix(address, nodeHostSuffix); isNode {
			address = "node " + node
		}
		err = fmt.Errorf("call %s on %s: %w", m.Name, address, err)
	}
	return response, err
}

func (t *Transport) call(ctx context.Context, host, method string, body []byte) ([]byte, error) {
	if self := t.GetNodeID(); host == strconv.FormatUint(uint64(self), 10)+nodeHostSuffix && self != 0 {
		return t.runHandler(ctx, self, method, body)
	}
	target := url.URL{Scheme: "http", Host: host, Path: "/" + method}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, target.String(), bytes.NewReader(body))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, err)
	}
	request.Header.Set(clusterHeader, t.identity.Load().clusterID)
	response, err := t.callClient.Load().RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	body, err = io.ReadAll(http.MaxBytesReader(nil, response.Body, MaxPayloadBytes))
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusOK:
		return body, nil
	case http.StatusNotFound:
		return nil, ErrNoHandler
	case http.StatusMisdirectedRequest:
		return nil, fmt.Errorf("%w: %w", ErrUnreachable, ErrOtherCluster)
	}
	remoteErr := &RemoteError{}
	if err := json.Unmarshal(body, remoteErr); err != nil {
		return nil, fmt.Errorf("decode response with status %d: %w", response.StatusCode, err)
	}
	return nil, remoteErr
}

// ErrNoHandler means that the callee is starting, or is of a release without the method.
var ErrNoHandler = fmt.Errorf("%w: the method has no handler yet", ErrUnreachable)

// runHandler returns ErrNoHandler or a *RemoteError on failure.
func (t *Transport) runHandler(ctx context.Context, from base.NodeID, method string, body []byte) ([]byte, error) {
	handler, isPresent := t.callHandlers.Load(method)
	if !isPresent {
		return nil, ErrNoHandler
	}
	body, err := handler.(callHandler)(ctx, from, body)
	if err != nil {
		return nil, newRemoteError(err)
	}
	return body, nil
}

type peerContextKey struct{}

func (t *Transport) serveCall(writer http.ResponseWriter, request *http.Request) {
	connection := request.Context().Value(peerContextKey{}).(acceptedConnection)
	method, maxRequestBytes := strings.TrimPrefix(request.URL.Path, "/"), int64(MaxPayloadBytes)
	if connection.restrictedMethod != "" {
		maxRequestBytes = maxRestrictedRequestBytes
		if method != connection.restrictedMethod {
			panic(http.ErrAbortHandler)
		}
	}
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	if caller, own := request.Header.Get(clusterHeader), t.identity.Load().clusterID; caller != "" && own != "" && caller != own {
		writer.Header().Set("Connection", "close")
		writer.WriteHeader(http.StatusMisdirectedRequest)
		return
	}
	from := connection.peer
	if from == 0 && request.Header.Get(clusterHeader) != "" {
		writer.Header().Set("Connection", "close") // The handshake preceded this node's join, and so identified neither end.
	}
	body, err = t.runHandler(request.Context(), from, method, body)
	if remoteErr, isRemote := errors.AsType[*RemoteError](err); isRemote {
		writer.WriteHeader(http.StatusInternalServerError)
		body, _ = json.Marshal(remoteErr)
	} else if err != nil {
		writer.WriteHeader(http.StatusNotFound)
	}
	_, _ = writer.Write(body)
}

// replaceCallClient keeps later calls off every existing connection, including those that are in use.
func (t *Transport) replaceCallClient() {
	previous := t.callClient.Swap(&http.Transport{
		DialContext:         t.dialForCall,
		MaxIdleConnsPerHost: 4,
		IdleConnTimeout:     callIdleTimeout,
		DisableCompression:  true,
	})
	if previous != nil {
		previous.CloseIdleConnections()
	}
}

func (t *Transport) startCalls() {
	t.replaceCallClient()
	t.callListener = &connectionQueue{transport: t, connections: make(chan net.Conn)}
	server := &http.Server{
		Handler:           http.HandlerFunc(t.serveCall),
		ReadHeaderTimeout: time.Minute,
		IdleTimeout:       time.Minute, // the caller closes first, so no request meets a closing connection
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelError),
		BaseContext:       func(net.Listener) context.Context { return t.ctx },
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			return context.WithValue(ctx, peerContextKey{}, connection)
		},
	}
	go func() { _ = server.Serve(t.callListener) }()
}

func (t *Transport) dialForCall(ctx context.Context, _, address string) (net.Conn, error) {
	var connection *connection
	var err error
	if text, _, isNode := strings.Cut(address, nodeHostSuffix); isNode {
		node, _ := strconv.ParseUint(text, 10, 32) // node 0 has no address
		connection, err = t.dialNode(ctx, handshakeRequest{purpose: purposeCall, to: base.NodeID(node)})
	} else {
		connection, err = t.dialAddress(ctx, address, handshakeRequest{purpose: purposeCall, method: t.options.restrictedMethod})
	}
	if err != nil {
		return nil, err
	}
	return t.applyFaults(connection), nil
}

type acceptedConnection struct {
	net.Conn
	peer             base.NodeID
	restrictedMethod string
}

// connectionQueue is the net.Listener through which the HTTP server receives call connections.
type connectionQueue struct {
	transport   *Transport
	connections chan net.Conn
}

func (q *connectionQueue) add(connection *connection) {
	select {
	case q.connections <- acceptedConnection{q.transport.applyFaults(connection), connection.peer, connection.restrictedMethod}:
	case <-q.transport.ctx.Done():
	}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.transport.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error   { return nil }
func (q *connectionQueue) Addr() net.Addr { return q.transport.listener.Addr() }
