package admin

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"net/url"
	"reflect"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/net/netutil"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/auth"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	maxRequestBytes    = 1 << 20
	maxConnections     = 1024
	requestReadTimeout = 10 * time.Second
	idleTimeout        = 2 * time.Minute
	healthPath         = "/healthz"
)

// Options configures a Server.
type Options struct {
	Security auth.Security
	// AllowedHosts are the DNS names that a request's Host header may have while TLS is off, besides
	// "localhost" and IP addresses. Other names are refused, which defeats DNS rebinding.
	AllowedHosts []string
	// Transport carries forwarded requests. It may be nil if no route runs on the coordinator.
	Transport *transport.Transport
	// GetCoordinator returns the last known coordinator, which may be this node, or 0. It must be cheap.
	GetCoordinator func() base.NodeID
	// GetClusterID returns the id of the node's cluster, or "" before it has joined one.
	GetClusterID func() string
	// GetJoiningClusterID returns the id of the cluster that a node without one waits to join, or "". It may be nil.
	GetJoiningClusterID func() string
	// ListAdminAddresses returns the admin addresses of the cluster's present and former nodes. It may be nil.
	ListAdminAddresses func() NodeAddresses
	// UpdateRequestLog atomically edits the coordinator's recent requests, oldest first. It may be nil.
	UpdateRequestLog func(edit func([]LoggedRequest) (_ []LoggedRequest, isChanged bool)) error
	// CheckReady returns why /readyz fails, or nil.
	CheckReady func() error
	// RetryableErrors are answered like ErrUnavailable on idempotent routes, and like
	// ErrOutcomeUnknown on the others. The node lists its "not the coordinator" error here.
	RetryableErrors []error
}

// Server is the admin port of one node. Routes may be added while it serves.
type Server struct {
	options    Options
	mux        *http.ServeMux
	http       *http.Server
	routes     sync.Map // "METHOD path" to *registeredRoute
	isStarting atomic.Bool
	// roles maps every pattern that needs a role, plain handlers included, to that auth.Role.
	roles sync.Map
}

// ListRoutes returns the name of the required role by pattern, such as "GET /v1/status".
var ListRoutes = Route[Empty, map[string]string]{Method: http.MethodGet, Path: "/v1/routes", Role: auth.RoleAny}

type registeredRoute struct {
	Route[Empty, Empty]
	requestType reflect.Type
	// mutex serializes the requests of a route with StoresResponse.
	mutex            sync.Mutex
	normalizeRequest func(body []byte) (string, error)
	findFailure      func(response []byte) error
	run              func(ctx context.Context, body []byte) ([]byte, error)
}

func (r *registeredRoute) getPattern() string { return r.Method + " " + r.Path }

// NewServer returns a server with /healthz, /readyz, /metrics and /debug/pprof/.
func NewServer(options Options) *Server {
	s := &Server{options: options, mux: http.NewServeMux()}
	s.http = &http.Server{
		Handler:           s.refuseForeignPages(s.refuseOtherClusters(http.HandlerFunc(s.serveRequest))),
		ReadHeaderTimeout: requestReadTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	s.mux.HandleFunc("GET "+healthPath, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, healthyBody)
	})
	s.mux.HandleFunc("GET /readyz", s.serveReadiness)
	s.HandleHTTP("GET /metrics", auth.RoleAny, promhttp.Handler())
	s.HandleHTTP("GET /debug/pprof/", auth.RoleAdmin, http.HandlerFunc(pprof.Index))
	s.HandleHTTP("GET /debug/pprof/profile", auth.RoleAdmin, http.HandlerFunc(pprof.Profile))
	s.HandleHTTP("GET /debug/pprof/trace", auth.RoleAdmin, http.HandlerFunc(pprof.Trace))
	if options.Transport != nil {
		forwardMethod.Handle(options.Transport, s.serveForwardedRequest)
		probeMethod.Handle(options.Transport, func(context.Context, base.NodeID, Empty) (Empty, error) { return Empty{}, nil })
	}
	ListRoutes.Handle(s, func(context.Context, Empty) (map[string]string, error) {
		if s.isStarting.Load() {
			return nil, Errorf(ErrUnavailable, "the node is starting, and has not added all routes")
		}
		roleNames := map[string]string{}
		for pattern, role := range s.roles.Range {
			roleNames[pattern.(string)] = role.(auth.Role).String()
		}
		return roleNames, nil
	})
	if options.ListAdminAddresses != nil {
		listAddressesRoute.Handle(s, func(context.Context, Empty) (NodeAddresses, error) { return options.ListAdminAddresses(), nil })
	}
	s.addFaultRoutes()
	return s
}

