package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
)

const (
	// requestHeader identifies the resends of one request to a route that has no request_id.
	requestHeader     = "Stillpoint-Request"
	maxRequestIDBytes = 128
	// maxLoggedRequestCount is at least the number of ids that all handlers together remember.
	maxLoggedRequestCount = 1024
	// maxLoggedResponseCount bounds the entries that hold a response.
	maxLoggedResponseCount = 64
)

type (
	headerIDContextKey     struct{}
	hasSucceededContextKey struct{}
)

// CheckNotExecuted fails if the request of ctx is a resend of one that has succeeded. A handler that remembers
// fewer ids than the log calls it before it acts on an id that it does not know.
func CheckNotExecuted(ctx context.Context) error {
	if hasSucceeded, _ := ctx.Value(hasSucceededContextKey{}).(bool); hasSucceeded {
		return Errorf(ErrConflict, "the request with this id was already carried out, and its result is no longer stored; it was not carried out again")
	}
	return nil
}

// LoggedRequest is a recent request with an id. The coordinator stores them, so that an id stands for
// one request on every route.
type LoggedRequest struct {
	ID     string `json:"id"`
	Digest []byte `json:"digest"`
	// Path is set for a route with StoresResponse, and Response once such a request has succeeded.
	Path     string          `json:"path,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
	// HasSucceeded is set once a request to any other route has.
	HasSucceeded bool `json:"has_succeeded,omitempty"`
}

// runIdentified refuses a request whose id was used for another one, and answers the resend of a request
// to a route with StoresResponse.
func (s *Server) runIdentified(ctx context.Context, route *registeredRoute, body []byte) ([]byte, error) {
	if s.options.UpdateRequestLog == nil || route.Method != http.MethodPost || !route.RunsOnCoordinator || route.IsPolled || route.IsReadOnly {
		return route.run(ctx, body)
	}
	request, err := identifyRequest(ctx, route, body)
	if err != nil {
		return nil, err
	}
	if request.ID == "" {
		return route.run(ctx, body)
	}
	if route.StoresResponse {
		route.mutex.Lock()
		defer route.mutex.Unlock()
	}
	stored, isNew, isSuperseded, err := s.addRequest(request)
	switch {
	case err != nil:
		return nil, err
	case !slices.Equal(stored.Digest, request.Digest):
		return nil, Errorf(ErrConflict, "the request id %q was used for another request, so this one was not carried out; give each request its own id", request.ID)
	case stored.Response != nil:
		return stored.Response, nil
	case isSuperseded:
		return nil, Errorf(ErrConflict, "this request may have been carried out, and another one to %s has followed it, so it was not carried out again", route.Path)
	}
	response, err := route.run(context.WithValue(ctx, hasSucceededContextKey{}, stored.HasSucceeded), body)
	var updateErr error
	if err == nil && route.StoresResponse {
		request.Response = response
		updateErr = s.replaceRequest(request.ID, request)
	} else if err == nil && !stored.HasSucceeded {
		request.HasSucceeded = true
		updateErr = s.replaceRequest(request.ID, request)
	} else if err != nil && isNew && isRefusal(route, err) {
		updateErr = s.replaceRequest(request.ID) // The corrected request may have the same id.
	}
	if err == nil {
		err = updateErr
	}
	return response, err
}

// isRefusal reports whether err shows that the request has changed nothing. A route with StoresResponse also
// answers with a conflict if its change applies and is not recorded yet.
func isRefusal(route *registeredRoute, err error) bool {
	status := findStatus(err)
	return status < http.StatusInternalServerError && (status != http.StatusConflict || !route.StoresResponse)
}

func identifyRequest(ctx context.Context, route *registeredRoute, body []byte) (LoggedRequest, error) {
	normalized, err := route.normalizeRequest(body)
	if err != nil {
		return LoggedRequest{}, err
	}
	var identified struct {
		ID string `json:"request_id"`
	}
	var path string
	if route.StoresResponse {
		// A request without an id is logged too, because it supersedes the earlier ones.
		identified.ID, _ = ctx.Value(headerIDContextKey{}).(string)
		identified.ID, path = cmp.Or(identified.ID, rand.Text()), route.Path
	} else if err := json.Unmarshal([]byte(normalized), &identified); err != nil {
		return LoggedRequest{}, err
	}
	if len(identified.ID) > maxRequestIDBytes {
		return LoggedRequest{}, Errorf(ErrInvalid, "request_id has %d bytes, expected at most %d", len(identified.ID), maxRequestIDBytes)
	}
	digest := sha256.Sum256(fmt.Appendf(nil, "%s %s", route.Path, normalized))
	return LoggedRequest{ID: identified.ID, Digest: digest[:15], Path: path}, nil
}

// addRequest stores added, unless its id is in the log. It returns the stored request with that id, and
// whether a later one has the same Path.
func (s *Server) addRequest(added LoggedRequest) (stored LoggedRequest, isNew, isSuperseded bool, err error) {
	err = s.options.UpdateRequestLog(func(log []LoggedRequest) ([]LoggedRequest, bool) {
		if index := slices.IndexFunc(log, func(logged LoggedRequest) bool { return logged.ID == added.ID }); index >= 0 {
			stored = log[index]
			isSuperseded = added.Path != "" && slices.ContainsFunc(log[index+1:], func(later LoggedRequest) bool { return later.Path == added.Path })
			return log, false
		}
		stored, isNew = added, true
		return append(log[max(0, len(log)+1-maxLoggedRequestCount):], added), true
	})
	return stored, isNew, isSuperseded, err
}

// replaceRequest removes the request with id, and appends replacements.
func (s *Server) replaceRequest(id string, replacements ...LoggedRequest) error {
	return s.options.UpdateRequestLog(func(log []LoggedRequest) ([]LoggedRequest, bool) {
		log = append(slices.DeleteFunc(log, func(logged LoggedRequest) bool { return logged.ID == id }), replacements...)
		responseCount := 0
		for index := range slices.Backward(log) {
			if log[index].Response == nil {
				continue
			}
			responseCount++
			if responseCount > maxLoggedResponseCount {
				log[index].Response = json.RawMessage("{}") // Its resend still does not run.
			}
		}
		return log, true
	})
}
