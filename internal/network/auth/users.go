package auth

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

// ErrWrongCredentials is returned for an unknown user and for a wrong password alike.
var ErrWrongCredentials = errors.New("wrong user name or password")

// unknownUserHash makes the refusal of an unknown user take as long as that of a wrong password.
const unknownUserHash = "$2a$10$AAAAAAAAAAAAAAAAAAAAAOAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA"

// Permissions is what a user may do at one instant.
type Permissions struct {
	// roles includes the implied ones.
	roles       Role
	KeyPrefixes KeyPrefixes
}

// noPermissions are those of a nil or removed user.
var noPermissions = &Permissions{KeyPrefixes: KeyPrefixes{}}

// HasRole reports whether the permissions include role.
func (p *Permissions) HasRole(role Role) bool { return p.roles&role == role }

// User is an authenticated identity. Its permissions follow the users file: a user who is removed, or
// whose password changes, loses all of them on existing connections.
type User struct {
	Name         string
	passwordHash string
	permissions  atomic.Pointer[Permissions]
	// verifiedDigest is the keyed digest of the password that bcrypt accepted.
	verifiedDigest atomic.Pointer[[]byte]
}

// GetPermissions is one atomic load. Its result must not be modified. A nil user has no role and no key.
func (u *User) GetPermissions() *Permissions {
	if u == nil {
		return noPermissions
	}
	return u.permissions.Load()
}

// HasRole reports whether the user holds role.
func (u *User) HasRole(role Role) bool { return u.GetPermissions().HasRole(role) }

// Anonymous holds every role. It is the user of a node without a users file.
var Anonymous = func() *User {
	user := &User{Name: "anonymous"}
	user.permissions.Store(Account{Roles: RoleAdmin}.getPermissions())
	return user
}()

// Users authenticates against a users file. A nil *Users means that authentication is off.
type Users struct {
	path           string
	digestKey      []byte
	byName         atomic.Pointer[map[string]*User]
	passwordChecks passwordChecks
}

// LoadUsers reads the users file at path.
func LoadUsers(path string) (*Users, error) {
	users := &Users{path: path, digestKey: []byte(rand.Text())}
	users.byName.Store(&map[string]*User{})
	if err := users.Reload(); err != nil {
		return nil, err
	}
	return users, nil
}

// Reload reads the users file again. After an error the previous users remain in effect, except as
// revokeAccess describes.
func (u *Users) Reload() error {
	accounts, err := ReadAccounts(u.path)
	if malformed, isMalformed := errors.AsType[*malformedFileError](err); isMalformed {
		u.revokeAccess(malformed)
	}
	if err != nil {
		return err
	}
	if len(accounts) == 0 {
		return fmt.Errorf("users file %s defines no user; add one with `stillpoint user add`", u.path)
	}
	previous, next := *u.byName.Load(), make(map[string]*User, len(accounts))
	for _, account := range accounts {
		user := previous[account.Name]
		if user == nil || user.passwordHash != account.PasswordHash {
			user = &User{Name: account.Name, passwordHash: account.PasswordHash}
		}
		user.permissions.Store(account.getPermissions())
		next[account.Name] = user
	}
	u.byName.Store(&next)
	for name, user := range previous {
		if next[name] != user {
			user.permissions.Store(noPermissions)
		}
	}
	return nil
}

// revokeAccess applies the part of a malformed file that takes access away, until a file loads. It
// spares a user whom a malformed line names, and all users if the file has no valid line or ends within
// the line of a known user, as an interrupted copy does.
func (u *Users) revokeAccess(file *malformedFileError) {
	if file.endsInKeyPrefixes {
		return
	}
	for name := range *u.byName.Load() {
		if line := file.unterminatedLine; line != "" && (strings.HasPrefix(name, line) || strings.HasPrefix(line, name+":")) {
			return
		}
	}
	for name, user := range *u.byName.Load() {
		if len(file.accounts) == 0 || slices.Contains(file.words, name) {
			continue
		}
		previous, next := user.GetPermissions(), noPermissions
		for _, account := range file.accounts {
			if account.Name == name && account.PasswordHash == user.passwordHash {
				next = account.getPermissions()
			}
		}
		user.permissions.Store(&Permissions{previous.roles & next.roles, previous.KeyPrefixes.Intersect(next.KeyPrefixes)})
	}
}

// HasUser reports whether the users file defines name.
func (u *Users) HasUser(name string) bool { return u != nil && (*u.byName.Load())[name] != nil }

// GetInitialUser returns the user of a new connection: Anonymous if authentication is off, else nil.
func (u *Users) GetInitialUser() *User {
	if u == nil {
		return Anonymous
	}
	return nil
}

// Authenticate returns the named user if password matches, and Anonymous if authentication is off.
// A password that has not been accepted before blocks for about 60 ms; a repeated one takes 1 µs.
func (u *Users) Authenticate(ctx context.Context, name, password string) (*User, error) {
	if u == nil {
		return Anonymous, nil
	}
	if len(password) > maxPasswordBytes {
		return nil, ErrWrongCredentials
	}
	user := (*u.byName.Load())[name]
	if !user.HasRole(RoleAny) {
		user = nil
	}
	hasher := hmac.New(sha256.New, u.digestKey)
	hasher.Write([]byte(name + ":" + password))
	digest := hasher.Sum(nil)
	if user.hasVerifiedDigest(digest) {
		return user, nil
	}
	hash := unknownUserHash
	if user != nil {
		hash = user.passwordHash
	}
	check, err := u.passwordChecks.startCheck(hash, password, digest)
	if err != nil {
		return nil, err
	}
	select {
	case <-check.done:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if !check.isCorrect || user == nil {
		return nil, ErrWrongCredentials
	}
	user.verifiedDigest.Store(&digest)
	return user, nil
}

func (u *User) hasVerifiedDigest(digest []byte) bool {
	if u == nil {
		return false
	}
	verified := u.verifiedDigest.Load()
	return verified != nil && hmac.Equal(*verified, digest)
}
