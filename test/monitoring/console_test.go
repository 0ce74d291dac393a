//go:build external

package monitoring

import (
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lirawell/stillpoint/internal/backup/barrier"
	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/server/console"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

type browser struct {
	t   *testing.T
	ctx context.Context
}

func openConsole(t *testing.T, address string) browser {
	options := []chromedp.ExecAllocatorOption{chromedp.ExecPath("chromium"), chromedp.UserDataDir(t.TempDir()), chromedp.Flag("no-sandbox", os.Geteuid() == 0)}
	for flag := range strings.FieldsSeq("headless hide-scrollbars disable-gpu disable-quic no-first-run disable-background-networking disable-component-update disable-sync") {
		options = append(options, chromedp.Flag(flag, true))
	}
	ctx, stopBrowser := chromedp.NewExecAllocator(context.Background(), options...)
	t.Cleanup(stopBrowser)
	ctx, _ = chromedp.NewContext(ctx)
	t.Cleanup(func() { _ = chromedp.Cancel(ctx) })
	if err := chromedp.Do(ctx, chromedp.EmulateViewport(1360, 900), chromedp.Navigate("http://"+address+"/")); err != nil {
		t.Fatal(err)
	}
	return browser{t, ctx}
}

// waitUntil waits until a JavaScript expression is true. It may use count(selector) and getText(selector).
func (b browser) waitUntil(expression string) {
	b.t.Helper()
	script := `((count, getText) => Boolean(` + expression + `))(
		(selector) => document.querySelectorAll(selector).length, (selector) => document.querySelector(selector)?.innerText ?? "")`
	clustertest.WaitUntil(b.t, func() error {
		if isTrue, err := chromedp.Run(b.ctx, chromedp.Evaluate[bool](script)); err != nil || isTrue {
			return err
		}
		text, _ := chromedp.Run(b.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		return fmt.Errorf("%s is false on the page %.2000q", expression, text)
	})
}

// click clicks the first element that matches selector and contains text.
func (b browser) click(selector, text string) {
	b.waitUntil(fmt.Sprintf(`[...document.querySelectorAll(%q)].find((element) => element.textContent.includes(%q))
		?.dispatchEvent(new MouseEvent("click", {bubbles: true}))`, selector, text))
}

// saveScreenshot writes name to the directory STILLPOINT_TEST_SCREENSHOTS, if that is set.
func (b browser) saveScreenshot(name string) {
	image, err := chromedp.Run(b.ctx, chromedp.FullScreenshot(100))
	if directory := os.Getenv("STILLPOINT_TEST_SCREENSHOTS"); err == nil && directory != "" {
		err = os.WriteFile(filepath.Join(directory, name), image, 0o600)
	}
	if err != nil {
		b.t.Fatal(err)
	}
}

func TestConsoleShowsLatencySnapshotsAndSlowMember(t *testing.T) {
	running := clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 60, ZoneCount: 3})
	coordinator, client := running.FindCoordinator(), running.NewClient()
	page := openConsole(t, coordinator.AdminAddress)
	page.waitUntil(`getText("#history").includes("No attempts") && count(".node.up") === 6 && count("#error[hidden]") === 1`)

	var writers sync.WaitGroup
	ctx, stopWriters := context.WithCancel(t.Context())
	defer func() { stopWriters(); writers.Wait() }()
	for writer := range 16 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				client.Set(ctx, fmt.Sprintf("acct:%d:%d", writer, index), index, 0)
			}
		})
	}
	for range 4 {
		time.Sleep(4 * time.Second)
		running.MustCreateSnapshot()
	}
	time.Sleep(2 * time.Second)
	slow := running.Nodes()[(coordinator.Index+1)%6]
	slow.Pause()
	_, err := running.Run(clustertest.NewContext(t), "snapshot", "create", "--admin", coordinator.AdminAddress)
	running.Must(err)
	slow.Resume()
	time.Sleep(4 * time.Second)
	running.MustCreateSnapshot()
	time.Sleep(3 * time.Second)

	page.waitUntil(`count("#latency circle.complete") === 6 && count("#latency circle.failed") > 0 && count("#history .complete") === 6`)
	page.waitUntil(`document.querySelector("#latency path.p99").getAttribute("d").split("L").length > 15 && getText("#timeline").includes("EXPORT")`)
	// On a loaded machine, other attempts fail too.
	attempts := clustertest.DecodeJSON[[]catalog.Attempt](t, running.MustRunAdmin("snapshot", "history", "--json"))
	index := slices.IndexFunc(attempts, func(attempt catalog.Attempt) bool {
		return attempt.State == catalog.StateFailed && attempt.Member == slow.ID()
	})
	if index < 0 {
		t.Fatalf("attempts = %+v, expected one that failed because of node %d", attempts, slow.ID())
	}
	page.click("#latency circle.failed", attempts[index].ID)
	page.waitUntil(fmt.Sprintf(`getText("#timeline").includes("aborted: node %d") && count("#timeline .reason") === 1`, slow.ID()))
	page.waitUntil(`count(".node.up") === 6 && count("#error[hidden]") === 1`)
	page.saveScreenshot("console.png")

	stopWriters()
	slow.Kill()
	page.waitUntil(fmt.Sprintf(`count(".node.down") === 1 && getText("#node-details").includes(%q)`, slow.ClientAddress))
	coordinator.Kill()
	page.waitUntil(`count("#error[hidden]") === 0 && count("#summary.stale") === 1`)
}

