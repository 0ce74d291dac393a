package security_test

import (
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestConfinedUserSeesNoOtherKey(t *testing.T) {
	t.Parallel()
	cluster := securedCluster{clustertest.Start(t, devcluster.Options{IsSecured: true, NodeCount: 1}), t}
	addUser := func(arguments ...string) {
		cluster.MustRun(append([]string{"user", "add", "loyalty", "--roles", "write", "--users-file", cluster.getSecretPath("users"), "--new-password-file", cluster.getSecretPath("password")}, arguments...)...)
	}
	addUser("--key-prefix", "b:", "--key-prefix", "d:")
	addUser()
	cluster.waitForHTTPStatus("GET /metrics", "loyalty", http.StatusOK)
	ctx, node, owner := t.Context(), cluster.Nodes()[0], cluster.NewClient()
	confined := cluster.NewClient(func(options *redis.ClusterOptions) { options.Username = "loyalty" })
	var expected []string
	for index := range 12 {
		suffix := fmt.Sprintf("{%d}%d", index%4, index)
		expected = append(expected, "b:"+suffix, "d:"+suffix)
		clustertest.WaitUntil(t, func() error {
			return owner.MSet(ctx, "a:secret"+suffix, 1, "b:"+suffix, 1, "c:secret"+suffix, 1, "d:"+suffix, 1, "e:secret"+suffix, 1).Err()
		})
	}
	slices.Sort(expected)
	for _, command := range []string{"SCAN", "CLUSTERSCAN"} {
		for _, count := range []int{1, 2, 100} {
			var keys []string
			for cursor, isDone := "0", false; !isDone; isDone = cursor == "0" {
				page, err := confined.Do(ctx, command, cursor, "COUNT", count).Slice()
				cluster.Must(err)
				cursor = page[0].(string)
				_, encodedKey, _ := strings.Cut(cursor, "}-0")
				if key, _ := base64.RawURLEncoding.DecodeString(encodedKey); strings.Contains(string(key), "secret") {
					t.Fatalf("the cursor %s contains the key %s", cursor, key)
				}
				for _, key := range page[1].([]any) {
					keys = append(keys, key.(string))
				}
			}
			if slices.Sort(keys); !slices.Equal(keys, expected) {
				t.Errorf("%s with COUNT %d returns %q, expected %q", command, count, keys, expected)
			}
		}
	}
	if count, err := confined.DBSize(ctx).Result(); count != int64(len(expected)) {
		t.Errorf("DBSIZE = %d with error %v, expected %d", count, err, len(expected))
	}
	if info, err := confined.Info(ctx, "keyspace").Result(); err != nil || strings.Contains(info, "keys=") {
		t.Errorf("INFO = %q with error %v, expected no key count", info, err)
	}
	clustertest.WaitUntil(t, func() error {
		owner.MGet(ctx, "a:secret{0}0", "b:{0}0")
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.AdminAddress+"/v1/hot-keys", nil)
		cluster.Must(err)
		request.SetBasicAuth("loyalty", cluster.Credentials.Password)
		response, err := (&http.Transport{TLSClientConfig: cluster.Credentials.TLS, DisableKeepAlives: true}).RoundTrip(request)
		cluster.Must(err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		if strings.Contains(string(body), "secret") || strings.Count(string(body), `"user"`) > 1 {
			t.Fatalf("hot keys = %s, expected no other key or user", body)
		}
		if !strings.Contains(string(body), "b:{0}0") {
			return fmt.Errorf("hot keys = %s, expected b:{0}0", body)
		}
		return err
	})

	expectFailure(t, confined.Set(ctx, "acct:1", 0, 0).Err(), "NOPERM")
	expectFailure(t, confined.Do(ctx, "AUTH", "misplaced-password", "wrong").Err(), "WRONGPASS")
	expectFailure(t, confined.Do(ctx, "AUTH", "loyalty", "misplaced-password").Err(), "WRONGPASS")
	auditPattern := regexp.MustCompile(`audit.*refused.*loyalty.*acct:1(?s:.*)audit.*refused.*loyalty.*credentials`)
	clustertest.WaitUntil(t, func() error {
		log, err := os.ReadFile(node.LogPath)
		if !auditPattern.Match(log) || strings.Contains(string(log), "misplaced-password") {
			return fmt.Errorf("the log lacks %s, or has a password:\n%s", auditPattern, log)
		}
		return err
	})
	_, err := cluster.RunAdmin(ctx, "pause-writes", "--except-user", "loyality")
	expectFailure(t, err, "not in the users file")
	addUser("--all-keys")
	clustertest.WaitUntil(t, func() error { return confined.Set(ctx, "acct:1", 0, 0).Err() })
}
