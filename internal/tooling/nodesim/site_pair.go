package nodesim

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/backup/follow"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/backup/standby"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

const (
	// standbySubnet is in the address block for benchmarks.
	standbySubnet = "198.18.0."
	// cutPollInterval is less than the shortest recovery window of changeSettings.
	cutPollInterval = 2 * time.Second
)

// sitePair is the round's cluster and a second one with a repository of its own. Clients send to both
// all the time and share one record, so the round's checks cover whichever answers.
type sitePair struct {
	first, second *round
	roles         *roleMonitor
}

// runWithStandby forms the second site, starts it as a standby, calls run, and detaches and destroys it.
func runWithStandby(r *round, random *rand.Rand, run func(*sitePair, *rand.Rand) error) error {
	if err := r.finishUpgrade(random); err != nil {
		return err
	}
	second, err := r.formSecondSite(splitRandom(random))
	if err != nil {
		return fmt.Errorf("form the second site: %w", err)
	}
	defer second.closeClients()
	defer second.site.destroy()
	p := &sitePair{first: r, second: second, roles: &roleMonitor{primary: r.site}}
	r.secondAuditor, r.auditor.other, second.auditor.other = second.auditor, second.auditor, r.auditor
	pollContext, stopPolling := context.WithCancel(r.ctx)
	defer stopPolling()
	go p.pollCuts(pollContext)
	// Until it is a standby, the second site is a primary of its own, which no client may use.
	unpaired := &round{simulation: r.simulation, record: r.record, site: second.site, clients: r.clients, table: selectKind(r.table, kindFault)}
	_, err = (&sitePair{first: r, second: unpaired}).startStandby(random, r, unpaired)
	if unpaired.load.Wait(); err != nil {
		return err
	}
	second.hasLostDisk.Store(unpaired.hasLostDisk.Load())
	defer p.startLoad(splitRandom(random))()
	if err := run(p, random); err != nil {
		return err
	}
	if err := p.detachStandby(random); err != nil {
		return err
	}
	return p.readNewCuts()
}

// formSecondSite returns r as it is seen from a new, empty cluster.
func (r *round) formSecondSite(random *rand.Rand) (*round, error) {
	formed := r.newSite(standbySubnet, 3+random.IntN(2), r.site.config)
	formed.repositoryPath = repositoryPath + "-" + r.name
	if formed.config.DeploymentName != "" {
		formed.config.DeploymentName = "second"
	}
	if err := formed.initializeCluster(random); err != nil {
		return nil, err
	}
	second := &round{simulation: r.simulation, record: r.record, site: formed, auditor: newAuditor(r.store, formed.repositoryPath), table: r.table}
	second.auditor.records, second.auditor.isOfSecondSite = []*record{r.record}, true
	second.auditor.startInactivity()
	return second, second.connectClients()
}

// startLoad sends requests to the second site too, and shows the replies of both to p.roles.
func (p *sitePair) startLoad(random *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(p.first.ctx)
	p.first.site.roles.Store(p.roles)
	p.second.site.roles.Store(p.roles)
	p.second.load.Go(func() { p.second.sendRequests(ctx, random) })
	return func() {
		cancel()
		p.second.load.Wait()
		p.first.site.roles.Store(nil)
	}
}

// pollCuts reads the cuts of both sites before they expire, until ctx ends.
func (p *sitePair) pollCuts(ctx context.Context) {
	for ctx.Err() == nil {
		if err := p.readNewCuts(); err != nil {
			p.first.fail(err)
		}
		_ = syncutil.Sleep(ctx, cutPollInterval)
	}
}

func (p *sitePair) readNewCuts() error {
	return cmp.Or(p.first.auditor.readFollowedCuts(p.first.ctx), p.second.auditor.readFollowedCuts(p.first.ctx))
}

// startHandover precedes a command that makes follower the primary.
func (p *sitePair) startHandover(primary, follower *round) {
	p.roles.permitTakeover(follower.site)
	primary.auditor.startInactivity()
	follower.auditor.endInactivity()
}

