package admin

import (
	"errors"
	"fmt"
	"net/http"
)

// Sentinel errors select the HTTP status on the server, and match with errors.Is on the client.
var (
	ErrInvalid         = errors.New("invalid request")         // 400
	ErrUnauthenticated = errors.New("authentication required") // 401
	ErrForbidden       = errors.New("permission denied")       // 403
	ErrNotFound        = errors.New("not found")               // 404
	ErrConflict        = errors.New("conflict")                // 409
	ErrTooLarge        = errors.New("request too large")       // 413
	// ErrWrongCluster means that an address belongs to another cluster than the intended one.
	ErrWrongCluster = errors.New("wrong cluster") // 421
	// ErrOutcomeUnknown means that the request may or may not have taken effect.
	ErrOutcomeUnknown = errors.New("outcome unknown") // 502
	// ErrUnavailable means that sending the request again is safe and may succeed. The client does so.
	ErrUnavailable = errors.New("unavailable") // 503
)

var errorStatuses = []struct {
	sentinel error
	status   int
}{
	{ErrInvalid, http.StatusBadRequest},
	{ErrUnauthenticated, http.StatusUnauthorized},
	{ErrForbidden, http.StatusForbidden},
	{ErrNotFound, http.StatusNotFound},
	{ErrConflict, http.StatusConflict},
	{ErrTooLarge, http.StatusRequestEntityTooLarge},
	{ErrWrongCluster, http.StatusMisdirectedRequest},
	{ErrOutcomeUnknown, http.StatusBadGateway},
	{ErrUnavailable, http.StatusServiceUnavailable},
}

// statusError is the JSON body of every error response.
type statusError struct {
	Message string `json:"error"`
	status  int
	cause   error
	// joiningClusterID is the joiningClusterHeader of a response.
	joiningClusterID string
}

func (e *statusError) Error() string { return e.Message }
func (e *statusError) Unwrap() error { return e.cause }

func (e *statusError) Is(target error) bool {
	for _, entry := range errorStatuses {
		if entry.status == e.status {
			return entry.sentinel == target
		}
	}
	return false
}

// Errorf formats an error that matches sentinel without repeating its text.
func Errorf(sentinel error, format string, arguments ...any) error {
	cause := fmt.Errorf(format, arguments...)
	return &statusError{Message: cause.Error(), status: findStatus(sentinel), cause: cause}
}

func findStatus(err error) int {
	if statusErr, hasStatus := errors.AsType[*statusError](err); hasStatus {
		return statusErr.status
	}
	for _, entry := range errorStatuses {
		if errors.Is(err, entry.sentinel) {
			return entry.status
		}
	}
	return http.StatusInternalServerError
}
