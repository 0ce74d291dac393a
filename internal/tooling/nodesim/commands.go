package nodesim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/membership"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/server/frontend"
	"github.com/lirawell/stillpoint/internal/server/node"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// takeSnapshot requests a snapshot. refusal says why there is none, and err is a violation.
func (r *round) takeSnapshot() (taken *cut, refusal, err error) {
	requestTime := time.Now()
	response, refusal := runAdminCommand(r.site, "snapshot create", func(ctx context.Context, client *admin.Client) (snapshot.CreateResponse, error) {
		return snapshot.Create(ctx, client, snapshot.CreateOptions{})
	})
	for _, attempt := range response.Attempts {
		if attempt.State == catalog.StateFailed {
			r.auditor.update(func() { r.auditor.failedIDs = append(r.auditor.failedIDs, attempt.ID) })
		}
	}
	if refusal = cmp.Or(refusal, response.GetFailure()); refusal != nil {
		return nil, refusal, nil
	}
	if taken, refusal, err = r.auditor.readUnlessDeleted(r.ctx, response.ID); taken == nil || err != nil {
		return nil, refusal, err
	}
	// The auditor checks the contents against the interval in the manifest.
	if taken.CutStartTime.Before(requestTime) || taken.CutEndTime.After(time.Now()) {
		return nil, nil, fmt.Errorf("P2: snapshot %s was cut from %v to %v, but requested at %v", taken.ID, taken.CutStartTime, taken.CutEndTime, requestTime)
	}
	return taken, nil, nil
}

// requireSnapshot takes a snapshot of a cluster in which every group has a majority.
func (r *round) requireSnapshot() (*cut, error) {
	taken, refusal, err := r.takeSnapshot()
	if refusal != nil {
		return nil, fmt.Errorf("P8: %w", refusal)
	}
	return taken, err
}

// moveHold holds the cut id instead of the one that was held.
func (r *round) moveHold(id string) error {
	const reason = "start of a round"
	releasedID := r.auditor.heldID
	r.auditor.heldID = id
	_, err := callRoute(r.site, snapshot.AddHoldRoute, snapshot.HoldRequest{Hold: catalog.Hold{ID: id, Reason: reason}})
	if releasedID != "" {
		_, _ = callRoute(r.site, snapshot.RemoveHoldRoute, snapshot.HoldRequest{Hold: catalog.Hold{ID: releasedID, Reason: reason}})
	}
	return err
}

// tryRoute runs a command that the cluster may refuse. The trace has its result.
func tryRoute[Request, Response any](r *round, route admin.Route[Request, Response], request Request) error {
	_, _ = callRoute(r.site, route, request)
	return nil
}

func createSnapshot(r *round, _ *rand.Rand) error {
	r.startBurst(50 * time.Millisecond)
	_, _, err := r.takeSnapshot()
	return err
}

func cancelSnapshot(r *round, random *rand.Rand) error {
	var group errgroup.Group
	group.Go(func() error { return createSnapshot(r, nil) })
	time.Sleep(drawDuration(random, time.Millisecond, time.Second))
	return errors.Join(tryRoute(r, snapshot.CancelRoute, snapshot.CancelRequest{Identified: snapshot.NewIdentified()}), group.Wait())
}

func deleteSnapshot(r *round, random *rand.Rand) error {
	listed, _ := callRoute(r.site, snapshot.ListRoute, admin.Empty{})
	if len(listed) == 0 {
		return nil
	}
	return tryRoute(r, snapshot.DeleteRoute, snapshot.DeleteRequest{Identified: snapshot.NewIdentified(), IDs: []string{drawElement(random, listed...).ID}})
}

func pruneSnapshots(r *round, random *rand.Rand) error {
	return tryRoute(r, snapshot.PruneRoute, snapshot.PruneRequest{Identified: snapshot.NewIdentified(), Retention: &catalog.Retention{KeepLast: 1 + random.IntN(3)}})
}

func scrubRepository(r *round, _ *rand.Rand) error {
	report, _ := callRoute(r.site, snapshot.ScrubRoute, snapshot.ScrubRequest{})
	if err := report.GetFailure(); err != nil {
		return fmt.Errorf("the scrub of an intact repository reports: %w", err)
	}
	return nil
}

