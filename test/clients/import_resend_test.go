package clients

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
	"github.com/lirawell/stillpoint/internal/tooling/importer"
)

// interceptedConnection fails each write for which intercept returns true.
type interceptedConnection struct {
	net.Conn
	intercept func(data []byte) bool
}

func (c interceptedConnection) Write(data []byte) (int, error) {
	if c.intercept(data) {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Conn.Write(data)
}

func runImport(t *testing.T, cluster *clustertest.Cluster, input string, dial func(context.Context, string, string) (net.Conn, error)) {
	status := cluster.MustGetStatus()
	writer := importer.NewWriter(redis.ClusterOptions{Addrs: cluster.ListClientAddresses(), Dialer: dial}, status.ShardCount)
	defer func() { _ = writer.Close() }()
	_, err := importer.Import(clustertest.NewContext(t), writer, importer.NewReader(strings.NewReader(input), nil), func(importer.Result) {}, nil)
	cluster.Must(err)
}

func TestAbandonedImportRequestDoesNotOverwriteLaterWrites(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	var sent []byte // Each request is delivered again after the import, and the first times out before that.
	runImport(t, cluster, "key,value,expires_at_ms\na,imported,-1\nb,imported,7258118400123\n", func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		return interceptedConnection{connection, func(data []byte) bool {
			if !bytes.Contains(data, []byte("imported")) {
				return false
			}
			sent = append(sent, data...)
			return len(sent) == len(data)
		}}, err
	})
	client := cluster.NewClient()
	laterValues := map[string]string{"a": "later", "b": "imported"}
	for key, value := range laterValues {
		previous, err := client.SetArgs(t.Context(), key, value, redis.SetArgs{Get: true}).Result()
		cluster.Must(compareReply(previous, err, "imported"))
	}
	connection, err := net.Dial("tcp", cluster.ListClientAddresses()[0])
	cluster.Must(err)
	defer func() { _ = connection.Close() }()
	_, err = connection.Write(append(sent, "QUIT\r\n"...))
	cluster.Must(err)
	_, err = io.ReadAll(connection)
	cluster.Must(err)
	for key, expected := range laterValues {
		value, err := client.Get(t.Context(), key).Result()
		cluster.Must(compareReply(value, err, expected))
		if timeToLive := client.TTL(t.Context(), key).Val(); timeToLive != -1 {
			t.Errorf("time to live of %s = %v, expected none", key, timeToLive)
		}
	}
}

func TestImportReloadsTheSlotMapInsteadOfRedialingADeadNode(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	leader := cluster.FindLeader("a")
	var isDead atomic.Bool
	var dialCount atomic.Int64
	killLeader := sync.OnceFunc(func() {
		leader.Kill()
		client := cluster.NewClient()
		clustertest.WaitUntil(t, func() error {
			client.ReloadState(t.Context())
			return client.Set(t.Context(), "a", "old", 0).Err()
		})
		isDead.Store(true)
	})
	runImport(t, cluster, "key,value\na,imported\n", func(ctx context.Context, network, address string) (net.Conn, error) {
		if isDead.Load() && address == leader.ClientAddress {
			dialCount.Add(1)
			<-ctx.Done() // A host without power does not refuse the connection.
			return nil, &net.OpError{Op: "dial", Err: ctx.Err()}
		}
		connection, err := net.Dial(network, address)
		return interceptedConnection{connection, func(data []byte) bool {
			if bytes.Contains(data, []byte("imported")) {
				killLeader()
			}
			return false
		}}, err
	})
	// With its defaults, go-redis dials 15 times within one pipeline.
	if count := dialCount.Load(); count >= 15 {
		t.Errorf("dial count of the dead node = %d, expected fewer than 15", count)
	}
}

func TestImportFinishesOnANarrowLink(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{NodeCount: 1})
	runImport(t, cluster, "key,value\na,imported\n", func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		return interceptedConnection{connection, func(data []byte) bool {
			if bytes.Contains(data, []byte("imported")) {
				time.Sleep(6 * time.Second) // This exceeds the default timeouts of go-redis.
			}
			return false
		}}, err
	})
	value, err := cluster.NewClient().Get(t.Context(), "a").Result()
	cluster.Must(compareReply(value, err, "imported"))
}
