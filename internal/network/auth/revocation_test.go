package auth

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"testing"
)

func TestMalformedUsersFileRevokesAccessAndGrantsNone(t *testing.T) {
	hash := newTestAccount(t, "any", "test-password", RoleRead).PasswordHash
	path := writeTestFile(t, fmt.Sprintf("former:write:%s\ndemoted:read,write:%[1]s\nmistyped:read:%[1]s\n", hash))
	users, err := LoadUsers(path)
	requireNoError(t, err)
	loaded := *users.byName.Load()
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "former:write:%s\ndemoted:re", hash), 0o600))
	requireErrorText(t, users.Reload(), "line 2") // A truncated copy removes nobody.
	requireNoError(t, os.WriteFile(path, fmt.Appendf(nil, "demoted:read,snapshot:%s\nmistyped:raed:%[1]s\n", hash), 0o600))
	requireErrorText(t, users.Reload(), "line 2")
	if _, err := users.Authenticate(t.Context(), "former", "test-password"); !errors.Is(err, ErrWrongCredentials) || loaded["former"].HasRole(RoleWrite) {
		t.Errorf("login of the removed user = %v, expected a refusal and no role", err)
	}
	if demoted := loaded["demoted"]; !demoted.HasRole(RoleRead) || demoted.HasRole(RoleWrite) || demoted.HasRole(RoleSnapshot) || !loaded["mistyped"].HasRole(RoleRead) {
		t.Error("expected the other two users to have exactly the read role")
	}
}

func TestWrongPasswordsDoNotQueueWithoutBoundOrLockOutAnotherUser(t *testing.T) {
	path := writeTestFile(t, "")
	requireNoError(t, WriteAccounts(path, []Account{newTestAccount(t, "backup", "test-password", RoleRead), newTestAccount(t, "payments", "test-password", RoleRead)}))
	users, err := LoadUsers(path)
	requireNoError(t, err)
	const loginCount = 200
	var logins sync.WaitGroup
	var hashedCount atomic.Int64
	for index := range loginCount {
		logins.Go(func() {
			if _, err := users.Authenticate(t.Context(), "backup", fmt.Sprint("wrong-", index)); errors.Is(err, ErrWrongCredentials) {
				hashedCount.Add(1)
			}
		})
	}
	_, err = users.Authenticate(t.Context(), "payments", "test-password")
	logins.Wait()
	if err != nil || hashedCount.Load() == loginCount {
		t.Errorf("login of the other user = %v, and %d of %d wrong passwords waited for bcrypt", err, hashedCount.Load(), loginCount)
	}
}

func TestUsersFileThatEndsWithinAConfinedUsersLineChangesNoAccess(t *testing.T) {
	hash := newTestAccount(t, "any", "test-password", RoleRead).PasswordHash
	first, confined := "operator:admin:"+hash+"\n", keyPrefixesDirective+"a:,b: loyalty:write:"+hash
	path := writeTestFile(t, first+confined+"\npayments:write:"+hash+"\n")
	users, err := LoadUsers(path)
	requireNoError(t, err)
	if _, err := parseAccounts(first + "#"); err != nil {
		t.Errorf("error of a file that ends with an empty comment = %v, expected none", err)
	}
	for length := 2; length < len(confined); length++ {
		requireNoError(t, os.WriteFile(path, []byte(first+confined[:length]), 0o600))
		requireErrorText(t, users.Reload(), "line 2")
		loaded := *users.byName.Load()
		if !loaded["payments"].HasRole(RoleWrite) || len(loaded["loyalty"].GetPermissions().KeyPrefixes) != 2 {
			t.Fatalf("a file that ends with %q has changed the access", confined[:length])
		}
	}
}
