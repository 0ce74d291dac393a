// Package auth holds a node's security settings: certificates, users and roles.
package auth

import (
	"fmt"
	"strings"
)

// Role is a set of permissions, one bit for each.
type Role uint32

// The roles. RoleWrite includes RoleRead, and RoleAdmin includes all others.
const (
	// RoleAny is held by every authenticated user.
	RoleAny Role = 1 << iota
	// RoleRead reads keys.
	RoleRead
	// RoleWrite changes keys.
	RoleWrite
	// RoleSnapshot takes snapshots.
	RoleSnapshot
	// RoleAdmin restores, deletes snapshots, and changes membership and settings.
	RoleAdmin
)

var namedRoles = []struct {
	name          string
	role, implied Role
}{
	{"read", RoleRead, RoleAny},
	{"write", RoleWrite, RoleAny | RoleRead},
	{"snapshot", RoleSnapshot, RoleAny},
	{"admin", RoleAdmin, RoleAny | RoleRead | RoleWrite | RoleSnapshot},
}

// ParseRoles parses role names in any letter case. The result does not contain implied roles.
func ParseRoles(names []string) (Role, error) {
	var roles Role
	for _, name := range names {
		var match Role
		for _, named := range namedRoles {
			if strings.EqualFold(strings.TrimSpace(name), named.name) {
				match = named.role
			}
		}
		if match == 0 {
			return 0, fmt.Errorf("unknown role %q: expected read, write, snapshot or admin", name)
		}
		roles |= match
	}
	return roles, nil
}

// ListNames returns the names of the roles in the set.
func (r Role) ListNames() []string {
	var names []string
	for _, named := range namedRoles {
		if r&named.role != 0 {
			names = append(names, named.name)
		}
	}
	return names
}

func (r Role) String() string {
	if r == RoleAny {
		return "any"
	}
	return strings.Join(r.ListNames(), ",")
}

func (r Role) addImpliedRoles() Role {
	for _, named := range namedRoles {
		if r&named.role != 0 {
			r |= named.implied
		}
	}
	return r
}