// runDuringActions runs command during faults and commands of the given sites, by default both. If it fails
// then, it must succeed once the sites are repaired.
func (p *sitePair) runDuringActions(random *rand.Rand, command func() error, sites ...*round) error {
	var actions sync.WaitGroup
	if len(sites) == 0 {
		sites = []*round{p.first, p.second}
		if delay, duration := drawFaultDuration(random), drawFaultDuration(random); random.IntN(3) == 0 {
			actions.Go(func() {
				time.Sleep(delay / 4)
				defer p.blockLinksBetweenSites()()
				time.Sleep(duration)
			})
		}
	}
	for _, r := range sites {
		actions.Go(r.startActions(random, random.IntN(2), random.IntN(2)).Wait)
	}
	time.Sleep(drawDuration(random, 50*time.Millisecond, 4*time.Second))
	commandErr := command()
	actions.Wait()
	for _, r := range sites {
		if err := r.site.repair(); err != nil {
			return err
		}
	}
	if commandErr == nil {
		return nil
	}
	for _, r := range sites {
		if err := r.enableRecoveryPoints(); err != nil {
			return err
		}
	}
	return retryUntil(repairTimeout, command)
}

func (p *sitePair) blockLinksBetweenSites() (reconnect func()) {
	p.first.Trace.Info("blocking the links between the sites")
	return p.first.network.AddFault(device.LinkFault{IsBlocked: true, Selects: func(link device.Link) bool {
		from, to := p.first.site.hasHost(link.From), p.first.site.hasHost(link.To)
		return from && p.second.site.hasHost(link.To) || to && p.second.site.hasHost(link.From)
	}})
}

// isolatePrimary hides the standby from the first site, and may hide the repository too. Only a lease can then stop it.
func (p *sitePair) isolatePrimary(random *rand.Rand) (reconnect func()) {
	reconnectSites := p.blockLinksBetweenSites()
	reconnectStore := p.first.store.AddFault(device.StoreFault{Selects: p.first.site.hasHost, FailedFraction: drawElement(random, 0.0, 1)})
	return func() {
		reconnectSites()
		reconnectStore()
	}
}

func (s *site) hasHost(host string) bool { return strings.HasPrefix(host, s.subnet) }

func (r *round) enableRecoveryPoints() error {
	return retryUntil(time.Minute, func() error {
		_, err := callRoute(r.site, snapshot.UpdateSettingsRoute, snapshot.SettingsChange{RecoveryInterval: new(catalog.Duration(time.Second))})
		return err
	})
}

// startStandby runs `standby start --replace`.
func (p *sitePair) startStandby(random *rand.Rand, primary, follower *round) (result follow.StartResult, err error) {
	if err := cmp.Or(primary.enableRecoveryPoints(), follower.site.repair()); err != nil {
		return result, err
	}
	if err = p.runDuringActions(random, func() error {
		source, err := callRoute(primary.site, standby.DescribeRoute, admin.Empty{})
		if err != nil {
			return err
		}
		endpoint, err := callRoute(follower.site, standby.InviteRoute, standby.InviteRequest{Primary: source, Replace: true})
		if err != nil {
			return err
		}
		registration, err := callRoute(primary.site, standby.RegisterRoute, endpoint)
		if err == nil {
			result, err = callRoute(follower.site, standby.StartRoute, registration)
		}
		return err
	}); err != nil {
		return result, fmt.Errorf("standby start: %w", err)
	}
	return result, nil
}

// waitUntilFollowing returns once follower has applied a cut that primary has taken after the call.
func (p *sitePair) waitUntilFollowing(primary, follower *round) (status standby.Status, err error) {
	if err := cmp.Or(primary.enableRecoveryPoints(), follower.enableRecoveryPoints()); err != nil {
		return status, err
	}
	startTime := time.Now()
	err = retryUntil(repairTimeout, func() (err error) {
		status, err = callRoute(follower.site, standby.StatusRoute, admin.Empty{})
		if err == nil && (status.State != follow.StateFollowing || status.AppliedCutTime.Before(startTime)) {
			err = fmt.Errorf("the standby applies no new cut within %v: %+v", repairTimeout, status)
		}
		return err
	})
	return status, err
}

// waitForTakeover returns once successor has answered a client.
func (p *sitePair) waitForTakeover(successor *site) error {
	return retryUntil(time.Minute, func() error {
		if p.roles.getPrimary() != successor {
			return fmt.Errorf("the new primary at %s* answers no client", successor.subnet)
		}
		return nil
	})
}
