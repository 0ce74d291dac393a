package rollback

import (
	"errors"

	"github.com/lirawell/stillpoint/internal/base"
)

// ErrDiverged means that a group has committed other entries in place of some that this node applied.
var ErrDiverged = errors.New("this node has writes that the cluster lost, because a majority served from a rolled-back disk while it was absent")

// EntryID identifies one entry of a group's log.
type EntryID struct {
	Group       base.GroupID
	Index, Term uint64
}

// Contacts lists the peers that were exchanging messages with a node when it last heard any, up to the
// end of its log. Had the node replicated for another second, one of its witnesses would know a later sequence.
type Contacts struct {
	Nodes []base.NodeID
	// IsRecorded is unset for an empty log and for a log of release 0.1.
	IsRecorded bool
}
