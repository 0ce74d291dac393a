package auth

import (
	"errors"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"
)

func TestPeerPortWithUsersAndWithoutTLSAdmitsOnlyItsOwnAccount(t *testing.T) {
	options := Options{UsersFile: filepath.Join(t.TempDir(), "users")}
	requireNoError(t, WriteAccounts(options.UsersFile, []Account{newTestAccount(t, "alice", testPassword, RoleAdmin)}))
	security, err := Open(t.Context(), options, "127.0.0.1:1")
	requireNoError(t, err)
	for userIDOffset, expected := range []error{nil, io.EOF} {
		plain, err := net.Listen("tcp", "127.0.0.1:0")
		requireNoError(t, err)
		t.Cleanup(func() { _ = plain.Close() })
		listener, isRestricted := security.RestrictPeerListener(plain).(*accountListener)
		if !isRestricted {
			t.Fatal("the peer port admits every account")
		}
		listener.userID += uint64(userIDOffset)
		go func() {
			if connection, err := listener.Accept(); err == nil {
				_, _ = connection.Write([]byte{1})
				_ = connection.Close()
			}
		}()
		connection, err := net.Dial("tcp", plain.Addr().String())
		requireNoError(t, err)
		requireNoError(t, connection.SetDeadline(time.Now().Add(time.Minute)))
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expected) {
			t.Errorf("error of a read from a listener of the user id %d = %v, expected %v", listener.userID, err, expected)
		}
		_ = connection.Close()
	}
}
