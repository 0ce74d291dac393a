package frontend

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lirawell/stillpoint/internal/network/auth"
)

// newConfinedFixture has the user default, with the password "password".
func newConfinedFixture(t testing.TB, prefixes ...string) *fixture {
	options := auth.Options{UsersFile: filepath.Join(t.TempDir(), "users")}
	account, err := auth.NewAccount(defaultUserName, "password", auth.RoleWrite)
	if err != nil {
		t.Fatal(err)
	}
	account.KeyPrefixes = prefixes
	if err := auth.WriteAccounts(options.UsersFile, []auth.Account{account}); err != nil {
		t.Fatal(err)
	}
	security, err := auth.Open(t.Context(), options)
	if err != nil {
		t.Fatal(err)
	}
	return newFixture(t, newFakeCluster(1, 4), Limits{}, security)
}

// The keys that the command table declares are compared with those that each parser passes to the store.
func TestEveryKeyOfEveryOperationIsChecked(t *testing.T) {
	for _, command := range commandsByName {
		usesKeys := command.role == auth.RoleRead || command.role == auth.RoleWrite
		if usesKeys && command.keys.first == 0 && command.scope != scopeListing {
			t.Errorf("%s declares neither keys nor scopeListing", command.name)
		}
		checkedCount := 0
		for argumentCount := 1; argumentCount <= 5 && command.code != 0; argumentCount++ {
			texts, arguments := []string{"2", "3", "4", "5", "6"}[:argumentCount], [][]byte{[]byte(command.name)}
			for _, text := range texts {
				arguments = append(arguments, []byte(text))
			}
			var parsed call
			if _, err := findCommand(arguments); err != nil || parsed.addOperation(command, arguments) != nil {
				continue
			}
			parsed.request.Operations[0].VisitKeys(func(key []byte) {
				checkedCount++
				others := slices.DeleteFunc(slices.Clone(texts), func(text string) bool { return text == string(key) })
				if denied, _ := command.findDeniedKey(arguments, others); string(denied) != string(key) {
					t.Errorf("the denied key of %q is %q, expected %q", arguments, denied, key)
				}
			})
		}
		if command.code != 0 && checkedCount == 0 {
			t.Errorf("no arguments are valid for %s", command.name)
		}
	}
}

func TestConfinedUserIsDeniedOtherKeysAndIDs(t *testing.T) {
	client := newConfinedFixture(t, "a", "{a}").connect()
	client.send("AUTH password", "SET a b", "TXN a1 IFEQ a b SET a b DEL a2", "TXNSTATUS a1", "GET a").expect("+OK", "+OK", "+OK", "", `"b"`)
	for command := range strings.SplitSeq("GET b,MGET {a} b{a},WATCH {a} b{a},TXN b SET a 1,TXN a SET a a DEL b,TXN a IFEXISTS b SET a 1,"+
		"TXN a GET a get b,TXN b GET a,TXNSTATUS b,PREFIXSCAN {b},RENAME {a} b{a}", ",") {
		client.send(command).expect("-NOPERM")
	}
	client.send("MULTI", "SET a 2", "SET b 2", "EXEC", "TXN a SET a 1 NOSUCH b", "GET a").expect("+OK", "+QUEUED", "-NOPERM", "-EXECABORT", "-ERR syntax", `"b"`)
}

func TestAuditLinesAreLimitedForEachClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter auditLimiter
		for index := range auditBurstCount + 7 {
			if _, isAdmitted := limiter.admitLine(refusalClass{"noisy", "key"}); isAdmitted != (index < auditBurstCount) {
				t.Fatalf("isAdmitted = %v for line %d", isAdmitted, index)
			}
		}
		if _, isAdmitted := limiter.admitLine(refusalClass{"other", "key"}); !isAdmitted {
			t.Error("the line of another user is omitted")
		}
		time.Sleep(time.Second)
		if omittedCount, isAdmitted := limiter.admitLine(refusalClass{"noisy", "key"}); !isAdmitted || omittedCount != 7 {
			t.Errorf("after 1 s, isAdmitted = %v and omittedCount = %d, expected true and 7", isAdmitted, omittedCount)
		}
	})
}
