package frontend

import (
	"sync"

	"golang.org/x/time/rate"
)

// Each refusalClass may log auditBurstCount lines at once, and then auditLinesPerSecond.
const auditLinesPerSecond, auditBurstCount = 1, 20

// refusalClass has its own rate limit, so that the refusals of one client cannot hide those of another user.
// userName is empty or from the users file, which bounds the number of classes.
type refusalClass struct{ userName, reason string }

type refusalLimit struct {
	limiter      *rate.Limiter
	omittedCount int
}

// auditLimiter bounds the rate of the audit lines that clients can cause.
type auditLimiter struct {
	mutex  sync.Mutex
	limits map[refusalClass]*refusalLimit
}

// admitLine reports whether to log a refusal, and how many of its class were omitted since the previous line.
func (l *auditLimiter) admitLine(class refusalClass) (omittedCount int, isAdmitted bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.limits == nil {
		l.limits = map[refusalClass]*refusalLimit{}
	}
	limit := l.limits[class]
	if limit == nil {
		limit = &refusalLimit{limiter: rate.NewLimiter(auditLinesPerSecond, auditBurstCount)}
		l.limits[class] = limit
	}
	if !limit.limiter.Allow() {
		limit.omittedCount++
		return 0, false
	}
	omittedCount, limit.omittedCount = limit.omittedCount, 0
	return omittedCount, true
}

// auditRefusal logs a failed login or a denied command. attributes are as in package slog.
func (c *connection) auditRefusal(userName, reason string, attributes ...any) {
	if omittedCount, isAdmitted := c.server.auditLimiter.admitLine(refusalClass{userName, reason}); isAdmitted {
		common := []any{"event", "refused", "user", userName, "remote", c.socket.RemoteAddr().String(), "reason", reason, "omitted_count", omittedCount}
		c.server.Logger.Warn("audit", append(common, attributes...)...)
	}
}

// auditFailedLogin omits an unknown userName, which may be a password in the wrong argument.
func (c *connection) auditFailedLogin(userName, reason string) {
	if !c.server.Security.Users.HasUser(userName) {
		userName = ""
	}
	c.auditRefusal(userName, reason, "command", "auth")
}
