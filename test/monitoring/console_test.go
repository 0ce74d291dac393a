//go:build external

package monitoring

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestConsoleShowsLatencySnapshotsAndSlowMember(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, devcluster.Options{NodeCount: 6, ShardCount: 60, ZoneCount: 3}, "faults")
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
				if index%50 == 0 { // This is too rare to move a leadership.
					client.Incr(ctx, "merchant")
				}
			}
		})
	}
	for range 4 {
		time.Sleep(4 * time.Second)
		running.MustCreateSnapshot()
	}
	// A recovery point would consume the fault point, and the history does not list its attempts.
	running.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "0")
	time.Sleep(2 * time.Second)
	// A node that is paused before the attempt can lose its shards in PREPARE, which fails nothing.
	slow := running.Nodes()[(coordinator.Index+1)%6]
	running.SetFaultPoints(slow, fault.Point{Name: "snapshot.member.acquire", Action: fault.ActionFreeze, Duration: 2 * time.Second, TriggerLimit: 1})
	_, err := running.Run(clustertest.NewContext(t), "snapshot", "create", "--admin", coordinator.AdminAddress)
	running.Must(err)
	running.MustRunAdmin("snapshot", "schedule", "--recovery-interval", "5s")
	time.Sleep(4 * time.Second)
	running.MustCreateSnapshot()
	time.Sleep(3 * time.Second)

	page.waitUntil(`count("#latency circle.complete") >= 6 && count("#latency circle.failed") > 0 && count("#history .complete") === count("#snapshots tbody tr")`)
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
	page.waitUntil(`getText("#busiest-keys td") === "merchant" && getText("#busiest-users td") === "anonymous" && count("#busiest-nodes tbody tr") === 5`)
	page.saveScreenshot("console.png")

	stopWriters()
	page.waitUntil(`/in [\d.]+ (s|min|h)/.test(getText("#next-snapshot")) && /from .* UTC/.test(getText("#recovery-window")) && /[MGT]B/.test(getText("#disk"))`)
	page.waitUntil(`!/undefined|NaN/.test(document.body.innerText)`)
	deletedID := running.MustCreateSnapshot().ID
	page.waitUntil(fmt.Sprintf(`getText("#snapshots").includes(%q)`, deletedID))
	running.MustRunAdmin("snapshot", "delete", deletedID)
	page.waitUntil(fmt.Sprintf(`!getText("#snapshots").includes(%q) && getText("#attempt-%[1]s").includes("UNLISTED")`, deletedID))
	running.MustRunAdmin("snapshot", "schedule", "--interval", "0")
	running.MustRunAdmin("pause-writes")
	page.waitUntil(`getText("#next-snapshot").includes("schedule off") && getText("#activity").includes("Writes are paused")`)
	slow.Kill()
	page.waitUntil(fmt.Sprintf(`count(".node.down") === 1 && getText("#node-details").includes(%q)`, slow.ClientAddress))
	coordinator.Kill()
	page.waitUntil(`count("#error[hidden]") === 0 && count("#nodes.stale") === 1 && getText("#health dd") === "unknown"`)
}

func TestConsoleShowsARestoreAndTheMemberThatItWaitsFor(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, devcluster.Options{}, "faults")
	running.Must(running.NewClient().Set(t.Context(), "key", "value", 0).Err())
	id, slow, result := running.MustCreateSnapshot().ID, running.FindLeader("key"), make(chan error, 1)
	page := openConsole(t, running.Nodes()[0].AdminAddress)
	running.SetFaultPoints(slow, fault.Point{Name: "snapshot.member.export", Action: fault.ActionSleep, Duration: time.Hour})
	go func() {
		_, err := running.RunAdmin(clustertest.NewContext(t), "restore", id, "--replace")
		result <- err
	}()
	page.waitUntil(fmt.Sprintf(`/Restore\s+%s.*100%% staged.*LOADING/.test(getText("#activity")) && getText("#timeline").includes("Waiting for node %d")`, id, slow.ID()))
	page.waitUntil(`!/undefined|NaN/.test(document.body.innerText)`)
	running.SetFaultPoints(slow)
	running.Must(<-result)
	page.waitUntil(`count("#activity[hidden]") === 1 && getText("#snapshots").includes("safety") && getText("#restores").includes("COMPLETE")`)
}

func TestConsoleOverTLSShowsHealthAndALostMajority(t *testing.T) {
	t.Parallel()
	running := clustertest.Start(t, devcluster.Options{NodeCount: 3, IsSecured: true})
	nodes := running.Nodes()
	address := url.URL{Scheme: "https", Host: nodes[0].AdminAddress, User: url.UserPassword(running.Credentials.User, running.Credentials.Password)}
	// The browser's trust store lacks the CA of the test cluster.
	page := openURL(t, address.String(), chromedp.Flag("ignore-certificate-errors", true))
	page.waitUntil(`getText("#health dd") === "healthy" && count(".node.up") === 3 && count("#error[hidden]") === 1`)
	page.waitUntil(`(fetch(location.origin + "/v1/snapshots/excluded").then(async (response) => { window.excluded = await response.json(); }), window.excluded?.length === 0)`)

	nodes[1].Kill()
	nodes[2].Kill()
	page.waitUntil(`getText("#health dd") === "unknown" && count("#recovery-point") === 0 && count("#nodes.stale") === 1`)
	running.Must(chromedp.Do(page.ctx, chromedp.Reload()))
	page.waitUntil(`/unknown.*majority/s.test(getText("#health")) && count("#sampled-nodes .up") === 1 && count('#sampled-nodes a[href^="https://"]') > 0`)
}
