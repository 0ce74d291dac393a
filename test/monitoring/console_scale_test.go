//go:build external

package monitoring

import (
	"context"
	"flag"
	"fmt"
	"sync"
	"testing"

	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

var consoleNodeCount = flag.Int("console-nodes", 0, "number of server processes in TestConsoleShowsALargeRealCluster, such as 400")

func TestConsoleShowsALargeRealCluster(t *testing.T) {
	if *consoleNodeCount == 0 {
		t.Skip("needs the whole machine, and runs only with -console-nodes COUNT")
	}
	running := clustertest.Start(t, devcluster.Options{NodeCount: *consoleNodeCount, ShardCount: 2 * *consoleNodeCount, ZoneCount: 3})
	coordinator, client := running.FindCoordinator(), running.NewClient()
	page := openConsole(t, coordinator.AdminAddress)
	page.waitUntil(fmt.Sprintf(`count(".node.up") === %d && getText("#health dd") === "healthy" && count("#error[hidden]") === 1`, *consoleNodeCount))
	page.waitUntil(`document.getElementById("nodes").offsetHeight < 250 && document.documentElement.scrollWidth <= innerWidth`)

	var writer sync.WaitGroup
	ctx, stopWriter := context.WithCancel(t.Context())
	defer func() { stopWriter(); writer.Wait() }()
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			client.Incr(ctx, "merchant")
			client.Set(ctx, fmt.Sprint("acct:", index), index, 0) // The chart samples only some nodes.
		}
	})
	page.waitUntil(`getText("#busiest-keys td") === "merchant" && getText("#busiest-users td") === "anonymous" && count("#busiest-nodes tbody tr") === 5`)
	id := running.MustCreateSnapshot().ID
	page.click("#snapshots a", id)
	page.waitUntil(`getText("#timeline").includes("EXPORT") && /Stored size: [1-9]/.test(getText("#timeline")) && count("#latency circle.complete") > 0`)

	killed := running.Nodes()[(coordinator.Index+1)%*consoleNodeCount]
	killed.Kill()
	page.waitUntil(fmt.Sprintf(`count(".node.down") === 1 && getText("#node-details").includes(%q) && getText("#health").includes("not healthy")`, killed.ClientAddress))
	page.waitUntil(`!/undefined|NaN/.test(document.body.innerText)`)
	page.saveScreenshot("console-large-cluster.png")
}
