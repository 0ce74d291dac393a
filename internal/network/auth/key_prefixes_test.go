package auth

import (
	"os"
	"reflect"
	"strings"
	"testing"
)

func TestKeyPrefixesAreNeverWidenedByAUsersFile(t *testing.T) {
	path, account := writeTestFile(t, ""), newTestAccount(t, "loyalty", testPassword, RoleWrite)
	account.KeyPrefixes = KeyPrefixes{"points:", "{a, b}%\n\xff#"}
	requireNoError(t, WriteAccounts(path, []Account{account}))
	text, err := ReadTextFile(path)
	requireNoError(t, err)
	for line := range strings.Lines(text) {
		if line[0] != '#' {
			t.Errorf("release 0.2.1 does not ignore the line %q", line)
		}
	}
	for length := range len(text) + 1 {
		accounts, _ := parseAccounts(text[:length])
		if (accounts != nil || length == len(text)) && !reflect.DeepEqual(accounts, []Account{account}) {
			t.Errorf("the first %d bytes define %q, expected %q", length, accounts, account)
		}
	}

	users, err := LoadUsers(path)
	requireNoError(t, err)
	user, err := users.Authenticate(t.Context(), account.Name, testPassword)
	requireNoError(t, err)
	for _, step := range []struct{ written, expected KeyPrefixes }{
		{nil, account.KeyPrefixes}, {KeyPrefixes{"points:1", "other"}, KeyPrefixes{"points:1"}}, {KeyPrefixes{"other"}, KeyPrefixes{}},
	} {
		line := step.written.formatDirective() + "loyalty:write:" + account.PasswordHash
		requireNoError(t, os.WriteFile(path, []byte("malformed\n"+line+"\n"), 0o600))
		if err := users.Reload(); err == nil || !reflect.DeepEqual(user.GetPermissions().KeyPrefixes, step.expected) {
			t.Errorf("a malformed file with %q gives %q and error %v, expected %q", step.written, user.GetPermissions().KeyPrefixes, err, step.expected)
		}
	}
	for _, start := range []string{" a:write:", "a, a:write:", "%z a:write:", "a a:admin:"} {
		if _, err := parseAccounts(keyPrefixesDirective + start + account.PasswordHash); err == nil {
			t.Errorf("%q is accepted, expected an error", start)
		}
	}
}
