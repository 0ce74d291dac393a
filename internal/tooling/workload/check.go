package workload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/network/resp"
	"github.com/lirawell/stillpoint/internal/tooling/history"
)

// scanWorkerCount exceeds the core count of a small generator, to overlap the round trips to S3.
const scanWorkerCount = 16

// Check is the result of checking one state of the store: a snapshot, or the live cluster.
type Check struct {
	history.CheckResult
	// WriteCount is the number of keys that hold a value from this run.
	WriteCount int `json:"write_count"`
	// LedgerTotal is the sum of all balances, in the ledger and payment workloads.
	LedgerTotal int64 `json:"ledger_total,omitempty"`
	// ExpiredCount is the number of transfers whose journal keys have expired.
	ExpiredCount int `json:"expired_count,omitempty"`
	// IntervalMillis is how narrowly the history bounds the instant of a snapshot.
	IntervalMillis float64 `json:"interval_ms,omitempty"`
	// earliestInstant is the start of that interval, in one instance's check.
	earliestInstant time.Duration
}

func (c *Check) merge(other Check) {
	c.Merge(other.CheckResult)
	c.WriteCount += other.WriteCount
	c.ExpiredCount += other.ExpiredCount
	c.LedgerTotal += other.LedgerTotal
	c.IntervalMillis = max(c.IntervalMillis, other.IntervalMillis)
}

// checkCut takes the next scan, which must be that of record. It sends each instance what the scan found of that
// instance's writes, and checks what it receives against its own history.
func (r *runner) checkCut(scans *scanQueue, record snapshotRecord) (Check, error) {
	observations, err := scans.takeNext()
	if err != nil {
		return Check{}, fmt.Errorf("read snapshot %s: %w", record.ID, err)
	}
	observations, err = exchange(r.group, observations)
	if err != nil {
		return Check{}, err
	}
	r.cuts.releaseCut(record.ID) // Every instance has finished its scan, and so its queries.
	for _, other := range observations[1:] {
		observations[0].merge(other)
	}
	return r.checkObservation(observations[0], history.Snapshot{RequestTime: record.requestTime, ResponseTime: record.responseTime}), nil
}

func (r *runner) isTransfer(sequence history.Sequence) bool {
	return int(sequence) < r.log.Len() && r.log.Get(sequence).Class == ClassTransfer
}

func (r *runner) checkObservation(observation Observation, snapshot history.Snapshot) Check {
	snapshot.Writes = observation.Writes
	snapshot.IsExpiring = func(sequence history.Sequence) bool { return r.isTransfer(sequence) && r.ledger.isExpiring(sequence) }
	interval, checkResult := history.CheckSnapshot(r.log, snapshot)
	check := Check{CheckResult: observation.CheckResult, WriteCount: len(observation.Writes), IntervalMillis: toMillis(max(interval.End-interval.Start, 0))}
	check.earliestInstant = interval.Start
	check.Merge(checkResult)
	var ledgerResult history.CheckResult
	switch r.config.Workload {
	case WorkloadLedger:
		check.LedgerTotal, ledgerResult = r.ledger.Audit(observation, r.isTransfer)
	case WorkloadPayment:
		expiry, expiryResult := history.CheckExpiry(r.log, snapshot, interval, r.config.Payment.JournalTimeToLive)
		check.Merge(expiryResult)
		check.ExpiredCount = len(expiry.Expired)
		applied := r.ledger.listTransfers(append(observation.Writes, expiry.Expired...), r.isTransfer)
		check.LedgerTotal, ledgerResult = r.ledger.auditPayments(observation.Balances, applied, r.ledger.listTransfers(expiry.Undecided, r.isTransfer))
	}
	check.Merge(ledgerResult)
	return check
}

// mergeChecks combines the instances' checks of one state. The instances of the payment workload
// share an account, so only their sum is conserved.
func (c Config) mergeChecks(checks []Check) *Check {
	merged := new(Check)
	for _, check := range checks {
		merged.merge(check)
	}
	if c.Workload == WorkloadPayment {
		merged.Merge(history.CheckTotal(merged.LedgerTotal, c.getPaymentTotal()))
	}
	return merged
}

