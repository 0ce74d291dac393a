package system

import (
	"errors"
	"fmt"

	"github.com/lirawell/stillpoint/internal/base"
)

var (
	// ErrRemoved means that an operator removed this node from the cluster.
	ErrRemoved = base.NewError("removed", "this node was removed from the cluster")
	// ErrLost means that `shard recover` has re-formed groups of the node without it, or that the cluster was rolled back
	// to before the node joined.
	ErrLost = base.NewError("lost", "`shard recover` or a rollback of the cluster has excluded the node for good; its data directory may hold writes that the cluster lacks, so read it with `stillpoint node dump` before deleting it")
	// ErrRevoked means that a certificate belongs to a node that an operator removed.
	ErrRevoked = errors.New("`node remove` has revoked the certificate; issue one with a new key")
	// ErrNotMember means that the cluster dropped this data directory's node while it was absent.
	ErrNotMember = errors.New("the cluster no longer has this data directory's node")
	// ErrStaysOut is the answer of a node whose Node.StaysOut is set.
	ErrStaysOut = errors.New("the node takes no part, because its disk was copied after a restore that the cluster lacks")
	// ErrCallerNotMember refuses a call from a server that has not joined.
	ErrCallerNotMember = errors.New("the caller is not a member of the cluster")
	// ErrNotInitialized means that this node has not joined a cluster.
	ErrNotInitialized = errors.New("this server has not joined a cluster; run `stillpoint init`, or check its --join addresses")
)

// ErrInvalidRequest is wrapped by errors that repeating the request does not fix.
var ErrInvalidRequest = base.NewError("invalid_request", "invalid request")

// NewInvalidRequestError formats an error that wraps ErrInvalidRequest.
func NewInvalidRequestError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalidRequest, fmt.Sprintf(format, arguments...))
}
