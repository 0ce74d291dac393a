package identity

import (
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

// waitReason explains to the operator why a process does not take part yet.
type waitReason string

const (
	reasonOtherProcess     waitReason = "another process answers at this server's advertised peer address"
	reasonUnreachable      waitReason = "this server cannot be reached at its advertised peer address"
	reasonNoContact        waitReason = "no node that saw this one stop has answered"
	reasonCopy             waitReason = "the data directory is a copy, or the owner or mode of its files was changed"
	reasonBehind           waitReason = "a later node or the repository shows that the disk was rolled back"
	reasonJointRollback    waitReason = "a later node or the repository shows that the disks of this node and of its peers were rolled back together"
	reasonVotersBehind     waitReason = "a later node or the repository shows that the disks of the system group were rolled back"
	reasonUnreadRecords    waitReason = "the repository has not answered yet"
	reasonNoRepository     waitReason = "a peer is silent and the repository is unavailable"
	reasonUnacceptedClaim  waitReason = "no peer has stored this start"
	reasonObservation      waitReason = "a peer is silent"
	reasonLaterCopy        waitReason = "a later copy of a shard has writes that this disk lacks"
	reasonUncheckedWitness waitReason = "a starting peer has seen a later state of this disk"
	reasonLaterGeneration  waitReason = "the disk was copied after a restore, and those of the system group before it"
	reasonMove             waitReason = "the node has a new peer address"
)

// wait is the action that ends a round. nodes are those whose answers would end the wait, and may be empty.
type wait struct {
	reason waitReason
	nodes  []base.NodeID
}

// describe returns the reason, what the node waits for, and what an operator can do.
func (w wait) describe() string {
	var awaited string
	switch {
	case w.reason == reasonOtherProcess, w.reason == reasonUnreachable:
		awaited = "until that address leads to it; correct --advertise-host or the DNS record"
	case w.reason == reasonMove:
		awaited = fmt.Sprintf("until its witnesses have not heard from the former one for %v", moveDelay)
	case w.reason == reasonLaterCopy:
		awaited = fmt.Sprintf("for nodes %v before it leads that shard; start them, or, only if they are lost, "+
			"run `stillpoint node accept-disk` on this node, which gives up those writes", w.nodes)
	case w.reason == reasonUncheckedWitness:
		awaited = fmt.Sprintf("until nodes %v have compared their own disks with the repository, or for %v", w.nodes, jointStartTimeout)
	case w.reason == reasonLaterGeneration:
		awaited = "for an operator; the cluster continues from before the restore, so start this server on an empty data directory, or all nodes on later copies"
	case w.reason == reasonObservation:
		awaited = fmt.Sprintf("for nodes %v, or until the repository has shown no running coordinator for %v", w.nodes, witness.ObservationDuration)
	case w.reason == reasonVotersBehind:
		awaited = fmt.Sprintf("for nodes %v; give them their current disks, or run `stillpoint node accept-disk` on them", w.nodes)
	case w.reason == reasonUnreadRecords, w.reason == reasonNoRepository:
		awaited = fmt.Sprintf("for nodes %v, or the repository, to confirm that its disk is current; mount or repair the repository, or, "+
			"only if it is lost, run `stillpoint node accept-disk` on this node", w.nodes)
	case w.reason == reasonJointRollback, len(w.nodes) == 0:
		awaited = "for an operator; start it on its current disk, or run `stillpoint node accept-disk` to give up the later writes"
	default:
		awaited = fmt.Sprintf("for nodes %v to confirm that its disk is current; start them, or, only if they are lost, "+
			"run `stillpoint node accept-disk` on this node, which gives up any write that only they have", w.nodes)
	}
	if slices.Contains([]waitReason{reasonOtherProcess, reasonUnreachable, reasonObservation, reasonBehind, reasonJointRollback, reasonVotersBehind}, w.reason) {
		awaited += "; if this is a copy of the cluster, stop the server and run `stillpoint node fork` instead"
	}
	return fmt.Sprintf("%s, so the node waits %s", w.reason, awaited)
}
