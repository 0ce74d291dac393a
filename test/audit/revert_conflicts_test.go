package audit

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"math"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	"github.com/lirawell/stillpoint/internal/tooling/batchclient"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/revert"
)

// revertFixture has the keys key:0 to key:19 with the value "good" in From, and "bad" in To.
type revertFixture struct {
	*clustertest.Cluster
	revert.Options
	t      *testing.T
	client *redis.ClusterClient
	// raceCount is the number of writes of revertKeys before which it calls race, or 0 for one.
	raceCount int64
	// shardCount, unless 0, is the number of shards that revertKeys assumes.
	shardCount int
	// editTransaction, unless nil, can modify each TXN before revertKeys sends it.
	editTransaction func(request []byte)
	// beforeStatusRead, unless nil, is called before revertKeys sends TXNSTATUS.
	beforeStatusRead func()
	// editRequest, unless nil, can modify all that revertKeys sends.
	editRequest func(request []byte)
}

func newRevertFixture(t *testing.T, badTimeToLive time.Duration, serverArguments ...string) *revertFixture {
	t.Parallel()
	options := devcluster.Options{NodeCount: 1, ShardCount: 1, ServerArguments: func(int) []string { return serverArguments }}
	f := &revertFixture{Cluster: clustertest.Start(t, options), t: t}
	f.client = f.NewClient()
	source, err := repository.Open(t.Context(), f.Repository, repository.Options{})
	f.Must(err)
	writeCut := func(value string, timeToLive time.Duration) *contents.Snapshot {
		for index := range 20 {
			f.Must(f.client.Set(t.Context(), fmt.Sprint("key:", index), value, timeToLive).Err())
		}
		opened, err := contents.Open(t.Context(), source, f.MustCreateSnapshot().ID)
		f.Must(err)
		return opened
	}
	f.Options = revert.Options{From: writeCut("good", 0), To: writeCut("bad", badTimeToLive), KeysPerSecond: 1000, ClusterVersion: base.MaxClusterVersion, ReportProgress: func(*revert.Result) {}}
	return f
}

type statusReadConnection struct {
	net.Conn
	beforeStatusRead func()
}

func (c statusReadConnection) Write(request []byte) (int, error) {
	if bytes.Contains(request, []byte("\r\ntxnstatus\r\n")) {
		c.beforeStatusRead()
	}
	return c.Conn.Write(request)
}

type editingConnection struct {
	net.Conn
	editRequest func(request []byte)
}

func (c editingConnection) Write(request []byte) (int, error) {
	c.editRequest(request)
	return c.Conn.Write(request)
}

// revertKeys calls race between the first read and the first write.
func (f *revertFixture) revertKeys(race func()) *revert.Result {
	var writeCount atomic.Int64
	reverter := batchclient.New(redis.ClusterOptions{Addrs: f.ListClientAddresses(), Dialer: func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if f.editRequest != nil {
			connection = editingConnection{connection, f.editRequest}
		}
		if f.beforeStatusRead != nil {
			connection = statusReadConnection{connection, f.beforeStatusRead}
		}
		return interceptedConnection{connection, func(request []byte) {
			if f.editTransaction != nil {
				f.editTransaction(request)
			}
			if writeCount.Add(1) <= max(f.raceCount, 1) {
				race()
			}
		}}, err
	}}, max(f.shardCount, 1), "revert")
	defer reverter.Close()
	result, err := revert.RevertKeys(clustertest.NewContext(f.t), reverter, f.Options)
	f.Must(err)
	return result
}

func TestRevertKeepsAWriteOfOnlyTheExpiryTime(t *testing.T) {
	f := newRevertFixture(t, time.Hour)
	f.Must(f.client.Persist(t.Context(), "key:0").Err())
	result := f.revertKeys(func() { f.client.Expire(t.Context(), "key:1", 2*time.Hour) })
	if timeToLive := f.client.TTL(t.Context(), "key:1").Val(); result.ConflictKeyCount != 2 || result.RevertedKeyCount != 18 || timeToLive <= time.Hour {
		t.Errorf("result = %+v and TTL of key:1 = %v, expected 2 conflicts among 20 keys, and over an hour", result, timeToLive)
	}
}

