//go:build external

package clients

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
)

const defaultWatchProgram = `
import sys, redis
with redis.RedisCluster(*sys.argv[1].split(":")).pipeline(transaction=True) as pipeline:
    pipeline.watch("watched")
    pipeline.set("watched", "acknowledged")
    pipeline.multi()
    pipeline.set("watched", "overwritten").execute()
`

func TestKnownIssueLibraryWithDefaultSettingsResendsExecWithoutItsWatch(t *testing.T) {
	cluster := runBehindRefusingProxy(t, findPython(), "-c", defaultWatchProgram).cluster
	value, err := cluster.NewClient().Get(t.Context(), "watched").Result()
	cluster.Must(err)
	if value != "acknowledged" {
		err = errors.New("EXEC overwrote a write of its watched key")
	}
	testkit.ExpectFailure(t, err)
}
