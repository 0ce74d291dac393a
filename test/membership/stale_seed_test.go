package membership

import (
	"errors"
	"testing"

	"github.com/lirawell/stillpoint/internal/base/testkit"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster"
	"github.com/lirawell/stillpoint/internal/tooling/devcluster/clustertest"
)

func TestEmptyServerJoinsNeitherOfTwoClustersThatItsSeedsName(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{NodeCount: 1, ShardCount: 1}
	production, drill, empty := clustertest.Start(t, options), clustertest.Start(t, options), createStoppedServers(t, 1).Nodes()
	setSeeds(empty, drill.Nodes()[0], production.Nodes()[0])
	production.Must(empty[0].Start())
	waitForLog(t, empty[0], "belong to different clusters")
	drill.KillNodes()
	waitUntilListed(t, production, empty)
}

// The silent seed looks like a node that has left the drill, which must not block new servers.
func TestKnownIssueEmptyServerJoinsTheOnlyClusterThatAnswers(t *testing.T) {
	t.Parallel()
	drill, stopped := clustertest.Start(t, devcluster.Options{NodeCount: 1, ShardCount: 1}), createStoppedServers(t, 2).Nodes()
	empty, production := stopped[0], stopped[1]
	setSeeds(stopped[:1], production, drill.Nodes()[0])
	drill.Must(empty.Start())
	var violation error
	testkit.WaitUntil(t, "the server to join or refuse the drill", func() bool {
		if len(getStatus(t, drill).Nodes) > 1 {
			violation = errors.New("the server has joined the drill")
		}
		return violation != nil || countLogLines(empty, "give --cluster") > 0
	})
	testkit.ExpectFailure(t, violation, "^the server has joined the drill$")
}
