package frontend

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/kv"
	"github.com/lirawell/stillpoint/internal/storage"
)

// replyError is an error reply as the client sees it. Its first word is the error code.
type replyError string

func (e replyError) Error() string { return string(e) }

func newReplyError(format string, values ...any) error {
	return replyError(fmt.Sprintf(format, values...))
}

// The texts of these errors are Valkey's.
const (
	errSyntax           = replyError("ERR syntax error")
	errNotInteger       = replyError("ERR value is not an integer or out of range")
	errCrossSlot        = replyError("CROSSSLOT Keys in request don't hash to the same slot")
	errNotAuthenticated = replyError("NOAUTH Authentication required.")
	errWrongPassword    = replyError("WRONGPASS invalid username-password pair or user is disabled.")
)

const (
	errNoCluster  = replyError("CLUSTERDOWN This node has not joined a cluster; run stillpoint init")
	errCutOff     = replyError("CLUSTERDOWN This node reaches no majority of any of its shards; ask another node")
	errNoRestore  = replyError("LOADING The cluster awaits the restore of stillpoint init --restore-from")
	errStarting   = replyError("LOADING This node is starting")
	errClosing    = replyError("TRYAGAIN Not applied: this node is closing the connection")
	errUnreadable = replyError("TRYAGAIN Not applied: this node could not read its data")
	errUnknown    = replyError("UNKNOWN The write was proposed but is undecided; it may or may not take effect")

	errRepeatedExec = replyError("UNKNOWN This EXEC was not executed, but it may be the resend of one that was, after a WATCH on another connection; a new transaction can start with WATCH")
)

// An overloaded node sends more refusals than other replies, so their encoding and counter are cached.
var (
	overloadReply   = resp.AppendError(nil, translateError(pace.ErrOverloaded, true).Error())
	tryAgainCounter = errorCounter.WithLabelValues("TRYAGAIN")
)

func newArityError(name string) error {
	return newReplyError("ERR wrong number of arguments for '%s' command", name)
}

// translateError returns the reply for an error of a service.
func translateError(err error, isWrite bool) error {
	var reply replyError
	isUndecodable := errors.Is(err, base.ErrCorrupt) || errors.Is(err, base.ErrUnknownVersion)
	switch {
	case errors.As(err, &reply):
		return reply
	case errors.Is(err, storage.ErrUnreadable): // A failed read of a proposed command gives ErrUnknown.
		return errUnreadable
	case errors.Is(err, kv.ErrRepeatedExec):
		return errRepeatedExec
	case (errors.Is(err, multiraft.ErrUnknown) || isUndecodable) && isWrite:
		return errUnknown
	case isUndecodable:
		return errUnreadable
	case errors.Is(err, context.Canceled) && !isWrite:
		return errClosing
	case errors.Is(err, kv.ErrLoading):
		return replyError("LOADING A restore is replacing the contents of the cluster")
	case errors.Is(err, multiraft.ErrUnknown), errors.Is(err, multiraft.ErrNotLeader), errors.Is(err, kv.ErrUnfinishedWatch),
		errors.Is(err, multiraft.ErrNotProposed), errors.Is(err, multiraft.ErrDiskFull), errors.Is(err, kv.ErrConflict), errors.Is(err, pace.ErrOverloaded):
		return replyError("TRYAGAIN Not applied: " + err.Error())
	default:
		return replyError("ERR " + err.Error())
	}
}

// isRefusal reports whether err means that the request was not applied, and may succeed if it is resent.
func isRefusal(err error, isWrite bool) bool {
	if errors.Is(err, pace.ErrOverloaded) {
		return true
	}
	code, _, _ := strings.Cut(translateError(err, isWrite).Error(), " ")
	return code == "TRYAGAIN" || code == "MOVED" || code == "CLUSTERDOWN" || code == "LOADING"
}

// appendErrorReply encodes and counts err. An error of a service is treated as that of a read.
func appendErrorReply(buffer []byte, err error) []byte {
	if errors.Is(err, pace.ErrOverloaded) {
		tryAgainCounter.Inc()
		return append(buffer, overloadReply...)
	}
	text := translateError(err, false).Error()
	code, _, _ := strings.Cut(text, " ")
	errorCounter.WithLabelValues(code).Inc()
	return resp.AppendError(buffer, text)
}
