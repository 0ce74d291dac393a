package nodesim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/restore"
	"github.com/lirawell/stillpoint/internal/backup/snapshot"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

const (
	// Each of these goroutines runs actionsPerGoroutine actions, one after the other.
	faultGoroutineCount, commandGoroutineCount = 2, 2
	actionsPerGoroutine                        = 3
	cleanupTimeout                             = 20 * time.Second
	deletedKeyCount                            = 20
)

var clientHosts = []string{"198.51.100.1", "198.51.100.2", "198.51.100.3"}

// round starts from a healthy cluster. Under load, it runs faults and commands at once, and then at
// most one incident. It then waits for a healthy cluster, stops the load and checks its record.
type round struct {
	*simulation
	*record
	site    *site
	auditor *auditor
	table   []action
	clients []client
	load    sync.WaitGroup
	// secondAuditor is nil unless the cluster has had a standby in this round.
	secondAuditor *auditor
	// firstCut is the snapshot that precedes the load, and final the state after it.
	firstCut *cut
	final    state
	// hasLostDisk limits a round to one lost or damaged disk, which is a minority of every group.
	hasLostDisk atomic.Bool
	isPausing   atomic.Bool
}

func (r *round) run(previous *round, table []action, random *rand.Rand) error {
	r.Trace.Info("starting a round", "name", r.name)
	r.table = table
	earlierFailureCount := len(r.auditor.failedIDs)
	defer r.closeClients()
	if err := r.connectClients(); err != nil {
		return err
	}
	if err := r.prepare(previous); err != nil {
		return err
	}
	loadContext, stopLoad := context.WithCancel(r.ctx)
	loadRandom := splitRandom(random)
	r.load.Go(func() { r.sendRequests(loadContext, loadRandom) })
	r.startActions(random, faultGoroutineCount, commandGoroutineCount).Wait()
	r.runActions(kindIncident, 1, splitRandom(random))
	err := r.site.repair()
	time.Sleep(time.Second)
	stopLoad()
	r.load.Wait()
	if err != nil {
		return err
	}
	time.Sleep(2 * timeToLive)
	if err := r.check(random); err != nil || r.hasLoss() { // A loss can include the record of an attempt.
		return err
	}
	return retryUntil(cleanupTimeout, func() error {
		status, err := callRoute(r.site, snapshot.StatusRoute, admin.Empty{})
		return cmp.Or(err, r.auditor.checkFailedAttempts(r.ctx, status.Series, r.auditor.failedIDs[earlierFailureCount:]))
	})
}

func (r *round) connectClients() error {
	for _, host := range clientHosts {
		connected, err := r.site.connectClient(host)
		if err != nil {
			return err
		}
		r.clients = append(r.clients, connected)
	}
	return nil
}

func (r *round) closeClients() {
	for _, connected := range r.clients {
		connected.Close()
	}
}

// prepare takes over the state of the previous round, opens the accounts and takes a snapshot.
func (r *round) prepare(previous *round) (err error) {
	if previous != nil {
		inherited := previous.final
		if previous.isPartial() {
			inherited = previous.firstCut.state
			operation, err := r.runRestore(restore.Request{SnapshotID: previous.firstCut.ID})
			if err := cmp.Or(err, operation.GetError()); err != nil {
				return fmt.Errorf("restore over partial transactions: %w", err)
			}
		}
		_, r.inherited = r.parseState(inherited)
	}
	status, err := r.site.getStatus()
	if err != nil {
		return err
	}
	r.generation, r.hasChecksum = status.Generation, status.ClusterVersion.Supports(base.FeatureTransactionChecksum)
	r.auditor.update(func() { r.auditor.records = append(r.auditor.records, r.record) })
	if err := r.openAccounts(); err != nil {
		return err
	}
	if r.firstCut, err = r.requireSnapshot(); err != nil {
		return err
	}
	return r.moveHold(r.firstCut.ID)
}

func (r *round) openAccounts() error {
	command := []string{"TXN", r.formatKey("open:", 0)}
	for account := range uint32(r.ledger.AccountCount) {
		command = append(command, r.ledger.GetOpenCommand(account)[2:]...)
	}
	for key := range r.inherited {
		if len(r.deletedKeys) < deletedKeyCount && !strings.HasPrefix(key, workload.JournalPrefix) {
			command, r.deletedKeys = append(command, "DEL", key), append(r.deletedKeys, key)
		}
	}
	_, err := r.clients[0].execute(command...)
	r.openTime = r.readClock()
	return err
}

// startActions starts goroutines that run faults, and others that run commands.
func (r *round) startActions(random *rand.Rand, faultCount, commandCount int) *sync.WaitGroup {
	var goroutines sync.WaitGroup
	for _, kind := range slices.Concat(slices.Repeat([]actionKind{kindFault}, faultCount), slices.Repeat([]actionKind{kindCommand}, commandCount)) {
		ownRandom := splitRandom(random)
		goroutines.Go(func() { r.runActions(kind, actionsPerGoroutine, ownRandom) })
	}
	return &goroutines
}

func (r *round) runActions(kind actionKind, count int, random *rand.Rand) {
	candidates := selectKind(r.table, kind)
	for ; count > 0 && len(candidates) > 0; count-- {
		time.Sleep(drawDuration(random, 50*time.Millisecond, 2*time.Second))
		drawn := drawElement(random, candidates...)
		r.Trace.Info("starting an action", "name", drawn.name)
		if err := drawn.run(r, splitRandom(random)); err != nil {
			r.fail(fmt.Errorf("%s, action %s: %w", r.name, drawn.name, err))
		}
		r.Trace.Info("finished an action", "name", drawn.name)
	}
}

func (r *round) check(random *rand.Rand) error {
	reader, err := r.site.connectClient(operatorHost) // All addresses may have changed.
	if err != nil {
		return err
	}
	defer reader.Close()
	if r.secondAuditor != nil {
		if err := r.secondAuditor.checkCuts(r.ctx, random); err != nil {
			return fmt.Errorf("the second site: %w", err)
		}
	}
	if err := errors.Join(r.checkReads(), r.checkForks(), r.checkCluster(reader), r.auditor.checkCuts(r.ctx, random)); err != nil || r.isPartial() {
		return err
	}
	if err := errors.Join(r.checkSafetySnapshot(r.final), r.resendTransfers(reader.send, r.final)); err != nil {
		return err
	}
	for account := range uint32(r.ledger.AccountCount) {
		key := r.ledger.GetAccountKey(account)
		if reply, err := reader.execute("GET", key); err != nil || string(reply.Text) != r.final[key] {
			return cmp.Or(err, fmt.Errorf("resent transfers have changed %s from %s to %s", key, r.final[key], reply.Text))
		}
	}
	return nil
}

func (r *round) checkCluster(reader client) (err error) {
	observed := observation{followsRewind: r.rewind != nil, mayBePartial: r.isPartial()}
	observed.Start = r.readClock()
	if r.final, err = reader.readState(); err == nil {
		observed.state, observed.End = r.final, r.readClock()
		err = r.checkState(observed)
	}
	if err != nil {
		return fmt.Errorf("the keys of the cluster: %w", err)
	}
	return nil
}
