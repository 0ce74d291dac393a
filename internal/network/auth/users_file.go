package auth

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/crypto/bcrypt"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/lirawell/stillpoint/internal/base/durable"
)

const (
	usersFileHeader = "# Stillpoint users, format 1. One user per line: name:roles:bcrypt-hash\n"
	// maxPasswordBytes is the input limit of bcrypt.
	maxPasswordBytes = 72
	minPasswordBytes = 8
)

var userNamePattern = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_.@-]{0,63}$`)

// Account is one line of a users file.
type Account struct {
	Name         string
	Roles        Role
	PasswordHash string
	KeyPrefixes  KeyPrefixes
}

func (a Account) getPermissions() *Permissions {
	return &Permissions{a.Roles.addImpliedRoles(), a.KeyPrefixes}
}

// NewAccount validates its arguments and hashes password.
func NewAccount(name, password string, roles Role) (Account, error) {
	if !userNamePattern.MatchString(name) {
		return Account{}, fmt.Errorf("invalid user name %q: expected 1 to 64 letters, digits or characters of _.@-", name)
	}
	if len(password) < minPasswordBytes || len(password) > maxPasswordBytes {
		return Account{}, fmt.Errorf("the password must have %d to %d bytes", minPasswordBytes, maxPasswordBytes)
	}
	if password != strings.TrimSpace(password) {
		return Account{}, errors.New("the password must not start or end with white space, which a password file ignores")
	}
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.DefaultCost)
	return Account{Name: name, Roles: roles, PasswordHash: string(hash)}, err
}

// ReadTextFile reads a file that a user wrote. A byte-order mark selects the encoding and is removed.
func ReadTextFile(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data)
	if err != nil {
		return "", fmt.Errorf("decode %s: %w", path, err)
	}
	return string(data), nil
}

// ReadPasswordFile returns the only line of the file at path, without surrounding white space.
func ReadPasswordFile(path string) (string, error) {
	text, err := ReadTextFile(path)
	if err != nil {
		return "", fmt.Errorf("read password file: %w", err)
	}
	password := strings.TrimSpace(text)
	if password == "" || strings.ContainsAny(password, "\r\n") {
		return "", fmt.Errorf("password file %s must contain exactly one line", path)
	}
	return password, nil
}

// ReadAccounts reads the users file at path.
func ReadAccounts(path string) ([]Account, error) {
	text, err := ReadTextFile(path)
	if err != nil {
		return nil, fmt.Errorf("read users file: %w", err)
	}
	accounts, err := parseAccounts(text)
	if err != nil {
		return nil, fmt.Errorf("users file %s: %w", path, err)
	}
	return accounts, nil
}

// malformedFileError is the first error of a users file, with what could be read of that file.
type malformedFileError struct {
	error
	accounts []Account
	// words has the first word of each other line, which may be a user name.
	words []string
	// unterminatedLine is the last line, if it is malformed and has no newline.
	unterminatedLine string
	// endsInKeyPrefixes is set if that line ends before its user name.
	endsInKeyPrefixes bool
}

var wordPattern = regexp.MustCompile(`[A-Za-z0-9_.@-]+`)

func parseAccounts(text string) ([]Account, error) {
	text = strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(text)
	var accounts []Account
	var malformed malformedFileError
	isDefined := map[string]bool{}
	for index, line := range strings.Split(text, "\n") {
		line = strings.TrimSpace(line)
		isUnterminated := index == strings.Count(text, "\n")
		isPartOfDirective := isUnterminated && len(line) > len("#") && strings.HasPrefix(keyPrefixesDirective, line)
		if isPartOfDirective {
			line = keyPrefixesDirective
		}
		if line == "" || line[0] == '#' && !strings.HasPrefix(line, keyPrefixesDirective) {
			continue
		}
		prefixes, line, prefixErr := cutKeyPrefixes(line)
		account, err := parseAccount(line)
		account.KeyPrefixes = prefixes
		err = cmp.Or(prefixErr, err, prefixes.Validate(account.Roles))
		if err != nil {
			malformed.words = append(malformed.words, wordPattern.FindString(line))
			if isUnterminated {
				malformed.unterminatedLine, malformed.endsInKeyPrefixes = line, line == ""
			}
		} else if isDefined[account.Name] {
			err = fmt.Errorf("user %q is defined twice", account.Name)
		}
		if err != nil {
			malformed.error = cmp.Or(malformed.error, fmt.Errorf("line %d: %w", index+1, err))
			continue
		}
		isDefined[account.Name] = true
		accounts = append(accounts, account)
	}
	if malformed.error != nil {
		malformed.accounts = accounts
		return nil, &malformed
	}
	return accounts, nil
}

// parseAccount quotes no part of line in its errors, because a malformed line may hold a password.
func parseAccount(line string) (Account, error) {
	fields := strings.Split(line, ":")
	if len(fields) != 3 {
		return Account{}, fmt.Errorf("found %d fields, expected name:roles:bcrypt-hash", len(fields))
	}
	account := Account{Name: strings.TrimSpace(fields[0]), PasswordHash: strings.TrimSpace(fields[2])}
	if !userNamePattern.MatchString(account.Name) {
		return Account{}, errors.New("the user name must be 1 to 64 letters, digits or characters of _.@-")
	}
	var err error
	account.Roles, err = ParseRoles(strings.Split(fields[1], ","))
	if err != nil {
		return Account{}, errors.New("the second field must list roles out of read, write, snapshot and admin")
	}
	if _, err := bcrypt.Cost([]byte(account.PasswordHash)); err != nil || len(account.PasswordHash) != 60 {
		return Account{}, errors.New("the third field is not a bcrypt hash; set the password with `stillpoint user add`")
	}
	return account, nil
}

// LockAccounts excludes other editors of the users file at path, which need not exist, until the result is closed.
func LockAccounts(path string) (io.Closer, error) {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return nil, err
	}
	directory, err := os.Open(filepath.Dir(path)) // Each edit replaces the file itself.
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(directory.Fd()), syscall.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", directory.Name(), err), directory.Close())
	}
	return directory, nil
}

// WriteAccounts atomically replaces the users file at path.
func WriteAccounts(path string, accounts []Account) error {
	text := []byte(usersFileHeader)
	for _, account := range accounts {
		text = fmt.Appendf(text, "%s%s:%s:%s\n", account.KeyPrefixes.formatDirective(), account.Name, account.Roles, account.PasswordHash)
	}
	return writePrivateFile(path, text)
}

// writePrivateFile atomically replaces the file at path, and keeps its owner, group and mode, so
// that a server can still read a file that root has edited. A new file has mode 0600.
func writePrivateFile(path string, data []byte) error {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	if err := durable.CreateDirectory(vfs.Default, filepath.Dir(path)); err != nil {
		return err
	}
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	err = errors.Join(err, copyOwnerAndMode(file, path), durable.SyncAndClose(file, nil))
	if err == nil {
		err = durable.Rename(file.Name(), path)
	}
	if err != nil {
		_ = os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

func copyOwnerAndMode(file *os.File, originalPath string) error {
	original, err := os.Stat(originalPath)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	owner := original.Sys().(*syscall.Stat_t)
	if err := file.Chown(int(owner.Uid), int(owner.Gid)); err != nil {
		return fmt.Errorf("keep the owner %d and the group %d: %w", owner.Uid, owner.Gid, err)
	}
	return file.Chmod(original.Mode().Perm())
}

// HasPassword reports whether password is the account's.
func (a Account) HasPassword(password string) bool {
	return bcrypt.CompareHashAndPassword([]byte(a.PasswordHash), []byte(password)) == nil
}
