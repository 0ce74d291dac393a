package kv

import (
	"bytes"
	"errors"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/storage"
)

// errOutdatedView makes Replica.View start again with a newer state.
var errOutdatedView = errors.New("the view is outdated")

// Selection names the keys that a View shows correctly.
type Selection struct {
	// Operations lists the keys, unless IsRange selects all that start with KeyPrefix.
	Operations []Operation
	IsRange    bool
	KeyPrefix  []byte
	// IsListing marks a range of SCAN or DBSIZE, whose results need not be one state, nor agree with a cut.
	IsListing bool
	// Term is the reader's.
	Term uint64
	// firstIndex omits the intents that were granted before that index.
	firstIndex uint64
	// session, if not nil, receives the version of the keys.
	session *ReadSession
}

// View is a storage.Reader of the applied state in which the selected keys have the values that
// clients see: with the intents that are known to be committed, and unexpired under an intent that
// stops their clock.
type View struct {
	storage.Reader
	// Undecided lists the intents on the keys that have no known outcome, and for which needsProbe
	// holds. The view is current only if a probe finds them all undecided after it was opened.
	Undecided []Pending
	// unprobedCount counts those of Undecided that no read has probed.
	unprobedCount int

	startSlot base.Slot
	// patches is indexed by record key.
	patches map[string]patch
	// cutClock, unless nil, receives earliestExpiry, that of the values read, if the read succeeds.
	cutClock       *cutClock
	earliestExpiry int64
	// clockMillis is the replicated clock if cutClock is set.
	clockMillis int64
	// overdueCount counts the values read that only an intent keeps from having expired.
	overdueCount int
}

// patch is the combined effect of the intents on one key.
type patch struct {
	effect      record.Effect
	clockMillis int64
	// guards lists the intents that write nothing, but whose unknown commit would let the key expire.
	guards []Pending
}

// View calls read with the latest state of the selected keys. It reuses view.
func (r *Replica) View(view *View, selection *Selection, read func(*View) error) error {
	opener := viewOpenerPool.Get().(*viewOpener)
	defer opener.recycle()
	opener.replica, opener.view, opener.selection, opener.read = r, view, *selection, read
	for {
		if err := opener.openView(); !errors.Is(err, errOutdatedView) {
			return err
		}
	}
}

// viewOpener is one call of Replica.View. A closure would take an allocation for each read.
type viewOpener struct {
	replica   *Replica
	view      *View
	selection Selection
	read      func(*View) error
	// boundReadState is the method readState.
	boundReadState func(storage.Reader) error

	// These describe the replica just before its state was opened.
	unlinkedCount, index        uint64
	clock                       *cutClock
	hasIntents, reportsExpiries bool
}

var viewOpenerPool = sync.Pool{New: func() any {
	opener := new(viewOpener)
	opener.boundReadState = opener.readState
	return opener
}}

func (o *viewOpener) recycle() {
	*o = viewOpener{boundReadState: o.boundReadState}
	viewOpenerPool.Put(o)
}

func (o *viewOpener) openView() error {
	r := o.replica
	o.unlinkedCount = r.votes.unlinkedCount.Load()
	o.hasIntents = r.votes.grantedCount.Load() != o.unlinkedCount || o.selection.session != nil
	if o.hasIntents {
		o.index = r.GetAppliedIndex()
	}
	o.clock = r.values.cutClock.Load()
	o.reportsExpiries = !o.selection.IsListing && o.clock.beginView()
	err := r.store.View(o.boundReadState)
	if o.reportsExpiries {
		if err == nil {
			o.clock.noteLiveExpiry(o.view.earliestExpiry)
		}
		o.clock.views.RUnlock()
	}
	return err
}

func (o *viewOpener) readState(reader storage.Reader) error {
	r, view := o.replica, o.view
	*view = View{Reader: reader, startSlot: r.startSlot, earliestExpiry: noExpiry}
	isConsistent := r.votes.grantedCount.Load() == o.unlinkedCount
	if o.hasIntents {
		isConsistent = r.captureIntents(view, &o.selection, o.index)
	}
	if !isConsistent || r.values.cutClock.Load() != o.clock {
		return errOutdatedView
	}
	if err := view.addGuardsOfOverdueKeys(); err != nil {
		return err
	}
	if o.reportsExpiries {
		header, err := record.ReadHeader(reader, r.startSlot)
		if err != nil {
			return err
		}
		view.clockMillis, view.cutClock = header.ClockMillis, o.clock
	}
	return o.read(view)
}

