package nodesim

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/workload"
)

// Every key is a prefix, the name of the round that writes it, a colon and a number.
const (
	plainPrefix    = "plain:"
	expiringPrefix = "expiring:"
	registerPrefix = "register:"
	// The values of scratchPrefix are checked only from the end of their round on.
	scratchPrefix = "scratch:"

	timeToLive                     = 1500 * time.Millisecond
	paddedWriteCount, paddingBytes = 8, 600 << 10
)

// The values of history.Operation.Class. Each operation creates a key of its own.
const (
	classTransfer uint8 = iota
	classPlain
	classExpiring
)

// state has all keys and values of a cluster or a cut.
type state map[string]string

// record is what the clients of one round have sent and received. Its times count from origin.
type record struct {
	name   string
	origin time.Time
	ledger workload.Ledger
	// generation and inherited describe the cluster at the start of the round.
	generation base.Generation
	inherited  state
	// hasChecksum is set if every transaction of the round counts in the transaction checksum.
	hasChecksum bool
	// One transaction deletes deletedKeys and opens the accounts, and is acknowledged at openTime.
	deletedKeys []string
	openTime    time.Duration
	// firstPaddedSequence, unless 0, starts paddedWriteCount writes whose transfers are too large for a redo.
	firstPaddedSequence atomic.Uint32

	mutex     sync.Mutex
	writes    []history.Operation
	registers []history.RegisterOperation
	totals    []observedTotal
	statuses  []observedStatus
	forks     []forkedState
	// rewind is nil unless an action has discarded acknowledged writes.
	rewind *rewind
}

// observedTotal is the sum of all balances in the reply to a read-only transaction.
type observedTotal struct {
	endTime time.Duration
	sum     int64
}

// forkedState is what a fork has served. Its interval covers the copies of the disks.
type forkedState struct {
	observation
	// isSkewed is set if those copies are from different instants.
	isSkewed bool
}

// rewind describes a restore, a promotion or a loss of replicas, that lasted from start to end.
type rewind struct {
	start, end time.Duration
	// isLost reports whether a write to slot that ended at endTime may be lost. It is nil for a restore or a promotion.
	isLost func(slot base.Slot, endTime time.Duration) bool
	// isPartial is set if the operator was told that transactions may be partial. Clients may see that from partialTime on.
	isPartial   bool
	partialTime time.Duration
	// `shard recover --confirm-repair` has run during confirmation, unless that is zero.
	confirmation history.Interval

	// A restore has loaded source as generation. safety is nil without a safety snapshot.
	source, safety state
	generation     base.Generation
	// isPromotion is set if a standby has loaded source. generation is then unknown.
	isPromotion bool
}

func newRecord(name string, seed uint64) *record {
	return &record{name: name, origin: time.Now(), ledger: workload.Ledger{
		Ledger: history.Ledger{AccountCount: 12, OpeningBalance: 300}, Name: name, Seed: seed, MerchantFraction: 0.2,
	}}
}

func (r *record) readClock() time.Duration { return time.Since(r.origin) }

func (r *record) formatKey(prefix string, number any) string {
	return fmt.Sprint(prefix, r.name, ":", number)
}

func (r *record) isOwnKey(key string) bool { return strings.Contains(key, ":"+r.name+":") }

// getWrittenKey returns the key that only the write with the given sequence creates.
func (r *record) getWrittenKey(sequence history.Sequence, class uint8) string {
	return r.formatKey([...]string{workload.JournalPrefix, plainPrefix, expiringPrefix}[class], sequence)
}

func (r *record) getCommand(sequence history.Sequence, class uint8) []string {
	switch key := r.getWrittenKey(sequence, class); class {
	case classPlain:
		return []string{"SET", key, key}
	case classExpiring:
		return []string{"SET", key, key, "PX", fmt.Sprint(timeToLive.Milliseconds())}
	}
	command := r.ledger.GetTransferCommand(sequence)
	if first := history.Sequence(r.firstPaddedSequence.Load()); first != 0 && first <= sequence && sequence < first+paddedWriteCount {
		padding := r.formatKey(scratchPrefix, "{"+r.ledger.GetJournalKey(sequence)+"}") // Every shard of the transfer keeps a visible effect.
		command = append(command, "SET", padding, strings.Repeat("p", paddingBytes), "DEL", padding)
	}
	return command
}

func (r *record) update(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
}

// endRewind records a rewind that ends now. A round has at most one.
func (r *record) endRewind(ended rewind) {
	ended.end = r.readClock()
	r.update(func() { r.rewind = &ended })
}

func (r *record) hasLoss() bool { return r.rewind != nil && r.rewind.isLost != nil }

func (r *record) isPartial() bool { return r.rewind != nil && r.rewind.isPartial }

func (r *record) mayBeConfirmedAt(instant time.Duration) bool {
	return r.rewind != nil && r.rewind.confirmation.End != 0 && instant >= r.rewind.confirmation.Start
}

func (r *record) isConfirmedAt(instant time.Duration) bool {
	return r.mayBeConfirmedAt(instant) && instant > r.rewind.confirmation.End
}