// SetStarting makes unknown paths answer 503 instead of 404 while the node is still adding routes.
func (s *Server) SetStarting(isStarting bool) { s.isStarting.Store(isStarting) }

// Serve serves on listener, with TLS if it is configured, and returns nil after Close.
func (s *Server) Serve(listener net.Listener) error {
	// Idle connections must not use up the descriptors that the log and the engine need.
	var fileLimit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit); err != nil {
		return fmt.Errorf("read the limit of open files: %w", err)
	}
	listener = netutil.LimitListener(listener, int(min(maxConnections, fileLimit.Cur/16)))
	if config := s.options.Security.Certificates.NewServerConfig(); config != nil {
		listener = tls.NewListener(listener, config)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve admin port: %w", err)
	}
	return nil
}

// Close closes the listener and all connections.
func (s *Server) Close() error { return s.http.Close() }

// HandleHTTP registers a plain handler, such as the console's files, under an http.ServeMux pattern.
func (s *Server) HandleHTTP(pattern string, role auth.Role, handler http.Handler) {
	if role == 0 {
		panic(fmt.Sprintf("admin route %q has no role", pattern))
	}
	s.roles.Store(pattern, role)
	s.mux.Handle(pattern, s.requireRole(role, handler))
}

func (s *Server) serveRequest(writer http.ResponseWriter, request *http.Request) {
	if _, pattern := s.mux.Handler(request); s.isStarting.Load() && pattern == "" {
		writeError(writer, s.appendReadiness(Errorf(ErrUnavailable, "the node is starting")))
		return
	}
	s.mux.ServeHTTP(writer, request)
}

func (s *Server) checkReady() error {
	if s.options.CheckReady == nil {
		return nil
	}
	return s.options.CheckReady()
}

// appendReadiness adds why this node is not ready, which is often why it cannot serve a request.
func (s *Server) appendReadiness(err error) error {
	if cause := s.checkReady(); cause != nil {
		return fmt.Errorf("%w; %s", err, cause.Error())
	}
	return err
}

func (s *Server) serveReadiness(writer http.ResponseWriter, _ *http.Request) {
	if err := s.checkReady(); err != nil {
		writeError(writer, Errorf(ErrUnavailable, "not ready: %w", err))
		return
	}
	_, _ = io.WriteString(writer, healthyBody)
}

func (s *Server) addRoute(route *registeredRoute) {
	if route.Method != http.MethodGet && route.Method != http.MethodPost {
		panic(fmt.Sprintf("admin route %s has method %q, expected GET or POST", route.Path, route.Method))
	}
	s.routes.Store(route.getPattern(), route)
	s.HandleHTTP(route.getPattern(), route.Role, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := readRequest(writer, request, route)
		if err == nil {
			body, err = s.runAudited(request, route, body)
		} else if route.Method == http.MethodPost {
			auditRefusal(request, GetUserName(request.Context()), removeURLSecrets(err.Error()))
		}
		if err != nil {
			writeError(writer, err)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_, _ = writer.Write(append(body, '\n'))
	}))
}

func readRequest(writer http.ResponseWriter, request *http.Request, route *registeredRoute) ([]byte, error) {
	if route.Method == http.MethodGet {
		query, err := url.ParseQuery(request.URL.RawQuery)
		if err != nil {
			return nil, Errorf(ErrInvalid, "invalid request: %w", err)
		}
		return convertQuery(query, route.requestType)
	}
	if request.URL.RawQuery != "" {
		return nil, Errorf(ErrInvalid, "invalid request: a POST takes its parameters in the JSON object, not in the query")
	}
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(requestReadTimeout))
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxRequestBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		return nil, Errorf(ErrTooLarge, "the request body exceeds %d bytes", maxRequestBytes)
	}
	if err != nil {
		return nil, Errorf(ErrInvalid, "read request body: %w", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}

func (s *Server) runLocally(ctx context.Context, route *registeredRoute, body []byte) ([]byte, error) {
	body, err := s.runIdentified(ctx, route, body)
	if err == nil || findStatus(err) != http.StatusInternalServerError {
		return body, err
	}
	for _, retryable := range s.options.RetryableErrors {
		if errors.Is(err, retryable) {
			return nil, route.describeInterruption(err)
		}
	}
	return nil, err
}

func (r *registeredRoute) describeInterruption(cause error) error {
	if r.isRepeatable() {
		return Errorf(ErrUnavailable, "%w", cause)
	}
	return Errorf(ErrOutcomeUnknown, "the request may or may not have taken effect: %w", cause)
}

func writeError(writer http.ResponseWriter, err error) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(findStatus(err))
	_ = json.NewEncoder(writer).Encode(statusError{Message: err.Error()})
}
