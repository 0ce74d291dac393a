package auth

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestEditedUsersFileKeepsItsOwnerModeAndLink(t *testing.T) {
	path, link, groupID := writeTestFile(t, ""), filepath.Join(t.TempDir(), "link"), os.Getgid()
	if os.Getuid() == 0 {
		groupID = 65534
	}
	requireNoError(t, os.Chown(path, -1, groupID))
	requireNoError(t, os.Chmod(path, 0o640))
	requireNoError(t, os.Symlink(path, link))
	requireNoError(t, WriteAccounts(link, []Account{newTestAccount(t, "alice", "password-1", RoleAdmin)}))
	info, err := os.Stat(path)
	requireNoError(t, err)
	if actualID := int(info.Sys().(*syscall.Stat_t).Gid); actualID != groupID || info.Mode() != 0o640 || info.Size() == 0 {
		t.Errorf("group = %d, mode = %v, size = %d; expected %d, 0640 and the new user", actualID, info.Mode(), info.Size(), groupID)
	}
}

func TestFailedReloadIsReportedUntilItSucceeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, accounts := writeTestFile(t, ""), []Account{newTestAccount(t, "alice", "password-1", RoleAdmin)}
		requireNoError(t, WriteAccounts(path, accounts))
		_, err := Open(t.Context(), Options{UsersFile: path})
		requireNoError(t, err)
		expectPendingCount := func(expected float64) {
			time.Sleep(10 * reloadInterval)
			synctest.Wait()
			if count := testutil.ToFloat64(outdatedFiles); count != expected {
				t.Errorf("pending reloads = %v, expected %v", count, expected)
			}
		}
		requireNoError(t, os.WriteFile(path, []byte("malformed"), 0o600))
		expectPendingCount(1)
		requireNoError(t, WriteAccounts(path, accounts))
		expectPendingCount(0)
	})
}

func TestUsersFileMayHaveCarriageReturnsAsLineEnds(t *testing.T) {
	accounts, err := parseAccounts("# comment\rreader:read:" + newTestAccount(t, "any", "test-password", RoleRead).PasswordHash + "\r")
	if err != nil || len(accounts) != 1 {
		t.Errorf("accounts = %+v with error %v, expected one", accounts, err)
	}
}

func TestChangedFileIsNoticedDespiteItsFormerTimeAndSize(t *testing.T) {
	path := writeTestFile(t, "")
	describeText := func(text string) string {
		requireNoError(t, errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, time.Unix(1, 0), time.Unix(1, 0))))
		return describeFiles([]string{path})
	}
	if describeText("old") == describeText("new") {
		t.Error("the descriptions of two contents are equal, expected a difference")
	}
}

func TestUsersFileMayBeAPipe(t *testing.T) {
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer reader.Close()
	_, err = writer.WriteString("reader:read:" + newTestAccount(t, "any", "test-password", RoleRead).PasswordHash + "\n")
	requireNoError(t, errors.Join(err, writer.Close()))
	_, err = Open(t.Context(), Options{UsersFile: fmt.Sprint("/dev/fd/", reader.Fd())})
	requireNoError(t, err)
}
