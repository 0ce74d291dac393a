package auth

import (
	"errors"
	"net/url"
	"slices"
	"strings"
)

// keyPrefixesDirective starts the line of a confined user. Releases without key prefixes read that line as a
// comment, so they load the file and refuse the user. The password hash ends the line, so a truncated
// line is malformed instead of having a shorter prefix.
const keyPrefixesDirective = "#!key-prefixes="

// KeyPrefixes confines a user to the keys and transaction ids that start with one of its elements.
// The nil value permits all of them.
type KeyPrefixes []string

// Permits reports whether key is inside the confinement.
func (p KeyPrefixes) Permits(key []byte) bool {
	for _, prefix := range p {
		if len(key) >= len(prefix) && string(key[:len(prefix)]) == prefix {
			return true
		}
	}
	return p == nil
}

// Intersect returns the prefixes of the keys that both p and other permit.
func (p KeyPrefixes) Intersect(other KeyPrefixes) KeyPrefixes {
	if p == nil && other == nil {
		return nil
	}
	common := KeyPrefixes{}
	for _, prefix := range slices.Concat(p, other) {
		if p.Permits([]byte(prefix)) && other.Permits([]byte(prefix)) && !slices.Contains(common, prefix) {
			common = append(common, prefix)
		}
	}
	return common
}

// Validate checks the prefixes of a user who has roles.
func (p KeyPrefixes) Validate(roles Role) error {
	if slices.Contains(p, "") {
		return errors.New("a key prefix must not be empty")
	}
	if p != nil && roles&RoleAdmin != 0 {
		return errors.New("a user with key prefixes cannot have the role admin, which can restore and read all keys")
	}
	return nil
}

// formatDirective returns the text that precedes the user name in a users file.
func (p KeyPrefixes) formatDirective() string {
	if p == nil {
		return ""
	}
	escaped := make([]string, len(p))
	for index, prefix := range p {
		escaped[index] = url.PathEscape(prefix)
	}
	return keyPrefixesDirective + strings.Join(escaped, ",") + " "
}

// cutKeyPrefixes separates the result of formatDirective from the rest of line.
func cutKeyPrefixes(line string) (prefixes KeyPrefixes, rest string, err error) {
	rest, isConfined := strings.CutPrefix(line, keyPrefixesDirective)
	if !isConfined {
		return nil, line, nil
	}
	list, rest, _ := strings.Cut(rest, " ")
	for escaped := range strings.SplitSeq(list, ",") {
		prefix, err := url.PathUnescape(escaped)
		if err != nil {
			return nil, rest, errors.New("a key prefix has an invalid percent-encoding")
		}
		prefixes = append(prefixes, prefix)
	}
	return prefixes, rest, nil
}
