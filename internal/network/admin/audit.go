package admin

import (
	"bytes"
	"cmp"
	"encoding/json"
	"log/slog"
	"net/http"
	"regexp"
	"strings"
)

const maxAuditedBytes = 2048

// FailureReporter is a Response that can describe a failed operation, although its status is 200.
type FailureReporter interface {
	// GetFailure returns nil if the operation succeeded.
	GetFailure() error
}

func findFailure[Response any](body []byte) error {
	var response Response
	reporter, isReporter := any(&response).(FailureReporter)
	if !isReporter || json.Unmarshal(body, &response) != nil {
		return nil
	}
	return reporter.GetFailure()
}

// describeRequest encodes the request again, so that unknown fields and escapes hide no secret.
func describeRequest[Request any](body []byte) string {
	var request Request
	if decodeRequest(body, &request) != nil {
		return "invalid"
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(request) // it was decoded from JSON
	return removeURLSecrets(strings.TrimSpace(text.String()))
}

// runAudited logs a POST before it runs, so that a crash cannot hide it, and again with its outcome.
func (s *Server) runAudited(request *http.Request, route *registeredRoute, body []byte) ([]byte, error) {
	ctx := request.Context()
	if route.Method == http.MethodGet || route.IsPolled {
		return s.dispatchRequest(ctx, route, body)
	}
	logger := slog.With("user", GetUserName(ctx), "route", route.getPattern(), "remote", request.RemoteAddr)
	logger.Info("audit", "event", "requested", "request", route.describeRequest(body))
	response, err := s.dispatchRequest(ctx, route, body)
	status := http.StatusOK
	if err != nil {
		status = findStatus(err)
	}
	if failure := cmp.Or(err, route.findFailure(response)); failure != nil {
		logger.Info("audit", "event", "failed", "status", status, "error", removeURLSecrets(failure.Error()))
	} else {
		logger.Info("audit", "event", "succeeded")
	}
	return response, err
}

var (
	urlCredentialsPattern = regexp.MustCompile(`(?i)(://|%3A%2F%2F)(?:[^"\\]|\\.)*(@|%40)`)
	urlParameterPattern   = regexp.MustCompile(`[?&#;][^?&#;="\s]*=(?:[^&"\\\s]|\\[^"])*`)
	// publicParameterPattern matches the parameters of a repository URL that hold no secret.
	publicParameterPattern = regexp.MustCompile(`^.(endpoint|prefix|profile|region|use_path_style)=[^?#;=]*$`)
)

// removeURLSecrets truncates text, and removes credentials that a user put into a repository URL.
func removeURLSecrets(text string) string {
	text = urlParameterPattern.ReplaceAllStringFunc(text, func(parameter string) string {
		if publicParameterPattern.MatchString(parameter) {
			return parameter
		}
		name, _, _ := strings.Cut(parameter, "=")
		return name + "=REDACTED"
	})
	text = urlCredentialsPattern.ReplaceAllString(text, "${1}REDACTED$2")
	return text[:min(len(text), maxAuditedBytes)]
}