// captureIntents adds the intents of the state at index to view. It fails unless that is still the
// latest state, so that the records and the outcomes in memory are those of one instant.
func (r *Replica) captureIntents(view *View, selection *Selection, index uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.GetAppliedIndex() != index {
		return false
	}
	if selection.IsRange {
		for keyLock := range r.locks.all() {
			if bytes.HasPrefix((*keyLock).key, selection.KeyPrefix) {
				r.addPatch(view, *keyLock, index, selection)
			}
		}
	}
	for position := range selection.Operations {
		selection.Operations[position].VisitKeys(func(key []byte) {
			if keyLock := r.locks.find(key); keyLock != nil {
				r.addPatch(view, keyLock, index, selection)
			}
		})
	}
	if selection.session != nil {
		selection.session.observeLocked(index)
	}
	return true
}

func (r *Replica) addPatch(v *View, keyLock *lock, index uint64, selection *Selection) {
	recordKey := string(record.AppendValueKey(make([]byte, 0, record.PrefixLength+len(keyLock.inlineKey)), keyLock.key))
	if _, exists := v.patches[recordKey]; exists {
		return
	}
	for held := keyLock.firstHolder; held != nil; held = held.next {
		held.updateCommitIndexLocked()
	}
	added := patch{effect: record.Effect{Kind: record.EffectRead}, clockMillis: math.MaxInt64}
	for held := keyLock.firstHolder; held != nil; held = held.next {
		granted := held.intent
		isResolved := granted.state != record.VotePending && granted.resolveIndex <= index
		if isResolved || granted.index > index || granted.index < selection.firstIndex {
			continue
		}
		outcome, attempt := r.votes.getOutcomeLocked(granted), granted.key.GetAttempt(r.group)
		if attempt.StopsClock(outcome == record.OutcomeCommitted) {
			added.clockMillis = min(added.clockMillis, granted.clockMillis)
		}
		needsProbe := outcome == 0 && r.needsProbe(selection, keyLock, granted)
		switch {
		case !held.effect.IsWrite():
			if needsProbe && !attempt.StopsClock(true) {
				added.guards = append(added.guards, r.describeIntent(granted, selection.Term))
			}
		case outcome == record.OutcomeCommitted:
			// Only increments share a key. Their sum can exceed int64, but not after adding the value.
			sum := added.effect.Credit + held.effect.Credit + held.effect.Debit
			added.effect = record.Effect{Kind: held.effect.Kind, Value: held.effect.Value, Credit: sum}
			if len(added.effect.Value.Data) <= len(granted.inlineData) {
				added.effect.Value.Data = bytes.Clone(added.effect.Value.Data)
			}
		case needsProbe:
			v.Undecided = append(v.Undecided, r.describeIntent(granted, selection.Term))
			if !granted.wasProbed {
				v.unprobedCount++
			}
		}
	}
	if v.patches == nil {
		v.patches = map[string]patch{}
	}
	v.patches[recordKey] = added
}

// addGuardsOfOverdueKeys extends v.Undecided by the intents whose outcome decides whether a key has expired.
func (v *View) addGuardsOfOverdueKeys() error {
	if len(v.patches) == 0 {
		return nil
	}
	for recordKey, applied := range v.patches {
		if len(applied.guards) == 0 {
			continue
		}
		if _, _, err := v.Get([]byte(recordKey)); err != nil {
			return err
		}
		if v.overdueCount > 0 {
			v.Undecided, v.overdueCount = append(v.Undecided, applied.guards...), 0
		}
	}
	return nil
}

// noteRead takes the record of a key without intents.
func (v *View) noteRead(recordKey, data []byte) {
	if v.cutClock != nil && data != nil {
		v.noteExpiry(record.GetExpiry(recordKey, data), math.MaxInt64)
	}
}

// noteExpiry records the expiry time of a value that was read, unless the reader or the cut has it expired
// by the replicated clock. keyClockMillis is that of the key's patch.
func (v *View) noteExpiry(expiresAtMillis, keyClockMillis int64) {
	if v.cutClock != nil && expiresAtMillis > max(v.cutClock.startMillis, min(v.clockMillis, keyClockMillis)) {
		v.earliestExpiry = min(v.earliestExpiry, expiresAtMillis)
	}
}

