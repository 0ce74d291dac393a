package nodesim

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/standby"
	siterole "github.com/lirawell/stillpoint/internal/cluster/site"
	"github.com/lirawell/stillpoint/internal/network/admin"
)

// Each of these incidents gives the cluster a standby, and ends with the cluster as a primary without one.

// followedIncidents may happen to a primary while its standby follows.
var followedIncidents = []func(*round, *rand.Rand) error{restoreCut, restoreFromCheckpoints, revertBadWrites, startClones, forkCluster}

// switchSites switches over and back. The round has no rewind, so its checks permit no lost write.
func switchSites(r *round, random *rand.Rand) error {
	return runWithStandby(r, random, (*sitePair).switchOverAndBack)
}

// followIncident is switchSites after another incident of the primary.
func followIncident(r *round, random *rand.Rand) error {
	return runWithStandby(r, random, func(p *sitePair, random *rand.Rand) error {
		if err := drawElement(random, followedIncidents...)(r, splitRandom(random)); err != nil {
			return err
		}
		return p.switchOverAndBack(random)
	})
}

// failOverAndBack promotes the standby, makes the former primary its standby, and switches back.
func failOverAndBack(r *round, random *rand.Rand) error {
	return runWithStandby(r, random, func(p *sitePair, random *rand.Rand) error {
		promoted, err := p.promoteStandby(random)
		if promoted == nil || err != nil {
			return err
		}
		if err := p.failBack(random, promoted); err != nil {
			return err
		}
		return p.switchOver(random, p.second, p.first)
	})
}

func (p *sitePair) switchOverAndBack(random *rand.Rand) error {
	if err := p.switchOver(random, p.first, p.second); err != nil {
		return err
	}
	return p.switchOver(random, p.second, p.first)
}

func (p *sitePair) switchOver(random *rand.Rand, primary, follower *round) error {
	if _, err := p.waitUntilFollowing(primary, follower); err != nil {
		return err
	}
	p.startHandover(primary, follower)
	if err := p.runDuringActions(random, func() error {
		_, err := callRoute(follower.site, standby.SwitchoverRoute, admin.Empty{})
		return err
	}); err != nil {
		return fmt.Errorf("standby switchover: %w", err)
	}
	return p.waitForTakeover(follower.site)
}

// promoteStandby records the rewind to the promoted cut. It returns nil if a detach has come first.
func (p *sitePair) promoteStandby(random *rand.Rand) (promoted *cut, err error) {
	before, err := p.waitUntilFollowing(p.first, p.second)
	if err != nil {
		return nil, err
	}
	p.startHandover(p.first, p.second)
	reported, err := drawElement(random, p.promoteDuringActions, p.promoteDuringActions, p.promoteOverLostSite, p.promoteDuringDetach)(splitRandom(random))
	if reported.ID == "" || err != nil {
		return nil, err
	}
	if err := p.waitForTakeover(p.second.site); err != nil {
		return nil, err
	}
	repeated, err := callRoute(p.second.site, standby.PromoteRoute, standby.PromoteRequest{})
	if err != nil || repeated.ID != reported.ID || reported.Time.Before(before.AppliedCutTime) {
		return nil, cmp.Or(err, fmt.Errorf("a standby at cut %s was promoted with cut %s, and a repetition reports %s", before.AppliedCutID, reported.ID, repeated.ID))
	}
	if promoted, err = p.first.auditor.findCut(p.first.ctx, reported.ID); err != nil {
		return nil, err
	}
	p.first.endRewind(rewind{start: p.roles.getTakeoverTime().Sub(p.first.origin), source: promoted.state, isPromotion: true})
	return promoted, nil
}

// promoteDuringActions may cut the primary off from the standby and from the repository, but not from its clients.
func (p *sitePair) promoteDuringActions(random *rand.Rand) (reported siterole.Cut, err error) {
	if random.IntN(3) > 0 {
		defer p.isolatePrimary(random)()
	}
	err = p.runDuringActions(random, func() (err error) {
		reported, err = callRoute(p.second.site, standby.PromoteRoute, standby.PromoteRequest{})
		return err
	}, p.second)
	time.Sleep(time.Second)
	return reported, err
}

// promoteOverLostSite cuts the power of the primary, which returns after the promotion.
func (p *sitePair) promoteOverLostSite(random *rand.Rand) (reported siterole.Cut, err error) {
	p.first.startBurst(20 * time.Millisecond)
	time.Sleep(10 * time.Millisecond)
	for _, m := range p.first.site.listMachines() {
		m.cutPower(random)
	}
	defer p.first.site.startMachines()
	request := standby.PromoteRequest{IsSourceStopped: random.IntN(2) == 0}
	err = p.runDuringActions(random, func() (err error) {
		reported, err = callRoute(p.second.site, standby.PromoteRoute, request)
		return err
	}, p.second)
	return reported, err
}

// promoteDuringDetach runs both commands at once, of which exactly one must succeed.
func (p *sitePair) promoteDuringDetach(random *rand.Rand) (reported siterole.Cut, err error) {
	if random.IntN(2) == 0 {
		defer p.blockLinksBetweenSites()()
	}
	var promoteErr, detachErr error
	var commands sync.WaitGroup
	for _, command := range []func(){
		func() {
			reported, promoteErr = callRoute(p.second.site, standby.PromoteRoute, standby.PromoteRequest{})
		},
		func() { _, detachErr = callRoute(p.first.site, standby.DetachRoute, admin.Empty{}) },
	} {
		delay := drawDuration(random, time.Millisecond, 20*time.Millisecond)
		commands.Go(func() {
			time.Sleep(delay)
			command()
		})
	}
	commands.Wait()
	if (promoteErr == nil) == (detachErr == nil) {
		return reported, fmt.Errorf("exactly one of a promotion and a detach must succeed: %w", errors.Join(promoteErr, detachErr, errors.New("both have the same result")))
	}
	return reported, nil
}

// failBack makes the former primary a standby, and checks the two cuts between which `feed` lists the lost writes.
func (p *sitePair) failBack(random *rand.Rand, promoted *cut) error {
	result, err := p.startStandby(random, p.second, p.first)
	if err != nil {
		return err
	}
	if result.CommonCutID != promoted.ID || result.SafetySnapshotID == "" {
		return fmt.Errorf("the failback reports %+v, expected a safety snapshot and the common cut %s", result, promoted.ID)
	}
	safety, _, err := p.first.auditor.readUnlessDeleted(p.first.ctx, result.SafetySnapshotID)
	if safety != nil {
		p.first.update(func() { p.first.rewind.safety = safety.state })
	}
	return err
}

// detachStandby ends the registration, after which the former standby must refuse a promotion.
func (p *sitePair) detachStandby(random *rand.Rand) error {
	p.roles.permitTakeover(nil)
	p.first.auditor.endInactivity()
	if err := p.runDuringActions(random, func() error {
		_, err := callRoute(p.first.site, standby.DetachRoute, admin.Empty{})
		return err
	}); err != nil {
		return fmt.Errorf("standby detach: %w", err)
	}
	if reported, err := callRoute(p.second.site, standby.PromoteRoute, standby.PromoteRequest{}); err == nil {
		return fmt.Errorf("a detached standby was promoted with cut %s", reported.ID)
	}
	return nil
}