// This test serves the real page with generated API responses.
func TestConsoleIsLegibleAt1000NodesAndTreatsDataAsText(t *testing.T) {
	const markup = `<img src="x" id="injected">`
	status := cluster.Status{ClusterID: markup, Coordinator: 1, ReplicationFactor: 3, ShardCount: 16384, UnderReplicatedShardCount: 147}
	for index := range 1000 {
		node := cluster.NodeStatus{
			ID: base.NodeID(index + 1), ClientAddress: fmt.Sprintf("db%d.invalid:7000", index+1), Zone: string(rune('a' + index%3)),
			State: cluster.StateUp, Mode: "ACTIVE", IsSlow: index == 700, LeaderCount: 16, ReplicaCount: 49,
		}
		if index%400 == 50 {
			node.State, node.LeaderCount = cluster.StateDown, 0
		}
		status.Nodes = append(status.Nodes, node)
	}
	attempt := catalog.Attempt{
		ID: "test-000001", State: catalog.StateFailed, Reason: markup, Member: 701, MemberCount: 997, StartTime: time.Now(),
		Phases: []catalog.PhaseTiming{
			{Phase: barrier.PhasePrepare, DurationMillis: 12},
			{Phase: barrier.PhaseAcquire, StartMillis: 12, DurationMillis: 40, Slowest: []catalog.MemberTiming{{Node: 701, DurationMillis: 40}}},
		},
	}
	server := admin.NewServer(admin.Options{})
	console.HandleFiles(server)
	serveResponse(server, cluster.StatusRoute, status)
	serveResponse(server, snapshot.HistoryRoute, []catalog.Attempt{attempt})
	serveResponse(server, console.LatencyRoute, console.Latency{Time: time.Now(), Points: []console.Point{}})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })

	page := openConsole(t, listener.Addr().String())
	page.waitUntil(`count(".node") === 1000 && count(".node.down") === 3 && count("#node-details tbody tr") === 4`)
	page.waitUntil(`document.getElementById("nodes").offsetHeight < 250 && document.documentElement.scrollWidth <= innerWidth`)
	page.waitUntil(fmt.Sprintf(`getText("#timeline").includes(%q) && getText("#cluster").includes(%[1]q) && count("#injected") === 0`, markup))
	page.click("#node-1000", "")
	page.waitUntil(`getText("#node-details").includes("db1000.invalid")`)
	page.saveScreenshot("console-1000-nodes.png")
}

func serveResponse[Response any](server *admin.Server, route admin.Route[admin.Empty, Response], response Response) {
	route.RunsOnCoordinator = false
	route.Handle(server, func(context.Context, admin.Empty) (Response, error) { return response, nil })
}