func TestRevertBringsBackKeysThatExpiredAfterTheBadCut(t *testing.T) {
	f := newRevertFixture(t, 10*time.Second)
	clustertest.WaitUntil(t, func() error {
		if count, err := f.client.DBSize(t.Context()).Result(); count > 0 || err != nil {
			return fmt.Errorf("key count = %d with error %v, expected 0", count, err) //nolint:errorlint // err may be nil.
		}
		return nil
	})
	if result := f.revertKeys(func() {}); result.RevertedKeyCount != 20 {
		t.Errorf("result = %+v, expected 20 reverted keys", result)
	}
}

func TestRevertRecordsTheValueThatItOverwrites(t *testing.T) {
	f, path := newRevertFixture(t, 0), filepath.Join(t.TempDir(), "conflicts")
	file, err := revert.OpenConflictsFile(path)
	f.Must(err)
	defer file.Close()
	f.Overwrites, f.Conflicts = true, file
	f.Must(f.client.Set(t.Context(), "key:0", "first", 0).Err())
	result := f.revertKeys(func() { f.client.Set(t.Context(), "key:0", "second", 0) })
	if lines, _ := os.ReadFile(path); result.RevertedKeyCount != 20 || !strings.Contains(string(lines), `"live":{"value":"second"}`) {
		t.Errorf("result = %+v with the conflicts %s, expected 20 reverted keys and the second value", result, lines)
	}
}

func TestRepeatedRevertListsOnlyTheKeysThatAreStillWrong(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Must(f.client.Set(t.Context(), "key:3", "later", 0).Err())
	f.revertKeys(func() {})
	f.Must(f.client.Set(t.Context(), "key:4", "later", 0).Err())
	f.Must(f.client.Set(t.Context(), "key:5", "bad", 0).Err())
	if result := f.revertKeys(func() {}); result.ConflictKeyCount != 1 || result.EarlierKeyCount != 2 || result.RevertedKeyCount != 0 {
		t.Errorf("result = %+v, expected key:3 as a conflict, and key:4 and key:5 as reverted earlier", result)
	}
	f.KeysPerSecond = 15
	if result := f.revertKeys(func() {}); result.EarlierKeyCount != 2 || f.client.Get(t.Context(), "key:4").Val() != "later" {
		t.Errorf("result with another rate = %+v, expected key:4 and key:5 to stay", result)
	}
	f.Overwrites = true
	if result := f.revertKeys(func() {}); result.OverwrittenKeyCount != 3 || result.RevertedKeyCount != 3 || f.client.Get(t.Context(), "key:3").Val() != "good" {
		t.Errorf("result with Overwrites = %+v, expected 3 overwritten keys, among them the conflict key:3", result)
	}
}

func TestRepeatedRevertRecordsAndOverwritesTheWritesSinceTheLastRun(t *testing.T) {
	f, path := newRevertFixture(t, 0), filepath.Join(t.TempDir(), "conflicts")
	f.Overwrites = true
	f.revertKeys(func() {})
	for run, value := range []string{"deposit", "bad", "deposit"} {
		file, err := revert.OpenConflictsFile(path)
		f.Must(err)
		f.Conflicts = file
		f.Must(f.client.Set(t.Context(), "key:4", value, 0).Err())
		result := f.revertKeys(func() {})
		f.Must(file.Close())
		data, _ := os.ReadFile(path)
		lines := strings.Split(strings.TrimSpace(string(data)), "\n")
		isRecorded := len(lines) == run+1 && strings.HasSuffix(lines[run], fmt.Sprintf(`"live":{"value":%q},"is_overwritten":true}`, value))
		if !isRecorded || result.OverwrittenKeyCount != 1 || f.client.Get(t.Context(), "key:4").Val() != "good" {
			t.Fatalf("result = %+v with the conflicts %s, expected the value %q of key:4 to be recorded and reverted", result, data, value)
		}
	}
}

func TestRepeatedRevertRemembersAKeyThatNeededSeveralTries(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Overwrites, f.raceCount = true, 4
	f.revertKeys(func() { f.client.Set(t.Context(), "key:0", rand.Text(), 0) })
	f.Must(f.client.Set(t.Context(), "key:0", "deposit", 0).Err())
	f.Overwrites = false
	if result := f.revertKeys(func() {}); result.EarlierKeyCount != 1 || f.client.Get(t.Context(), "key:0").Val() != "deposit" {
		t.Errorf("result = %+v, expected key:0 to keep its deposit", result)
	}
}

// expectWriteToStay writes the value of To to a reverted key, and runs revert again.
func (f *revertFixture) expectWriteToStay(key string) {
	f.t.Helper()
	f.Must(f.client.Set(f.t.Context(), key, "bad", 0).Err())
	if result := f.revertKeys(func() {}); result.EarlierKeyCount != 1 || f.client.Get(f.t.Context(), key).Val() != "bad" {
		f.t.Errorf("result = %+v, expected %s to keep the write that followed its revert", result, key)
	}
}

