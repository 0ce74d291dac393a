package rollback

import (
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
)

// waitReason explains to the operator why a disk is not confirmed yet.
type waitReason string

const (
	reasonNoContact     waitReason = "no node that saw this one stop has answered"
	reasonCopy          waitReason = "the data directory is a copy, or the owner or mode of its files was changed"
	reasonBehind        waitReason = "the repository shows that the disk was rolled back, and no node that saw this one stop has answered"
	reasonUnreadRecords waitReason = "the repository has not answered yet"
	reasonJointRollback waitReason = "the disks of this node and of its peers were rolled back together"
)

// evidence is what a starting node knows about a disk that no witness has proved outdated.
type evidence struct {
	Witnesses
	contacts    Contacts
	testimonies map[base.NodeID]testimony
	origins     map[base.NodeID]diskOrigin
	record      recordState
	// isRecordOverdue is set once record has been recordUnread for jointStartTimeout.
	isRecordOverdue bool
	isCopy          bool
	// isOriginalRunning is set in a copy of a running cluster, to which the later records belong.
	isOriginalRunning bool
}

// findAwaited returns the nodes for which the disk still waits, or none if it may be used.
//
// An acknowledged write is lost only if every disk that had it was rolled back. So a disk that is behind the
// records needs each peer to answer with a disk that is not. The exception is a start of the whole cluster from
// copies, which each witness that answers must prove by having been behind the records too. Copied files make a
// disk wait for more answers, but prove nothing about its age.
func (e evidence) findAwaited() ([]base.NodeID, waitReason) {
	if e.record == recordFinal {
		e.contacts.Nodes = e.Peers
	}
	isBehind := e.record == recordAhead
	silent := e.listAwaited(e.isCopy || isBehind, e.contacts, e.testimonies)
	unknown, rolledBack := e.listPeersWith(originUnknown), e.listPeersWith(originBehind, originRolledBack)
	suspect := append(e.listPeersWith(originQuarantined), rolledBack...)
	switch {
	case len(silent) > 0 && e.isCopy:
		return silent, reasonCopy
	case len(silent) > 0 && isBehind:
		return silent, reasonBehind
	case len(silent) > 0:
		return silent, reasonNoContact
	case e.record == recordUnread && e.isRecordOverdue:
		return rolledBack, reasonUnreadRecords
	case e.record == recordUnread:
		return append(suspect, unknown...), reasonUnreadRecords
	case !isBehind || e.isOriginalRunning:
		return nil, ""
	case len(unknown) > 0:
		return unknown, reasonUnreadRecords
	case e.areAllWitnesses(originBehind, originRestored):
		return nil, ""
	}
	return suspect, reasonJointRollback
}

func (e evidence) listPeersWith(origins ...diskOrigin) []base.NodeID {
	return slices.DeleteFunc(slices.Clone(e.Peers), func(node base.NodeID) bool { return !slices.Contains(origins, e.origins[node]) })
}

func (e evidence) listSilentPeers() []base.NodeID {
	return e.listAwaited(false, Contacts{IsRecorded: true}, e.testimonies)
}

// listUnconfirmedPeers returns the peers whose records may know more than their answers.
func (e evidence) listUnconfirmedPeers() []base.NodeID {
	return slices.DeleteFunc(slices.Clone(e.Peers), func(node base.NodeID) bool {
		return e.testimonies[node] == testimonyConfirmed && (e.origins[node] == originIntact || e.origins[node] == originRestored)
	})
}

// areAllWitnesses reports whether each witness that has answered has one of origins.
func (e evidence) areAllWitnesses(origins ...diskOrigin) bool {
	return !slices.ContainsFunc(slices.Concat(e.Peers, e.Voters), func(node base.NodeID) bool {
		return e.testimonies[node] != testimonyNone && !slices.Contains(origins, e.origins[node])
	})
}
