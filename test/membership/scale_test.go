//go:build linux

package membership

import (
	"bufio"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

const (
	// idleSettleTime lets the connections of the start close before the idle cost is measured.
	idleSettleTime  = 20 * time.Second
	idleMeasureTime = 10 * time.Second
)

// BenchmarkScale measures start-up, idle cost, failover and restart with one process per node:
//
//	go test ./test/membership -run '^$' -bench Scale/nodes=400 -benchtime 1x
func BenchmarkScale(b *testing.B) {
	for _, size := range []struct{ nodeCount, shardCount int }{{12, 360}, {100, 3000}, {400, 12000}, {1000, 16384}} {
		b.Run(fmt.Sprintf("nodes=%d,shards=%d", size.nodeCount, size.shardCount), func(b *testing.B) {
			options := devcluster.Options{Binary: clustertest.BuildBinary(b), Directory: b.TempDir(), NodeCount: size.nodeCount, ShardCount: size.shardCount, ZoneCount: 3}
			ctx, cancel := context.WithTimeout(b.Context(), 10*time.Minute)
			defer cancel()
			must := func(err error) {
				if b.Helper(); err != nil {
					b.Fatal(err)
				}
			}
			measure := func(name string, run func()) {
				startTime := time.Now()
				run()
				_, _ = fmt.Fprintf(os.Stderr, "%s took %.2f s\n", name, time.Since(startTime).Seconds())
				b.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
			}
			var c *devcluster.Cluster
			measure("start", func() {
				var err error
				c, err = devcluster.Start(ctx, options)
				must(err)
			})
			defer c.Kill()
			measureIdleCost(b, c.Nodes())
			observer := c.Nodes()[size.nodeCount/3]
			b.ReportMetric(float64(len(readSlotMap(b, observer))), "slot-map-B")

			client, err := admin.NewClient(admin.ClientOptions{Addresses: []string{observer.AdminAddress}})
			must(err)
			defer client.Close()
			waitFor := func(isExpected func(health.Status) bool) (status health.Status) {
				must(devcluster.WaitUntil(ctx, func() (err error) {
					status, err = health.StatusRoute.Call(ctx, client, admin.Empty{})
					if err == nil && !isExpected(status) {
						err = fmt.Errorf("%d shards are unavailable and %d are moving", status.UnavailableShardCount, status.MovingShardCount)
					}
					return err
				}))
				return status
			}
			coordinator := c.FindNode(waitFor(isSettled).Coordinator)
			encodedAddress := strings.Replace(coordinator.ClientAddress, ":", "\r\n:", 1) + "\r\n"
			measure("slot-map-failover", func() {
				coordinator.Kill()
				for strings.Contains(readSlotMap(b, observer), encodedAddress) && ctx.Err() == nil {
					time.Sleep(2 * time.Millisecond)
				}
			})
			measure("status-failover", func() {
				waitFor(func(status health.Status) bool {
					return status.UnavailableShardCount == 0 && status.UnderReplicatedShardCount > 0
				})
			})
			measure("remove-dead-node", func() {
				_, err := c.RunAdmin(ctx, "node", "remove", formatID(coordinator.ID()))
				must(err)
			})
			measure("grow-5-percent", func() {
				var joins errgroup.Group
				for range max(1, size.nodeCount/20) {
					joins.Go(func() error {
						_, err := c.AddNode(ctx)
						return err
					})
				}
				must(joins.Wait())
				waitFor(func(status health.Status) bool {
					return isSettled(status) && status.Nodes[len(status.Nodes)-1].LeaderCount > 0
				})
			})
			b.ReportMetric(float64(len(readSlotMap(b, observer))), "rebalanced-slot-map-B")
			running := slices.DeleteFunc(c.Nodes(), func(node *devcluster.Node) bool { return !node.IsRunning() })
			c.KillNodes()
			measure("restart", func() {
				for _, node := range running {
					must(node.Start())
				}
				waitFor(func(status health.Status) bool {
					return status.UnavailableShardCount+status.UnderReplicatedShardCount == 0
				})
			})
		})
	}
}

// readSlotMap returns the encoded CLUSTER SLOTS reply of node.
func readSlotMap(b *testing.B, node *devcluster.Node) string {
	connection, err := new(net.Dialer).DialContext(b.Context(), "tcp", node.ClientAddress)
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = connection.Close() }()
	_, _ = connection.Write([]byte("CLUSTER SLOTS\r\nPING\r\n"))
	var reply strings.Builder
	for reader := bufio.NewReader(connection); ; {
		line, err := reader.ReadString('\n')
		if err != nil {
			b.Fatal(err)
		}
		if line == "+PONG\r\n" {
			return reply.String()
		}
		reply.WriteString(line)
	}
}

func measureIdleCost(b *testing.B, nodes []*devcluster.Node) {
	time.Sleep(idleSettleTime)
	samples := make(map[string][]float64)
	startSeconds, startTime := make([]float64, len(nodes)), time.Now()
	for index, node := range nodes {
		startSeconds[index] = readCPUSeconds(node)
	}
	time.Sleep(time.Until(startTime.Add(idleMeasureTime)))
	for index, node := range nodes {
		samples["idle-cpu-%"] = append(samples["idle-cpu-%"], 100*(readCPUSeconds(node)-startSeconds[index])/idleMeasureTime.Seconds())
	}
	for _, node := range nodes {
		directory := "/proc/" + strconv.Itoa(node.ProcessID())
		status, _ := os.ReadFile(directory + "/status")
		for name, field := range map[string]string{"rss-MB": "VmRSS:", "anonymous-MB": "RssAnon:"} {
			var kibibytes float64
			_, rest, _ := strings.Cut(string(status), field)
			_, _ = fmt.Sscan(rest, &kibibytes)
			samples[name] = append(samples[name], kibibytes*1024/1e6)
		}
		descriptors, _ := filepath.Glob(directory + "/fd/*")
		sockets := slices.DeleteFunc(descriptors, func(path string) bool {
			target, _ := os.Readlink(path)
			return !strings.HasPrefix(target, "socket:")
		})
		samples["sockets"] = append(samples["sockets"], float64(len(sockets)))
	}
	for name, values := range samples {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], "median-"+name)
		b.ReportMetric(values[len(values)-1], "max-"+name)
	}
}

// readCPUSeconds sums the run time of the node's threads, which has nanosecond resolution.
func readCPUSeconds(node *devcluster.Node) (seconds float64) {
	paths, _ := filepath.Glob("/proc/" + strconv.Itoa(node.ProcessID()) + "/task/*/schedstat")
	for _, path := range paths {
		var nanoseconds float64
		data, _ := os.ReadFile(path)
		_, _ = fmt.Sscan(string(data), &nanoseconds)
		seconds += nanoseconds / 1e9
	}
	return seconds
}