func TestRevertRemembersARunWithAnotherSelectionAndShardCount(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Selection.Prefixes, f.shardCount = [][]byte{[]byte("key:1")}, 6
	f.revertKeys(func() {})
	f.Selection.Prefixes, f.shardCount = nil, 0
	f.expectWriteToStay("key:12")
}

func TestRevertKeepsWritesThatFollowAnOverlappingRun(t *testing.T) {
	f := newRevertFixture(t, 0)
	fast := *f
	f.KeysPerSecond = 10
	f.revertKeys(func() {
		fast.revertKeys(func() {})
		for index := range 20 {
			f.client.Set(t.Context(), fmt.Sprint("key:", index), "bad", 0)
		}
	})
	for index := range 20 {
		if value := f.client.Get(t.Context(), fmt.Sprint("key:", index)).Val(); value != "bad" {
			t.Errorf("key:%d = %q, expected the write that followed the other run", index, value)
		}
	}
}

func TestOverlappingRevertsCountEachKeyOnce(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Overwrites = true
	fast := *f
	result := f.revertKeys(func() {
		f.client.Set(t.Context(), "key:0", "deposit", 0) // The two runs then have different guards for this key.
		fast.revertKeys(func() {})
	})
	if result.UnchangedKeyCount != 20 || result.RevertedKeyCount != 0 {
		t.Errorf("result = %+v, expected 20 unchanged keys, since the other run has reverted them", result)
	}
}

func TestRevertReportsNoWriteForAKeyThatIsRevertedDuringItsRead(t *testing.T) {
	f := newRevertFixture(t, 0)
	fast := *f
	f.beforeStatusRead = sync.OnceFunc(func() { fast.revertKeys(func() {}) })
	if result := f.revertKeys(func() {}); result.UnchangedKeyCount != 20 {
		t.Errorf("result = %+v, expected 20 unchanged keys", result)
	}
}

func TestRevertRemembersAFifthTryAfterTheFirstFourHaveExpired(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Selection.Prefixes, f.Overwrites = [][]byte{[]byte("key:4")}, true
	for range 5 {
		f.Must(f.client.Set(t.Context(), "key:4", "deposit", 0).Err())
		f.revertKeys(func() {})
	}
	// The next run gets unused ids for the tries 0 to 3, which is the state after their expiry.
	f.editRequest = func(request []byte) {
		for number := range 4 {
			copy(request, bytes.ReplaceAll(request, fmt.Appendf(nil, ":%d\r\n", number), fmt.Appendf(nil, ":%c\r\n", 'a'+number)))
		}
	}
	f.Overwrites = false
	f.expectWriteToStay("key:4")
}

// useAllIDs runs revert with Overwrites beside a writer of key:4 that makes every try fail.
func (f *revertFixture) useAllIDs() {
	f.Selection.Prefixes, f.Overwrites, f.raceCount = [][]byte{[]byte("key:4")}, true, math.MaxInt32
	for range 4 {
		if result := f.revertKeys(func() { f.client.Set(f.t.Context(), "key:4", rand.Text(), 0) }); result.ConflictKeyCount != 1 {
			f.t.Fatalf("result beside a writer = %+v, expected a conflict", result)
		}
	}
}

func TestRevertOverwritesAKeyWhoseIDsAreAllUsed(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.useAllIDs()
	for _, live := range []string{"deposit", "bad"} {
		f.Must(f.client.Set(t.Context(), "key:4", live, 0).Err())
		if result, value := f.revertKeys(func() {}), f.client.Get(t.Context(), "key:4").Val(); value != "good" || result.OverwrittenKeyCount != 1 {
			t.Errorf("value after %q = %q with the result %+v, expected good as an overwritten conflict", live, value, result)
		}
	}
}

func TestRevertLeavesAKeyWhoseTryNoLaterRunCouldFind(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.useAllIDs()
	f.revertKeys(func() {})
	f.Must(f.client.Set(t.Context(), "key:4", "bad", 0).Err())
	_, err := f.RunAdmin(t.Context(), "revert", "--from", f.From.Manifest.ID, "--to", f.To.Manifest.ID, "--prefix", "key:4", "--yes")
	if value := f.client.Get(t.Context(), "key:4").Val(); value != "bad" || err == nil || !strings.Contains(err.Error(), "have used all their transaction ids") {
		t.Errorf("value = %q with the error %v, expected bad and an error that names the used ids", value, err)
	}
}

