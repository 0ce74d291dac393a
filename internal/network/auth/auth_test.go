package auth

import (
	"crypto/tls"
	"errors"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/bcrypt"
)

const testPassword = "correct horse"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireErrorText(t *testing.T, err error, expectedFragment string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expectedFragment) {
		t.Fatalf("error = %v, expected one with %q", err, expectedFragment)
	}
}

func newTestAccount(t testing.TB, name, password string, roles Role) Account {
	hash, err := bcrypt.GenerateFromPassword([]byte(password), bcrypt.MinCost)
	requireNoError(t, err)
	return Account{Name: name, Roles: roles, PasswordHash: string(hash)}
}

func writeTestFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "file")
	requireNoError(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func issueTestCertificate(t *testing.T, directory string) Options {
	options, err := IssueCertificate(directory, []string{"db1.test", "10.0.0.1"}, time.Hour)
	requireNoError(t, err)
	return options
}

func TestRolesImplyOnlyWhatIsDocumented(t *testing.T) {
	for granted, expected := range map[Role]Role{
		RoleRead:     RoleAny | RoleRead,
		RoleWrite:    RoleAny | RoleRead | RoleWrite,
		RoleSnapshot: RoleAny | RoleSnapshot,
		RoleAdmin:    RoleAny | RoleRead | RoleWrite | RoleSnapshot | RoleAdmin,
	} {
		if actual := granted.addImpliedRoles(); actual != expected {
			t.Errorf("role %v implies %b, expected %b", granted, actual, expected)
		}
	}
}

func TestOnlyTheRightPasswordAuthenticates(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	longPassword := strings.Repeat("p", maxPasswordBytes)
	account, err := NewAccount("alice", longPassword, RoleRead)
	requireNoError(t, err)
	requireNoError(t, WriteAccounts(path, []Account{account}))
	users, err := LoadUsers(path)
	requireNoError(t, err)
	if users.GetInitialUser().HasRole(RoleAny) {
		t.Fatal("a new connection has a role before it authenticates")
	}
	for range 2 { // the second pass meets the cached password
		for _, wrong := range [][2]string{{"alice", ""}, {"alice", "wrong"}, {"alice", longPassword + "x"}, {"bob", longPassword}} {
			if _, err := users.Authenticate(t.Context(), wrong[0], wrong[1]); !errors.Is(err, ErrWrongCredentials) {
				t.Fatalf("Authenticate(%q) = %v, expected ErrWrongCredentials", wrong, err)
			}
		}
		user, err := users.Authenticate(t.Context(), "alice", longPassword)
		if err != nil || !user.HasRole(RoleRead) || user.HasRole(RoleWrite) {
			t.Fatalf("Authenticate = %v, expected a user with only the read role", err)
		}
	}
	if err := bcrypt.CompareHashAndPassword([]byte(unknownUserHash), nil); !errors.Is(err, bcrypt.ErrMismatchedHashAndPassword) {
		t.Fatalf("comparison with unknownUserHash = %v, expected a full comparison", err)
	}
}

func TestReloadRevokesExistingSessions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "users")
	var accounts []Account
	for _, name := range []string{"demoted", "changed", "removed"} {
		accounts = append(accounts, newTestAccount(t, name, testPassword, RoleAdmin))
	}
	requireNoError(t, WriteAccounts(path, accounts))
	users, err := LoadUsers(path)
	requireNoError(t, err)
	var sessions []*User
	for _, account := range accounts {
		user, err := users.Authenticate(t.Context(), account.Name, testPassword)
		requireNoError(t, err)
		sessions = append(sessions, user)
	}
	for _, broken := range []string{"", "not a user"} {
		requireNoError(t, os.WriteFile(path, []byte(broken), 0o600))
		if users.Reload() == nil || !sessions[2].HasRole(RoleAdmin) {
			t.Fatalf("users file %q took effect, expected an error and no change", broken)
		}
	}
	accounts[0].Roles = RoleRead
	requireNoError(t, WriteAccounts(path, []Account{accounts[0], newTestAccount(t, "changed", "new password", RoleAdmin)}))
	requireNoError(t, users.Reload())
	if !sessions[0].HasRole(RoleRead) || sessions[0].HasRole(RoleWrite) || sessions[1].HasRole(RoleAny) || sessions[2].HasRole(RoleAny) {
		t.Fatal("a session kept a role that the users file no longer grants")
	}
	if _, err := users.Authenticate(t.Context(), "changed", testPassword); err == nil {
		t.Fatal("the old password is still accepted")
	}
}

func TestUsersFileErrorsNameTheLineButNoSecret(t *testing.T) {
	hash := newTestAccount(t, "alice", testPassword, RoleRead).PasswordHash
	for _, line := range []string{"alice:read:s3cret", "alice:s3cret", "alice:s3cret:" + hash, "s3cret here:read:" + hash, "bob:read:" + hash} {
		_, err := ReadAccounts(writeTestFile(t, "bob:read:"+hash+"\n"+line))
		requireErrorText(t, err, "line 2")
		if strings.Contains(err.Error(), "s3cret") || strings.Contains(err.Error(), hash) {
			t.Fatalf("error %q contains a secret", err)
		}
	}
}

