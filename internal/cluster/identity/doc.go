// Package identity decides whether a node or a whole cluster is a copy, has moved, is outdated or was excluded.
//
// The other packages reach its Guard only through small interfaces: Handshake, membership.InstanceChecker and
// reform.SeparationChecker.
package identity
