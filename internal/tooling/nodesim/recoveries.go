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

	"github.com/lirawell/stillpoint/internal/backup/recovery"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/reform"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// drawLostMachines returns two or three machines of a healthy cluster, and a voter of the system group that is none of them.
func (r *round) drawLostMachines(random *rand.Rand) (lost []*machine, survivor *machine, err error) {
	if err := r.site.repair(); err != nil {
		return nil, nil, err
	}
	status, err := r.site.getStatus()
	if err != nil {
		return nil, nil, err
	}
	survivor = r.site.findMachine(status, drawElement(random, status.SystemVoters...))
	lost = slices.DeleteFunc(r.site.shuffleMachines(random), func(m *machine) bool { return m == survivor })
	return lost[:min(len(lost), 2+random.IntN(2))], survivor, nil
}

// delayReplication lets survivor fall behind the lost machines, while many transfers are in flight.
// Some of them may be too large for a redo, and are if isPadded is set.
func (r *round) delayReplication(random *rand.Rand, lost []*machine, survivor *machine, isPadded bool) (removeFault func()) {
	removeFault = r.blockLinksBetween(listAddresses(lost, ""), []string{survivor.host})
	time.Sleep(drawDuration(random, time.Millisecond, 8*time.Second))
	if random.IntN(3) == 0 || isPadded {
		r.update(func() { r.firstPaddedSequence.Store(uint32(len(r.writes))) })
	}
	r.startBurst(30 * time.Millisecond)
	time.Sleep(drawDuration(random, time.Millisecond, 30*time.Millisecond))
	return removeFault
}

// recoverDestroyedNodes destroys the majority of some shards, and recovers them.
func recoverDestroyedNodes(r *round, random *rand.Rand) error {
	return r.destroyAndRecover(random, false)
}

// confirmRepair makes partial transactions likely, and runs `shard recover --confirm-repair` during faults. Later cuts must be COMPLETE.
func confirmRepair(r *round, random *rand.Rand) error {
	if err := cmp.Or(r.destroyAndRecover(random, true), r.site.repair()); err != nil {
		return err
	}
	r.Trace.Info("confirming a repair", "is_partial", r.isPartial())
	faults := r.startActions(random, random.IntN(3), 0)
	time.Sleep(drawDuration(random, 50*time.Millisecond, 3*time.Second))
	confirmation := history.Interval{Start: r.readClock()}
	err := retryUntil(repairTimeout, func() error {
		_, err := callRoute(r.site, recovery.ConfirmRepairRoute, admin.Empty{})
		return err
	})
	confirmation.End = r.readClock()
	r.update(func() { r.rewind.confirmation = confirmation })
	faults.Wait()
	if err := cmp.Or(err, r.site.repair()); err != nil {
		return fmt.Errorf("confirm the repair: %w", err)
	}
	if status, err := r.site.getStatus(); err != nil || status.HasPartialTransactions {
		return cmp.Or(err, errors.New("the status reports partial transactions, but the repair was confirmed"))
	}
	_, err = r.requireSnapshot()
	return err
}

func (r *round) destroyAndRecover(random *rand.Rand, isPadded bool) error {
	lost, survivor, err := r.drawLostMachines(random)
	if err != nil {
		return err
	}
	defer r.delayReplication(random, lost, survivor, isPadded)()
	for _, m := range lost {
		m.cutPower(random)
	}
	defer r.network.ResetConnections(selectBoundary(listAddresses(lost, "")...))
	return r.recoverShards(lost, recovery.Options{IgnoresRepository: len(lost) == 2 && random.IntN(3) == 0})
}

// recoverCutOffNodes recovers shards whose majority still runs, and still has a client.
func recoverCutOffNodes(r *round, random *rand.Rand) error {
	lost, _, err := r.drawLostMachines(random)
	if err != nil {
		return err
	}
	r.startBurst(30 * time.Millisecond)
	time.Sleep(20 * time.Millisecond)
	reconnect := r.isolateHosts(append(listAddresses(lost, ""), clientHosts[1])...)
	err = r.recoverShards(lost, recovery.Options{})
	time.Sleep(3 * time.Second)
	reconnect()
	time.Sleep(3 * time.Second)
	killServers(lost)
	return err
}

// recoverShards runs `shard recover`, and records the loss that its report admits.
func (r *round) recoverShards(lost []*machine, options recovery.Options) error {
	startTime := r.readClock()
	for _, m := range lost {
		r.site.removeMachine(m)
	}
	var report recovery.Report
	err := retryUntil(time.Minute, func() (err error) {
		report, err = runAdminCommand(r.site, "shard recover", func(ctx context.Context, client *admin.Client) (recovery.Report, error) {
			return runRecovery(ctx, client, options)
		})
		if err != nil && strings.Contains(err.Error(), "lost nodes are running") {
			killServers(lost)
		}
		return err
	})
	if err != nil {
		return err
	}
	hasSuspects, partialTime := len(report.Transactions) > 0 || !report.UnlistedUntil.IsZero(), startTime
	if len(report.RefusingShards) > 0 {
		time.Sleep(2 * time.Second)
		partialTime = r.readClock()
		if _, err := callRoute(r.site, recovery.AcceptPartialRoute, admin.Empty{}); err != nil {
			return err
		}
	}
	shards, err := callRoute(r.site, health.ListShardsRoute, admin.Empty{})
	r.endRewind(rewind{
		start:       startTime,
		isPartial:   report.HasPartialTransactions || hasSuspects && !report.IsCounted,
		partialTime: partialTime,
		isLost: func(slot base.Slot, endTime time.Duration) bool {
			owner := shards[slices.IndexFunc(shards, func(shard health.ShardStatus) bool { return shard.FirstSlot <= slot && slot <= shard.LastSlot })]
			return slices.ContainsFunc(report.Shards, func(shard reform.ShardRecovery) bool {
				return shard.ID == owner.ID && !shard.IsComplete && !r.origin.Add(endTime).Before(shard.CompleteTime)
			})
		},
	})
	return err
}

func runRecovery(ctx context.Context, client *admin.Client, options recovery.Options) (recovery.Report, error) {
	plan, err := recovery.PlanRoute.Call(ctx, client, options)
	if err != nil || len(plan.Shards) == 0 {
		return plan, err
	}
	request := recovery.NewRequest(plan, options)
	request.StoppedNodes = plan.SilentNodes // Those that still run must cause a refusal, or obey the fence.
	if _, isSystemGroupLost := plan.SelectSystemGroup(); isSystemGroupLost {
		if _, err := recovery.SystemGroupRoute.Call(ctx, client, request); err != nil {
			return plan, err
		}
	}
	report, err := recovery.StartRoute.Call(ctx, client, request)
	for err == nil && !report.IsFinal {
		time.Sleep(200 * time.Millisecond)
		report, err = recovery.ReportRoute.Call(ctx, client, admin.Empty{})
	}
	return report, err
}
