package admin

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/transport"
)

const (
	coordinatorCheckInterval = 100 * time.Millisecond
	// coordinatorSilenceTimeout ends a forwarded request whose coordinator answers no probe.
	coordinatorSilenceTimeout = 5 * time.Second
)

// forwardedRequest was authorized by the sending node. Peers trust each other.
type forwardedRequest struct {
	Pattern  string `json:"pattern"`
	UserName string `json:"user_name"`
	Body     []byte `json:"body"`
	// HeaderID is the value of requestHeader.
	HeaderID string `json:"header_id,omitempty"`
}

type forwardedResponse struct {
	Body         json.RawMessage `json:"body,omitempty"`
	ErrorStatus  int             `json:"error_status,omitempty"`
	ErrorMessage string          `json:"error_message,omitempty"`
}

var forwardMethod = transport.Method[forwardedRequest, forwardedResponse]{Name: "admin.forward"}

var probeMethod = transport.Method[Empty, Empty]{Name: "admin.probe"}

func (s *Server) dispatchRequest(ctx context.Context, route *registeredRoute, body []byte) ([]byte, error) {
	if !route.RunsOnCoordinator {
		return s.runLocally(ctx, route, body)
	}
	coordinator := s.options.GetCoordinator()
	if coordinator == 0 {
		return nil, s.appendReadiness(Errorf(ErrUnavailable, "this node knows no coordinator: the cluster is not initialized (run `stillpoint init`), or the system group has no leader"))
	}
	if coordinator == s.options.Transport.GetNodeID() {
		return s.runLocally(ctx, route, body)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go s.cancelOnNewCoordinator(ctx, coordinator, cancel)
	go s.cancelOnSilence(ctx, coordinator, cancel)
	forwarded := forwardedRequest{Pattern: route.getPattern(), UserName: GetUserName(ctx), Body: body}
	forwarded.HeaderID, _ = ctx.Value(headerIDContextKey{}).(string)
	response, err := forwardMethod.Call(ctx, s.options.Transport, coordinator, forwarded)
	switch {
	case errors.Is(err, transport.ErrUnreachable):
		return nil, s.appendReadiness(Errorf(ErrUnavailable, "forward to the coordinator: %w", err))
	case err != nil:
		return nil, s.appendReadiness(route.describeInterruption(err))
	case response.ErrorStatus != 0:
		return nil, &statusError{Message: response.ErrorMessage, status: response.ErrorStatus}
	}
	return response.Body, nil
}

// cancelOnNewCoordinator ends a call to a coordinator that was frozen or partitioned, and replaced.
func (s *Server) cancelOnNewCoordinator(ctx context.Context, coordinator base.NodeID, cancel context.CancelFunc) {
	ticker := time.NewTicker(coordinatorCheckInterval)
	defer ticker.Stop()
	for s.options.GetCoordinator() == coordinator {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
	cancel()
}

// cancelOnSilence ends a call if this node is cut off, and so would not hear of a new coordinator either.
func (s *Server) cancelOnSilence(ctx context.Context, coordinator base.NodeID, cancel context.CancelFunc) {
	timer := time.AfterFunc(coordinatorSilenceTimeout, cancel)
	defer timer.Stop()
	for syncutil.Sleep(ctx, probeInterval) == nil {
		if _, err := probeMethod.Call(ctx, s.options.Transport, coordinator, Empty{}); err == nil {
			timer.Reset(coordinatorSilenceTimeout)
		}
	}
}

func (s *Server) serveForwardedRequest(ctx context.Context, from base.NodeID, request forwardedRequest) (forwardedResponse, error) {
	route, isPresent := s.routes.Load(request.Pattern)
	var body []byte
	var err error
	switch self := s.options.Transport.GetNodeID(); {
	case from == 0:
		err = Errorf(ErrForbidden, "only a member of the cluster can forward admin requests")
	case !isPresent:
		err = Errorf(ErrUnavailable, "node %d does not serve %s", self, request.Pattern)
	case s.options.GetCoordinator() != self:
		err = Errorf(ErrUnavailable, "node %d is not the coordinator", self)
	default:
		ctx = context.WithValue(ctx, headerIDContextKey{}, request.HeaderID)
		body, err = s.runLocally(context.WithValue(ctx, userContextKey{}, request.UserName), route.(*registeredRoute), request.Body)
	}
	if err != nil {
		return forwardedResponse{ErrorStatus: findStatus(err), ErrorMessage: err.Error()}, nil
	}
	return forwardedResponse{Body: body}, nil
}
