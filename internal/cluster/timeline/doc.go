// Package timeline lets only one history of a cluster serve. `node accept-disk` and the re-forming of the system group can break
// that group's log, so each starts a timeline with a random id. models/timelines checks these rules.
//
//  1. Prepare (branch.go, acceptance.go). Each member stores the proposed id. An accepted disk takes part in no shard until it
//     has the last log entries of its peers, and its silent peers are excluded.
//  2. Append (branch.go). The entry is created only if the head is unchanged, and its coordinator has stopped.
//  3. Adopt (keeper.go). Only a disk that has stored the id enters the timeline. Its lease does not.
//  4. Wait (lease/timeline.go). The timeline answers no client until the leases from before the append have ended.
//  5. Head (keeper.go). Every timeline other than the head is superseded. A node stores that result, and exits.
//  6. Outage (lease/head_check.go). A failed read of the register keeps the stored result.
//  7. Handshake (handshake.go). Peers need the same timeline.
package timeline
