package nodesim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/server/frontend"
)

const (
	// These bounds add the round trips and syncs of a request to the delays that P4 permits.
	maxReadLatency  = 5 * time.Millisecond
	maxWriteLatency = 110 * time.Millisecond
	// stragglerDelay outlasts a barrier, and starts no election.
	stragglerDelay = 200 * time.Millisecond
)

// probeStraggler checks P4 and P10. One server falls silent during a snapshot, while a client probes the shards of the others.
func probeStraggler(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	time.Sleep(2 * requestTimeout) // The resends of earlier requests end.
	status, statusErr := r.site.getStatus()
	shards, err := callRoute(r.site, health.ListShardsRoute, admin.Empty{})
	if err := cmp.Or(statusErr, err); err != nil {
		return err
	}
	straggler := r.drawMachine(random)
	ctx, stopProbes := context.WithCancel(r.ctx)
	var probes errgroup.Group
	for _, shard := range shards {
		if leader := r.site.findMachine(status, shard.Leader); leader != nil && leader != straggler {
			key := r.findScratchKey(shard)
			probes.Go(func() error { return r.probeLatency(ctx, leader, maxReadLatency, "GET", key) })
			probes.Go(func() error { return r.probeLatency(ctx, leader, maxWriteLatency, "SET", key, "probe") })
		}
	}
	delay := drawDuration(random, time.Millisecond, 10*time.Millisecond)
	probes.Go(func() error {
		time.Sleep(delay)
		defer r.isolateHosts(straggler.host)()
		time.Sleep(stragglerDelay)
		return nil
	})
	_, err = r.requireSnapshot()
	stopProbes()
	return errors.Join(err, probes.Wait())
}

func (r *record) findScratchKey(shard health.ShardStatus) string {
	for number := 0; ; number++ {
		key := r.formatKey(scratchPrefix, number)
		if slot := base.ComputeSlot([]byte(key)); shard.FirstSlot <= slot && slot <= shard.LastSlot {
			return key
		}
	}
}

// probeLatency repeats a command until ctx ends or the leadership moves.
func (r *round) probeLatency(ctx context.Context, leader *machine, maxLatency time.Duration, command ...string) error {
	for syncutil.Sleep(ctx, 10*time.Millisecond) == nil {
		startTime := time.Now()
		_, err := r.clients[0].Call(r.ctx, leader.host+clientPort, command...)
		switch latency := time.Since(startTime); {
		case err != nil && strings.Contains(err.Error(), "MOVED"):
			return nil
		case err != nil:
			return fmt.Errorf("P10: %w", err)
		case latency > maxLatency:
			return fmt.Errorf("P4: %v took %v on %s during a snapshot, expected at most %v", command, latency, leader.host, maxLatency)
		}
	}
	return nil
}

// snapshotWithoutNode checks P8 with one server down.
func snapshotWithoutNode(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	m := r.drawMachine(random)
	m.cutPower(random)
	defer m.start()
	_, err := r.requireSnapshot()
	return err
}

// pauseCutOffNodes checks that an acknowledged pause also stops the shards whose majority is cut off.
func pauseCutOffNodes(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	minority := r.site.shuffleMachines(random)[:(r.site.nodeCount-1)/2]
	defer r.isolateHosts(append(listAddresses(minority, ""), clientHosts[1])...)()
	return r.probePause(func(frontend.WritePauseResult) bool { return true })
}

// probePause pauses and resumes writes. In between, no write may succeed if isBinding accepts the result of the pause.
func (r *round) probePause(isBinding func(frontend.WritePauseResult) bool) error {
	const probeCount = 48
	var probes errgroup.Group
	if result, err := callRoute(r.site, frontend.SetWritePauseRoute, frontend.WritePause{IsPaused: true, Reason: "simulation"}); err == nil && isBinding(result) {
		for number := range probeCount {
			probes.Go(func() error {
				if key := r.formatKey(scratchPrefix, number); r.clients[number%len(r.clients)].send(0, "SET", key, "paused").isSuccess() {
					return fmt.Errorf("the write of %s succeeded while writes were paused", key)
				}
				return nil
			})
		}
	}
	return errors.Join(probes.Wait(), retryUntil(repairTimeout, func() error {
		_, err := callRoute(r.site, frontend.SetWritePauseRoute, frontend.WritePause{})
		return err
	}))
}

// damagePack checks that no snapshot builds on a damaged pack, and that the scrub reports the damage and its repair.
func damagePack(r *round, random *rand.Rand) error {
	if err := r.site.repair(); err != nil {
		return err
	}
	damaged, err := r.requireSnapshot()
	if err != nil {
		return err
	}
	objects, err := r.auditor.source.ListReferences(r.ctx, damaged.Manifest)
	if err != nil {
		return err
	}
	pack := drawElement(random, slices.DeleteFunc(objects, func(object repository.Object) bool { return object.Name == repository.ShardTableName })...)
	name := path.Join(repositoryPath, "data", pack.SnapshotID, pack.Name)
	r.Trace.Info("damaging a pack", "name", name)
	repairPack := r.store.DamageObject(name)
	if _, err := r.requireSnapshot(); err != nil {
		return err
	}
	report, err := callRoute(r.site, snapshot.ScrubRoute, snapshot.ScrubRequest{})
	if isDeleted, _ := r.auditor.source.IsDeleted(r.ctx, damaged.ID); !isDeleted && !slices.Contains(report.DamagedIDs, damaged.ID) {
		return cmp.Or(err, fmt.Errorf("the scrub has not found the damage of %s in snapshot %s", name, damaged.ID))
	}
	repairPack()
	// The first request may join a pass that has started before the repair.
	return retryUntil(time.Minute, func() error {
		report, err := callRoute(r.site, snapshot.ScrubRoute, snapshot.ScrubRequest{})
		return cmp.Or(err, report.GetFailure())
	})
}