// scanCut reads this instance's share of the slots, and returns an observation for each instance.
func (r *runner) scanCut(ctx context.Context, id string) ([]Observation, error) {
	opened, err := r.cuts.openCut(id)
	if err != nil {
		return nil, err
	}
	first, end := getSlotShare(r.group.index, r.group.size)
	workerCount := min(scanWorkerCount, end-first)
	observations := make([]Observation, r.group.size)
	var mutex sync.Mutex
	workers, ctx := errgroup.WithContext(ctx)
	for worker := range workerCount {
		workers.Go(func() error {
			partial := make([]Observation, r.group.size)
			start, limit := first+worker*(end-first)/workerCount, first+(worker+1)*(end-first)/workerCount
			err := opened.scan(ctx, base.Slot(start), base.Slot(limit), r.newObserver(partial))
			mutex.Lock()
			defer mutex.Unlock()
			for index := range partial {
				observations[index].merge(partial[index])
			}
			return err
		})
	}
	return observations, workers.Wait()
}

// newObserver returns a function that verifies one key and adds it to the observation of the
// instance that wrote it. It ignores other programs' keys and intact values from other runs.
func (r *runner) newObserver(observations []Observation) func(key, value []byte) {
	var verifier valueVerifier
	prefix := []byte(r.config.KeyPrefix)
	instancesByLedger := make(map[string]int)
	for index, ledger := range r.ledgers {
		instancesByLedger[ledger.Name] = index
	}
	return func(key, value []byte) {
		suffix, hasPrefix := bytes.CutPrefix(key, prefix)
		if !hasPrefix {
			return
		}
		if name, isLedgerKey := parseLedgerKey(suffix); isLedgerKey {
			if index, isOurs := instancesByLedger[string(name)]; isOurs {
				r.ledgers[index].observeBytes(&observations[index], key, value)
			}
		} else if id, isValid := verifier.verifyValue(key, value); !isValid {
			observations[r.group.index].CheckResult.Addf("P5: key %q holds %.40q, which no write stored there", key, value)
		} else if id.runID == r.runID && int(id.instance) < len(observations) {
			observations[id.instance].Writes = append(observations[id.instance].Writes, id.sequence)
		}
	}
}

// orderReads sorts keys by slot, starting at this instance's share, so that one packet carries many reads and the
// instances read from different servers. A single instance keeps the order, in which it reads from all servers at once.
func (r *runner) orderReads(keys []string) []string {
	if r.group.size == 1 {
		return keys
	}
	keysBySlot := make([][]string, base.SlotCount)
	for _, key := range keys {
		slot := base.ComputeSlot([]byte(key))
		keysBySlot[slot] = append(keysBySlot[slot], key)
	}
	first, _ := getSlotShare(r.group.index, r.group.size)
	return slices.Concat(slices.Concat(keysBySlot[first:], keysBySlot[:first])...)
}

// checkLiveLedger reads back every key that the run has written. First it decides the transfers
// with unknown outcomes, so that none takes effect during the reads.
func (r *runner) checkLiveLedger() (Check, error) {
	var undecided []history.Sequence
	var keys []string
	isListed := make(map[uint32]bool)
	for sequence, operation := range r.log.All() {
		if operation.Class == ClassTransfer {
			keys = append(keys, r.ledger.GetJournalKey(sequence))
			if operation.Outcome == history.OutcomeFailed && operation.IsAmbiguous {
				undecided = append(undecided, sequence)
			}
		} else if operation.IsWrite && !isListed[operation.Key] {
			keys, isListed[operation.Key] = append(keys, string(r.keyspace.AppendName(nil, operation.Key))), true
		}
	}
	for account := range uint32(r.ledger.countOwnAccounts()) {
		keys = append(keys, r.ledger.GetAccountKey(account))
	}
	keys = r.orderReads(keys)
	err := r.runSetupSteps("decide ambiguous transfers", len(undecided), func(t *task, index int) {
		t.isFence = r.config.Workload == WorkloadPayment
		if t.isFence {
			t.prepareCommand(r.ledger.getFenceCommand(undecided[index])...)
		} else {
			t.prepareCommand(r.ledger.GetTransferCommand(undecided[index])...)
		}
	})
	if err != nil {
		return Check{}, err
	}
	// The other instances must have stopped changing the hot account.
	if err := r.group.synchronize(); err != nil {
		return Check{}, err
	}
	observations := make([]Observation, r.group.size)
	observe := r.newObserver(observations)
	requestTime := r.getTime()
	err = r.runSteps("audit the live ledger", len(keys), setupConcurrency, func(t *task, index int) {
		key := keys[index]
		t.prepareCommand("GET", key)
		t.onReply = func(_ *task, reply resp.Reply) {
			if reply.Kind != resp.KindNull {
				r.mutex.Lock()
				defer r.mutex.Unlock()
				observe([]byte(key), reply.Text)
			}
		}
	})
	if err != nil {
		return Check{}, err
	}
	check := r.checkObservation(observations[r.group.index], history.Snapshot{RequestTime: requestTime, ResponseTime: r.getTime()})
	check.IntervalMillis = 0
	return check, nil
}