func TestFilesAreReadAsEditorsSaveThem(t *testing.T) {
	for _, text := range []string{"p w", "p w\n", "p w\r\n", "p w \n \n", "\xef\xbb\xbfp w\r\n", "\xff\xfep\x00 \x00w\x00\r\x00\n\x00"} {
		if password, err := ReadPasswordFile(writeTestFile(t, text)); password != "p w" {
			t.Errorf("password file %q = %q, %v", text, password, err)
		}
	}
	for _, text := range []string{"", "\n", "first\nsecond\n"} {
		_, err := ReadPasswordFile(writeTestFile(t, text))
		requireErrorText(t, err, "exactly one line")
	}
	expected := newTestAccount(t, "alice", testPassword, RoleRead|RoleSnapshot)
	accounts, err := ReadAccounts(writeTestFile(t, "\xef\xbb\xbf# comment\r\n\r\n alice : Read, SNAPSHOT : "+expected.PasswordHash+" \r\n"))
	if err != nil || len(accounts) != 1 || !reflect.DeepEqual(accounts[0], expected) {
		t.Fatalf("accounts = %v, %v; expected %v", accounts, err, expected)
	}
}

func TestNonLoopbackListenerNeedsTLSAndUsers(t *testing.T) {
	withTLS := issueTestCertificate(t, t.TempDir())
	withBoth := withTLS
	withBoth.UsersFile = filepath.Join(t.TempDir(), "users")
	requireNoError(t, WriteAccounts(withBoth.UsersFile, []Account{newTestAccount(t, "alice", testPassword, RoleAdmin)}))
	// Open only inspects the addresses; it does not listen or resolve.
	for _, address := range []string{":7000", "0.0.0.0:7000", "[::]:7000", "10.0.0.1:7000", "localhost.db1.test:7000"} {
		for _, options := range []Options{{}, withTLS, {UsersFile: withBoth.UsersFile}} {
			_, err := Open(t.Context(), options, "127.0.0.1:1", address)
			requireErrorText(t, err, "--insecure")
		}
		for _, options := range []Options{withBoth, {IsInsecure: true}} {
			_, err := Open(t.Context(), options, address)
			requireNoError(t, err)
		}
	}
	_, err := Open(t.Context(), Options{}, "127.0.0.1:1", "localhost:1", "[::1]:1")
	requireNoError(t, err)
	_, err = Open(t.Context(), Options{CAFile: withTLS.CAFile})
	requireErrorText(t, err, "needs all of")
	withTLS.CAFile = issueTestCertificate(t, t.TempDir()).CAFile
	_, err = Open(t.Context(), withTLS)
	requireErrorText(t, err, "not valid")
}

func fetchSerialNumber(t *testing.T, serverConfig *tls.Config, caFile string) string {
	clientConfig, err := NewClientConfig(caFile)
	requireNoError(t, err)
	clientConfig.ServerName = "db1.test"
	clientEnd, serverEnd := net.Pipe()
	defer func() { _ = errors.Join(clientEnd.Close(), serverEnd.Close()) }()
	go func() { _ = tls.Server(serverEnd, serverConfig).Handshake() }()
	client := tls.Client(clientEnd, clientConfig)
	requireNoError(t, client.Handshake())
	return client.ConnectionState().PeerCertificates[0].SerialNumber.String()
}

func TestRenewedCertificateIsServedWithoutARestart(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "certs")
	options := issueTestCertificate(t, directory)
	security, err := Open(t.Context(), options)
	requireNoError(t, err)
	config := security.Certificates.NewServerConfig()
	original := fetchSerialNumber(t, config, options.CAFile)

	requireNoError(t, os.WriteFile(options.KeyFile, []byte("partly written"), 0o600))
	if security.Certificates.Reload() == nil || fetchSerialNumber(t, config, options.CAFile) != original {
		t.Fatal("a broken key file took effect")
	}
	issueTestCertificate(t, directory)
	for deadline := time.Now().Add(30 * time.Second); fetchSerialNumber(t, config, options.CAFile) == original; time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the renewed certificate was not loaded")
		}
	}
	for _, path := range []string{directory, options.KeyFile, filepath.Join(directory, "ca.key")} {
		if info, err := os.Stat(path); err != nil || info.Mode().Perm()&0o077 != 0 {
			t.Errorf("%s is not private to its owner: %v", path, err)
		}
	}
}

func TestCertificateIsNotIssuedForAnInvalidHostOrWithoutTheCAKey(t *testing.T) {
	directory := t.TempDir()
	for _, host := range []string{"", "../node", "db1:7000", "ca"} {
		if _, err := IssueCertificate(directory, []string{host}, time.Hour); err == nil {
			t.Errorf("host %q was accepted", host)
		}
	}
	issueTestCertificate(t, directory)
	requireNoError(t, os.Remove(filepath.Join(directory, "ca.key")))
	_, err := IssueCertificate(directory, []string{"db2.test"}, time.Hour)
	requireErrorText(t, err, "existing CA")
}

func FuzzParseAccounts(f *testing.F) {
	f.Add("# comment\nalice:read,write:" + unknownUserHash + "\n")
	f.Fuzz(func(t *testing.T, text string) {
		accounts, _ := parseAccounts(text)
		for _, account := range accounts {
			if reparsed, err := parseAccount(account.Name + ":" + account.Roles.String() + ":" + account.PasswordHash); !reflect.DeepEqual(reparsed, account) {
				t.Fatalf("round trip of %v = %v, %v", account, reparsed, err)
			}
		}
	})
}
