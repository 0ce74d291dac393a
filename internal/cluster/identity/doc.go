// Package identity decides whether a process may act as the node whose data directory it has. It never guesses
// whether that directory is a copy: the operator declares that. models/identity checks these rules.
//
//  1. Name (declaration.go). A disk is used only under its stored deployment name. Fork and Adopt change that.
//  2. Address (addresses.go). A process takes part only if it answers at its advertised address itself.
//  3. Move delay (start.go). At another address than the listed one, it waits until a quorum has answered for moveDelay.
//  4. Claims (claims.go). A claim is the next number and a random token, stored before it is sent.
//  5. Start (start.go, quorum.go). A quorum of witnesses confirms the disk, and then accepts a claim of the start.
//  6. Rebuild (checker.go). An outdated disk is rebuilt unaided only at its node's listed address.
//  7. First lease (records.go). The coordinator's record shows within seconds that all disks were rolled back.
//  8. Callers (caller_check.go). Data comes only from listed directories, and nothing from a copy made under release 0.2.1.
//  9. Acceptance (acceptance.go). An accepted disk serves only under the rules of package timeline.
package identity