func TestRevertRemembersAnOverwriteWithARandomIDAfterTheOtherIDsHaveExpired(t *testing.T) {
	f := newRevertFixture(t, 0, "--transaction-retention=1h")
	f.useAllIDs()
	f.revertKeys(func() {})
	// The next runs get unused ids for all numbered tries and markers, which is the state after their expiry.
	numberedID := regexp.MustCompile(`revert(:[0-9a-f]+:m?[0-9]+\r\n)`)
	f.editRequest = func(request []byte) { copy(request, numberedID.ReplaceAll(request, []byte("REVERT$1"))) }
	f.From.Manifest.CutTime, f.To.Manifest.CutTime = f.From.Manifest.CutTime.Add(-time.Hour), f.To.Manifest.CutTime.Add(-time.Hour)
	f.Selection.Prefixes, f.Overwrites = nil, false
	f.Must(f.client.Set(t.Context(), "key:4", "bad", 0).Err())
	if result, value := f.revertKeys(func() {}), f.client.Get(t.Context(), "key:4").Val(); value != "bad" || result.ExhaustedKeyCount != 1 || result.RevertedKeyCount != 19 {
		t.Errorf("value = %q with the result %+v, expected the write that followed the revert as a conflict, and 19 reverted keys", value, result)
	}
	f.Overwrites = true
	if result, value := f.revertKeys(func() {}), f.client.Get(t.Context(), "key:4").Val(); value != "good" || result.OverwrittenKeyCount != 1 {
		t.Errorf("value with Overwrites = %q with the result %+v, expected good as an overwritten conflict", value, result)
	}
}

func TestRevertReadsNoTimeMarkerWithinTheRetentionOfItsCuts(t *testing.T) {
	f := newRevertFixture(t, 0)
	timeMarkerID := regexp.MustCompile(`revert:[0-9a-f]+:t`)
	f.editRequest = func(request []byte) {
		if id := timeMarkerID.Find(request); id != nil {
			t.Errorf("a request has the id %q, expected no time marker", id)
		}
	}
	if result := f.revertKeys(func() {}); result.RevertedKeyCount != 20 {
		t.Errorf("result = %+v, expected 20 reverted keys", result)
	}
}

func TestRevertRemembersALaterRunAfterTheIDOfTheFirstHasExpired(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.Selection.Prefixes = [][]byte{[]byte("key:4")}
	// No id of try 0 is ever used, which is the state after its expiry.
	f.editTransaction = func(request []byte) { copy(request, bytes.Replace(request, []byte(":0\r\n"), []byte(":1\r\n"), 1)) }
	f.revertKeys(func() {})
	f.editTransaction = nil
	f.expectWriteToStay("key:4")
}

func TestRevertKeepsTheConflictsOfARunInProgress(t *testing.T) {
	path := filepath.Join(t.TempDir(), "conflicts")
	first, err := revert.OpenConflictsFile(path)
	mustSucceed(t, err)
	const partialLine = `{"key":"a","live":{"value":"`
	_, err = first.WriteString(partialLine)
	mustSucceed(t, err)
	reopenFile := func(expected string) {
		t.Helper()
		second, err := revert.OpenConflictsFile(path)
		mustSucceed(t, err)
		mustSucceed(t, second.Close())
		if data, err := os.ReadFile(path); string(data) != expected {
			t.Errorf("conflicts = %q with error %v, expected %q", data, err, expected)
		}
	}
	reopenFile(partialLine)
	mustSucceed(t, first.Close())
	reopenFile("")
}

func TestRevertOverwritesValuesThatExceedOneRequest(t *testing.T) {
	f := newRevertFixture(t, 0)
	for index := range 20 {
		f.Must(f.client.Set(t.Context(), fmt.Sprint("key:", index), strings.Repeat("x", 1<<20), 0).Err())
	}
	f.Overwrites = true
	if result := f.revertKeys(func() {}); result.OverwrittenKeyCount != 20 {
		t.Errorf("result = %+v, expected 20 overwritten keys", result)
	}
}

func TestRevertKeepsALowRate(t *testing.T) {
	f := newRevertFixture(t, 0)
	f.KeysPerSecond = 10
	startTime := time.Now()
	if f.revertKeys(func() {}); time.Since(startTime) < time.Second {
		t.Errorf("20 keys took %v at 10 keys a second, expected at least 1 s", time.Since(startTime))
	}
}
