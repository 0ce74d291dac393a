package admin

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

var refusedRequests = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "stillpoint_admin_refused_requests_total",
	Help: "Admin requests refused, by reason: credentials, role, host or origin.",
}, []string{"reason"})

type (
	userContextKey      struct{}
	localUserContextKey struct{}
)

// GetKeyPrefixes returns the keys that the response to the request of ctx may show: none after forwarding.
func GetKeyPrefixes(ctx context.Context) auth.KeyPrefixes {
	user, _ := ctx.Value(localUserContextKey{}).(*auth.User)
	return user.GetPermissions().KeyPrefixes
}

// GetUserName returns the user of the request that ctx belongs to, also after forwarding.
func GetUserName(ctx context.Context) string {
	name, _ := ctx.Value(userContextKey{}).(string)
	return name
}

// refuseForeignPages keeps other sites' pages in the operator's browser from using the port.
func (s *Server) refuseForeignPages(next http.Handler) http.Handler {
	crossOrigin := http.NewCrossOriginProtection()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		header := writer.Header()
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("X-Frame-Options", "DENY")
		header.Set("Cross-Origin-Resource-Policy", "same-origin")
		header.Set("Cache-Control", "no-store")
		if host := (&url.URL{Host: request.Host}).Hostname(); request.TLS == nil && !s.isAllowedHost(host) {
			logRefusal(request, "", "host")
			writeError(writer, Errorf(ErrForbidden, "host name %q is not allowed without TLS; use the node's IP address or its --advertise-host", host))
			return
		}
		// CrossOriginProtection permits every GET. A profile is a GET that costs CPU, so the only
		// request that another site may cause is navigation to the console.
		site := request.Header.Get("Sec-Fetch-Site")
		isForeignRead := (site == "cross-site" || site == "same-site") &&
			(request.URL.Path != "/" || request.Header.Get("Sec-Fetch-Mode") != "navigate")
		if isForeignRead || crossOrigin.Check(request) != nil {
			logRefusal(request, "", "origin")
			writeError(writer, Errorf(ErrForbidden, "cross-origin browser requests are not allowed"))
			return
		}
		next.ServeHTTP(writer, request)
	})
}

func (s *Server) isAllowedHost(host string) bool {
	return host == "" || auth.IsLoopbackHost(host) || net.ParseIP(host) != nil ||
		slices.ContainsFunc(s.options.AllowedHosts, func(allowed string) bool { return strings.EqualFold(allowed, host) })
}

func (s *Server) requireRole(role auth.Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		user := s.options.Security.Users.GetInitialUser()
		if name, password, hasCredentials := request.BasicAuth(); user == nil && hasCredentials {
			var err error
			user, err = s.options.Security.Users.Authenticate(request.Context(), name, password)
			if errors.Is(err, auth.ErrTooManyLogins) {
				auditRefusal(request, "", err.Error())
				writeError(writer, Errorf(ErrUnavailable, "%w", err))
				return
			}
			if err != nil {
				// The name is not logged, because it may be a password typed into the wrong field.
				logRefusal(request, "", "credentials")
			}
		} else if user == nil && request.Method == http.MethodPost {
			logRefusal(request, "", "credentials")
		}
		if user == nil {
			writer.Header().Set("WWW-Authenticate", `Basic realm="stillpoint", charset="UTF-8"`)
			writeError(writer, Errorf(ErrUnauthenticated, "missing or wrong user name or password; give --user and --password-file"))
			return
		}
		if !user.HasRole(role) {
			logRefusal(request, user.Name, "role")
			writeError(writer, Errorf(ErrForbidden, "user %q lacks the role %q, which %s %s needs", user.Name, role, request.Method, request.URL.Path))
			return
		}
		ctx := context.WithValue(request.Context(), userContextKey{}, user.Name)
		next.ServeHTTP(writer, request.WithContext(context.WithValue(ctx, localUserContextKey{}, user)))
	})
}

func logRefusal(request *http.Request, userName, reason string) {
	refusedRequests.WithLabelValues(reason).Inc()
	auditRefusal(request, userName, reason)
}
