package admin

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
)

// maxAuditedBytes bounds a text in one line. A longer request continues in further lines.
const maxAuditedBytes = 16 << 10

// ProgressReporter is a Response that can describe an operation that has not ended.
type ProgressReporter interface{ IsRunning() bool }

var errRunning = errors.New("the operation has not ended")

// FailureReporter is a Response that can describe a failed operation, although its status is 200.
type FailureReporter interface {
	// GetFailure returns nil if the operation succeeded.
	GetFailure() error
}

func findFailure[Response any](body []byte, isCancellation bool) error {
	var response Response
	_ = json.Unmarshal(body, &response) // It was encoded from this type.
	if reporter, isReporter := any(&response).(ProgressReporter); isReporter && reporter.IsRunning() {
		return errRunning
	}
	if reporter, isReporter := any(&response).(FailureReporter); isReporter && !isCancellation {
		return reporter.GetFailure()
	}
	return nil
}

// normalizeRequest encodes the request again, so that unknown fields and escapes hide no secret.
func normalizeRequest[Request any](body []byte) (string, error) {
	var request Request
	if err := decodeRequest(body, &request); err != nil {
		return "", err
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(request) // it was decoded from JSON
	return strings.TrimSpace(text.String()), nil
}

// runAudited logs a POST before it runs, so that a crash cannot hide it, and again with its outcome.
func (s *Server) runAudited(request *http.Request, route *registeredRoute, body []byte) ([]byte, error) {
	ctx := context.WithValue(request.Context(), headerIDContextKey{}, request.Header.Get(requestHeader))
	if route.Method == http.MethodGet || route.IsPolled {
		return s.dispatchRequest(ctx, route, body)
	}
	logger := slog.With("user", GetUserName(ctx), "route", route.getPattern(), "remote", request.RemoteAddr)
	normalized, _ := route.normalizeRequest(body)
	logRequest(logger, removeURLSecrets(cmp.Or(normalized, "invalid")))
	response, err := s.dispatchRequest(ctx, route, body)
	status := http.StatusOK
	if err != nil {
		status = findStatus(err)
	}
	switch failure := cmp.Or(err, route.findFailure(response)); {
	case failure == nil:
		logger.Info("audit", "event", "succeeded")
	case errors.Is(failure, errRunning):
		logger.Info("audit", "event", "running")
	default:
		event, text := "failed", removeURLSecrets(failure.Error())
		if err != nil && (ctx.Err() != nil || status == http.StatusBadGateway || status == http.StatusServiceUnavailable) {
			event = "unknown"
		}
		logger.Info("audit", "event", event, "status", status, "error", text[:min(len(text), maxAuditedBytes)])
	}
	return response, err
}

// logRequest logs all of text, and splits it only behind a comma if there is one.
func logRequest(logger *slog.Logger, text string) {
	for event := "requested"; text != ""; event = "continued" {
		length := len(text)
		if length > maxAuditedBytes {
			length = cmp.Or(strings.LastIndexByte(text[:maxAuditedBytes], ',')+1, maxAuditedBytes)
		}
		logger.Info("audit", "event", event, "request", text[:length])
		text = text[length:]
	}
}

func auditRefusal(request *http.Request, userName, reason string) {
	route := cmp.Or(request.Pattern, fmt.Sprintf("%s %.128s", request.Method, request.URL.Path))
	slog.Warn("audit", "event", "refused", "user", userName, "route", route, "remote", request.RemoteAddr, "reason", reason)
}

var (
	urlCredentialsPattern = regexp.MustCompile(`(?i)(://|%3A%2F%2F)(?:[^"\\]|\\.)*(@|%40)`)
	secretKeyPattern      = regexp.MustCompile(`(?i)AGE-(SECRET-KEY|PLUGIN)-[\w-]*|-----BEGIN [^"]*PRIVATE KEY[^"]*|MC4CAQAwBQYDK2Vw[\w+/]*|[a-z0-9+/]{86}==`)
	urlParameterPattern   = regexp.MustCompile(`[?&#;][^?&#;="\s]*=(?:[^&"\\\s]|\\[^"])*`)
	// publicParameterPattern matches the parameters of a repository URL that hold no secret.
	publicParameterPattern = regexp.MustCompile(`^.(endpoint|prefix|profile|region|use_path_style)=[^?#;=]*$`)
)

// removeURLSecrets removes credentials that a user put into a repository URL, and secret keys in place of public ones.
func removeURLSecrets(text string) string {
	text = urlParameterPattern.ReplaceAllStringFunc(text, func(parameter string) string {
		if publicParameterPattern.MatchString(parameter) {
			return parameter
		}
		name, _, _ := strings.Cut(parameter, "=")
		return name + "=REDACTED"
	})
	text = urlCredentialsPattern.ReplaceAllString(text, "${1}REDACTED$2")
	return secretKeyPattern.ReplaceAllString(text, "REDACTED")
}
