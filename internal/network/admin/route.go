// Package admin serves and calls the HTTP/JSON API of a node's admin port.
//
// A feature declares each endpoint once, as a Route, and uses that value on both sides:
//
//	var MoveShard = admin.Route[MoveRequest, admin.Empty]{
//		Method: http.MethodPost, Path: "/v1/shards/move", Role: auth.RoleAdmin, RunsOnCoordinator: true,
//	}
//	MoveShard.Handle(server, func(ctx context.Context, request MoveRequest) (admin.Empty, error) { ... })
//	_, err := MoveShard.Call(ctx, client, MoveRequest{...})
package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// Empty is the request or the response of a route that has none.
type Empty struct{}

// Route describes one endpoint. Request is a struct: the JSON body of a POST, or the query
// parameters of a GET (scalar fields only). A POST is written to the audit log with its request,
// so requests hold no secrets.
type Route[Request, Response any] struct {
	// Method is http.MethodGet for routes that change nothing, and http.MethodPost for all others.
	Method string
	// Path has no wildcards.
	Path string
	// Role is required of the user. auth.RoleAny admits every authenticated user.
	Role auth.Role
	// RunsOnCoordinator makes every other node forward the request to the coordinator.
	RunsOnCoordinator bool
	// IsIdempotent lets the client resend a POST whose outcome is unknown, at any address.
	IsIdempotent bool
	// IsPolled exempts a POST that only reports progress from the audit log.
	IsPolled bool
	// IsCancellation means that the call has succeeded if its response describes a failed operation.
	IsCancellation bool
	// IsReadOnly marks a POST that changes nothing, and so does not use up its request_id.
	IsReadOnly bool
	// StoresResponse makes a POST without a request_id act once: a resend by Call gets the stored response.
	StoresResponse bool
	// RequiredFields must be in the body of a POST, because their zero value has a meaning.
	RequiredFields []string
}

// Handle registers the route's handler. ctx ends when the client disconnects, and carries the user
// (GetUserName). An error has status 500 unless it wraps one of this package's sentinel errors.
func (r Route[Request, Response]) Handle(server *Server, handler func(ctx context.Context, request Request) (Response, error)) {
	server.addRoute(r.bindHandler(handler))
}

// HandleWithoutUser is Handle for requests that carry their own proof, in place of a user with Role. The node that
// receives one calls authenticate before it forwards or handles it.
func (r Route[Request, Response]) HandleWithoutUser(server *Server, authenticate func(Request) error, handler func(context.Context, Request) (Response, error)) {
	route := r.bindHandler(handler)
	route.authenticate = func(body []byte) error {
		var request Request
		if err := decodeRequest(body, &request); err != nil {
			return err
		}
		return authenticate(request)
	}
	server.addRoute(route)
}

func (r Route[Request, Response]) bindHandler(handler func(context.Context, Request) (Response, error)) *registeredRoute {
	return &registeredRoute{
		Route:            Route[Empty, Empty](r),
		requestType:      reflect.TypeFor[Request](),
		normalizeRequest: normalizeRequest[Request],
		findFailure:      func(body []byte) error { return findFailure[Response](body, r.IsCancellation) },
		run: func(ctx context.Context, body []byte) ([]byte, error) {
			var request Request
			if err := cmp.Or(decodeRequest(body, &request), checkRequiredFields(body, r.RequiredFields)); err != nil {
				return nil, err
			}
			response, err := handler(ctx, request)
			if err != nil {
				return nil, err
			}
			return json.Marshal(response)
		},
	}
}

// Call sends the request to a responsive node, and waits for as long as that node stays responsive.
// It retries on ErrUnavailable, and after a lost connection if the route is idempotent.
func (r Route[Request, Response]) Call(ctx context.Context, client *Client, request Request) (Response, error) {
	var response Response
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	target := r.Path
	if r.Method == http.MethodGet {
		target, err = appendQuery(target, body)
		if err != nil {
			return response, err
		}
		body = nil
	}
	body, err = client.call(ctx, r.Method, target, body, r.isRepeatable())
	if err != nil {
		return response, err
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return response, fmt.Errorf("decode response of %s: %w", r.Path, err)
	}
	return response, nil
}

func (r Route[Request, Response]) isRepeatable() bool {
	return r.IsIdempotent || r.Method == http.MethodGet
}

func decodeRequest[Request any](body []byte, request *Request) error {
	decoder := json.NewDecoder(bytes.NewReader(body))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(request); err != nil && !errors.Is(err, io.EOF) {
		return Errorf(ErrInvalid, "invalid request: %w", err)
	}
	if _, err := decoder.Token(); !errors.Is(err, io.EOF) {
		return Errorf(ErrInvalid, "invalid request: data follows the JSON object")
	}
	return nil
}

func checkRequiredFields(body []byte, names []string) error {
	if len(names) == 0 {
		return nil
	}
	var fields map[string]*json.RawMessage
	_ = json.Unmarshal(body, &fields) // Any other body has no field.
	for _, name := range names {
		isPresent := false
		for field, value := range fields {
			isPresent = isPresent || value != nil && strings.EqualFold(field, name)
		}
		if !isPresent {
			return Errorf(ErrInvalid, "invalid request: the field %q is required", name)
		}
	}
	return nil
}

func appendQuery(path string, body []byte) (string, error) {
	var fields map[string]json.RawMessage
	if err := json.Unmarshal(body, &fields); err != nil || len(fields) == 0 {
		return path, err
	}
	query := url.Values{}
	for name, value := range fields {
		var text string
		if json.Unmarshal(value, &text) != nil {
			text = string(value)
		}
		if string(value) != "null" {
			query.Set(name, text)
		}
	}
	return path + "?" + query.Encode(), nil
}

// convertQuery returns the JSON object that query represents, given the field types of requestType.
func convertQuery(query url.Values, requestType reflect.Type) ([]byte, error) {
	literalKinds := []reflect.Kind{reflect.Bool, reflect.Float64}
	fields := map[string]json.RawMessage{}
	for name, values := range query {
		if len(values) > 1 {
			return nil, Errorf(ErrInvalid, "invalid request: parameter %q has %d values, expected one", name, len(values))
		}
		fields[name], _ = json.Marshal(query.Get(name))
	}
	for _, field := range reflect.VisibleFields(requestType) {
		name, _, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name == "" {
			name = field.Name
		}
		zero := reflect.Zero(field.Type)
		isLiteral := zero.CanInt() || zero.CanUint() || slices.Contains(literalKinds, zero.Kind())
		if value := []byte(query.Get(name)); isLiteral && json.Valid(value) {
			fields[name] = value
		}
	}
	return json.Marshal(fields)
}