// Get implements storage.Reader.
func (v *View) Get(recordKey []byte) ([]byte, bool, error) {
	data, found, err := v.Reader.Get(recordKey)
	applied, isPatched := v.patches[string(recordKey)]
	if !isPatched || err != nil {
		v.noteRead(recordKey, data)
		return data, found, err
	}
	var value record.Value
	if found {
		if value, err = record.DecodeValue(data); err != nil {
			return nil, false, err
		}
	}
	if applied.effect.Kind == record.EffectIncrement {
		counter, _ := parseCounter(value, found)
		value.Data, applied.effect.Credit = []byte("0"), counter+applied.effect.Credit
	}
	if value, found, err = applied.effect.Apply(value, found); !found {
		return nil, false, err
	}
	v.noteExpiry(value.ExpiresAtMillis, applied.clockMillis)
	if value.ExpiresAtMillis > applied.clockMillis {
		header, err := record.ReadHeader(v.Reader, v.startSlot)
		if err != nil {
			return nil, false, err
		}
		if value.IsExpired(header.ClockMillis) {
			value.ExpiresAtMillis = header.ClockMillis + 1
			v.overdueCount++
		}
	}
	return record.AppendValue(nil, value), true, nil
}

// listKeysWithIntents returns the selected keys that have an intent, including those that were not read.
func (v *View) listKeysWithIntents() (keys [][]byte) {
	for recordKey := range v.patches {
		_, _, key, _ := record.ParseKey([]byte(recordKey)) // addPatch encoded it.
		keys = append(keys, key)
	}
	return keys
}

// Scan implements storage.Reader.
func (v *View) Scan(lower, upper []byte, visit func(key, value []byte) bool) error {
	merged := v.newMerger(lower, upper, 1, visit)
	return merged.finish(v.Reader.Scan(lower, upper, merged.visitStored), nil)
}

// ScanReverse implements storage.Reader.
func (v *View) ScanReverse(lower, upper []byte, visit func(key, value []byte) bool) error {
	merged := v.newMerger(lower, upper, -1, visit)
	return merged.finish(v.Reader.ScanReverse(lower, upper, merged.visitStored), nil)
}

// ScanBounded implements storage.Reader.
func (v *View) ScanBounded(lower, upper []byte, maxTombstoneCount int, visit func(key, value []byte) bool) (resumeKey []byte, err error) {
	merged := v.newMerger(lower, upper, 1, visit)
	resumeKey, err = v.Reader.ScanBounded(lower, upper, maxTombstoneCount, merged.visitStored)
	err = merged.finish(err, resumeKey)
	if merged.isStopped {
		resumeKey = nil
	}
	return resumeKey, err
}

// patchMerger inserts the patched keys of a View into a scan of the stored records.
type patchMerger struct {
	view *View
	// keys are the remaining patched keys, in the order of the scan. direction is 1 or -1.
	keys      []string
	direction int
	visit     func(key, value []byte) bool
	isStopped bool
	err       error
}

func (v *View) newMerger(lower, upper []byte, direction int, visit func(key, value []byte) bool) *patchMerger {
	keys := slices.DeleteFunc(slices.Collect(maps.Keys(v.patches)), func(key string) bool {
		return key < string(lower) || (upper != nil && key >= string(upper))
	})
	slices.SortFunc(keys, func(left, right string) int { return direction * strings.Compare(left, right) })
	return &patchMerger{view: v, keys: keys, direction: direction, visit: visit}
}

func (p *patchMerger) visitNextPatch() {
	key := []byte(p.keys[0])
	data, found, err := p.view.Get(key)
	p.keys, p.err = p.keys[1:], err
	p.isStopped = err != nil || (found && !p.visit(key, data))
}

// visitPatchesBefore visits the patched keys that precede endKey, or all of them if it is nil.
func (p *patchMerger) visitPatchesBefore(endKey []byte) {
	isBeforeEnd := func(key string) bool {
		return endKey == nil || (key != string(endKey) && (key < string(endKey)) == (p.direction > 0))
	}
	for !p.isStopped && len(p.keys) > 0 && isBeforeEnd(p.keys[0]) {
		p.visitNextPatch()
	}
}

func (p *patchMerger) visitStored(key, data []byte) bool {
	p.visitPatchesBefore(key)
	switch {
	case p.isStopped:
	case len(p.keys) > 0 && p.keys[0] == string(key):
		p.visitNextPatch()
	default:
		p.view.noteRead(key, data)
		p.isStopped = !p.visit(key, data)
	}
	return !p.isStopped
}

func (p *patchMerger) finish(scanErr error, endKey []byte) error {
	if scanErr != nil {
		return scanErr
	}
	p.visitPatchesBefore(endKey)
	return p.err
}