func changeSettings(r *round, random *rand.Rand) error {
	drawSetting := func(values ...time.Duration) *catalog.Duration {
		return new(catalog.Duration(drawElement(random, values...)))
	}
	return tryRoute(r, snapshot.UpdateSettingsRoute, drawElement(random,
		snapshot.SettingsChange{Interval: drawSetting(0, 5*time.Second, time.Hour)},
		snapshot.SettingsChange{RecoveryInterval: drawSetting(0, time.Second, 3*time.Second)},
		snapshot.SettingsChange{RecoveryWindow: drawSetting(5*time.Second, 30*time.Second, time.Hour)},
		snapshot.SettingsChange{ScrubInterval: drawSetting(20*time.Second, time.Hour)},
		snapshot.SettingsChange{MaxFlatFanOut: new(drawElement(random, 2, 64))},
		snapshot.SettingsChange{RetentionChange: snapshot.RetentionChange{KeepLast: new(2 + random.IntN(4))}},
	))
}

// drawNode returns a member of the cluster, or 0 if the cluster does not answer.
func (r *round) drawNode(random *rand.Rand) base.NodeID {
	status, err := r.site.getStatus()
	if err != nil {
		return 0
	}
	return drawElement(random, status.Nodes...).ID
}

func moveShard(r *round, random *rand.Rand) error {
	target := r.drawNode(random)
	shards, _ := callRoute(r.site, health.ListShardsRoute, admin.Empty{})
	shards = slices.DeleteFunc(shards, func(shard health.ShardStatus) bool { return slices.Contains(shard.Replicas, target) })
	if len(shards) == 0 {
		return nil
	}
	shard := drawElement(random, shards...)
	return tryRoute(r, membership.MoveShardRoute, membership.MoveRequest{Shard: shard.ID, From: drawElement(random, shard.Replicas...), To: target})
}

func drainNode(r *round, random *rand.Rand) error {
	return tryRoute(r, membership.DrainNodeRoute, membership.NodeRequest{Node: r.drawNode(random), KeepsReplicas: random.IntN(2) == 0})
}

func replaceNode(r *round, random *rand.Rand) error {
	removed := r.drawNode(random)
	if len(r.site.listMachines()) <= r.site.nodeCount {
		r.site.addMachine(device.NewDisk()).start()
		time.Sleep(2 * time.Second)
	}
	return tryRoute(r, membership.RemoveNodeRoute, membership.NodeRequest{Node: removed})
}

// pauseWrites checks that no write succeeds during a pause that every node has confirmed.
func pauseWrites(r *round, _ *rand.Rand) error {
	if r.isPausing.Swap(true) {
		return nil
	}
	defer r.isPausing.Store(false)
	return r.probePause(func(result frontend.WritePauseResult) bool { return len(result.UnconfirmedNodes) == 0 })
}

// upgradeCluster restarts the servers that support only an older cluster version, and finalizes the upgrade.
func upgradeCluster(r *round, random *rand.Rand) error {
	r.site.mutex.Lock()
	r.site.config.MaxClusterVersion = base.MaxClusterVersion
	r.site.mutex.Unlock()
	for _, m := range r.site.shuffleMachines(random) {
		var isOld bool
		m.editConfig(func(config *node.Config) {
			isOld, config.MaxClusterVersion = config.MaxClusterVersion < base.MaxClusterVersion, base.MaxClusterVersion
		})
		for ; isOld; time.Sleep(drawDuration(random, 200*time.Millisecond, 2*time.Second)) {
			isOld = !m.interruptServer(100*time.Millisecond, m.stop)
		}
	}
	r.startBurst(50 * time.Millisecond)
	return tryRoute(r, membership.FinalizeRoute, membership.FinalizeRequest{ClusterVersion: base.MaxClusterVersion})
}

// finishUpgrade returns once the cluster is healthy and has the newest cluster version.
func (r *round) finishUpgrade(random *rand.Rand) error {
	return retryUntil(time.Minute, func() error {
		if err := r.site.repair(); err != nil {
			return err
		}
		status, err := r.site.getStatus()
		if err != nil || status.ClusterVersion == base.MaxClusterVersion {
			return err
		}
		return cmp.Or(upgradeCluster(r, random), fmt.Errorf("the cluster version stays %d, expected %d", status.ClusterVersion, base.MaxClusterVersion))
	})
}

// writeLargeValues fills the memtables and the log, so that the servers flush, compact and truncate.
func writeLargeValues(r *round, random *rand.Rand) error {
	const keyCount, valueBytes = 160, 128 << 10
	value, sender := strings.Repeat("v", valueBytes), drawElement(random, r.clients...)
	var requests errgroup.Group
	requests.SetLimit(16)
	for index := range keyCount {
		requests.Go(func() error {
			sender.send(0, "SET", r.formatKey(scratchPrefix, index), value)
			sender.send(requestTimeout, "DEL", r.formatKey(scratchPrefix, index))
			return nil
		})
	}
	return requests.Wait()
}
