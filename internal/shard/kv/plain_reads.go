package kv

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/shard/record"
)

// ErrUndecided means that a read could not learn the outcome of a transaction on one of its keys.
var ErrUndecided = fmt.Errorf("%w whose other shards are unavailable", ErrConflict)

// errKeyIsDue interrupts a read that has met a due key.
var errKeyIsDue = errors.New("the replicated clock is behind")

// errExpiryNotLogged fails a read of a due key, which is neither valid nor known to stay expired.
var errExpiryNotLogged = fmt.Errorf("the shard cannot log the expiry of a key: %w", multiraft.ErrNotProposed)

// viewSource reads a View for one request. Only the replicated clock expires a value.
type viewSource struct {
	view      View
	startSlot base.Slot
	keyBuffer []byte
	budget    replyBudget
	err       error
	// nowMillis estimates the shard's time. If it is 0, local provides it on first use.
	nowMillis int64
	local     *shard
	// clockMillis is the replicated clock if hasClock is set.
	clockMillis int64
	hasClock    bool
	// dueKeys lists the returned keys whose expiry is not after nowMillis.
	dueKeys     [][]byte
	largeValues largeValueExpiries
}

func (v *viewSource) getValue(key []byte) (record.Value, bool) {
	if expiresAtMillis := v.largeValues[string(key)]; expiresAtMillis != 0 && expiresAtMillis <= v.clockMillis {
		return record.Value{}, false
	}
	v.keyBuffer = record.AppendValueKey(v.keyBuffer[:0], key)
	overdueCount := v.view.overdueCount
	data, found, err := v.view.Get(v.keyBuffer)
	var value record.Value
	if found {
		value, err = record.DecodeValue(data)
	}
	if value.ExpiresAtMillis != 0 && !v.hasClock {
		var header record.Header
		header, err = record.ReadHeader(v.view.Reader, v.startSlot)
		if v.local != nil {
			v.nowMillis = v.local.estimateTimeMillis()
		}
		v.clockMillis, v.hasClock, v.nowMillis = header.ClockMillis, true, max(header.ClockMillis, v.nowMillis)
	}
	v.err = cmp.Or(v.err, err)
	v.largeValues.noteValue(key, value)
	if !found || value.IsExpired(v.clockMillis) {
		return record.Value{}, false
	}
	if value.IsExpired(v.nowMillis) || v.view.overdueCount > overdueCount {
		v.dueKeys = append(v.dueKeys, key)
	}
	return value, true
}

func (v *viewSource) hasKey(key []byte) bool {
	if expiresAtMillis, isLarge := v.largeValues[string(key)]; isLarge {
		return expiresAtMillis == 0 || expiresAtMillis > v.clockMillis
	}
	_, found := v.getValue(key)
	return found
}

// hasDueKey reports whether the reads have succeeded, and returned a due key.
func (v *viewSource) hasDueKey() bool { return v.err == nil && len(v.dueKeys) > 0 }

// exceedsReadLimit is false, because a read outside the log delays no other request.
func (*viewSource) exceedsReadLimit() bool { return false }

func (v *viewSource) getTimeMillis() int64 { return v.nowMillis }

// startRead takes the values of request before it returns, so that they are ordered with all other
// requests of the connection. It returns false, and starts nothing, if the values exceed a budget
// below MaxReplyBytes.
func (s *Service) startRead(request *Request, batch *submission, budget replyBudget) (isStarted bool) {
	batch.allocator.beginRead(s, request)
	local, term, err := s.getServingShard(request.Group)
	if err == nil {
		local.readCount.Add(1)
		request.read.viewIndex = local.publishedIndex.Load()
		err = takeValues(local, term, request, batch, budget, true)
	}
	if errors.Is(err, errKeyIsDue) {
		if batch.expiryErr == nil {
			s.flushSubmission(batch)
			batch.expiryErr = s.expireKeys(local, &batch.source, request.submitTime)
		}
		if err = batch.expiryErr; err == nil {
			err = takeValues(local, term, request, batch, budget, false)
		}
	}
	if err != nil {
		request.finish(err)
		return true
	}
	if budget < MaxReplyBytes && hasErrorReply(request.Replies) {
		request.endRead()
		clear(request.Replies)
		request.Replies = request.Replies[:0]
		return false
	}
	if len(batch.source.view.patches) > 0 {
		request.read.viewIndex = 0
	}
	batch.allocator.copyOperations(request)
	request.confirmation = multiraft.Confirmation{Group: request.Group, Term: term, Done: (*confirmedRequest)(request)}
	batch.confirmations = append(batch.confirmations, &request.confirmation)
	return true
}

func takeValues(local *shard, term uint64, request *Request, batch *submission, budget replyBudget, mayExpire bool) error {
	read := &batch.read
	*read = plainRead{
		batch: batch, request: request, budget: budget, mayExpire: mayExpire, boundReadView: read.boundReadView,
		selection: Selection{Operations: request.Operations, Term: term}, resolver: intentResolver{local: local},
	}
	if read.boundReadView == nil {
		read.boundReadView = read.readView
	}
	defer read.resolver.close()
	return local.View(&batch.source.view, &read.selection, read.boundReadView)
}

// plainRead is one call of takeValues. A closure would take an allocation for each read.
type plainRead struct {
	batch     *submission
	request   *Request
	selection Selection
	resolver  intentResolver
	budget    replyBudget
	mayExpire bool
	// boundReadView is the method readView.
	boundReadView func(*View) error
}

func (r *plainRead) readView(view *View) error {
	source, local, request := &r.batch.source, r.resolver.local, r.request
	*source = viewSource{view: *view, startSlot: local.startSlot, local: local, keyBuffer: source.keyBuffer, budget: r.budget}
	if len(view.Undecided) > 0 && !source.hasOneReply(request.Operations) {
		local.service.flushSubmission(r.batch)
		if err := r.resolver.resolveIntents(view, &r.selection); err != nil {
			return err
		}
	}
	request.Replies = request.Replies[:0]
	for index := range request.Operations {
		request.Replies = append(request.Replies, executeRead(source, &request.Operations[index], &source.budget))
	}
	if r.mayExpire && source.hasDueKey() && !local.service.hasHeldSince(request.submitTime) {
		return errKeyIsDue
	}
	return source.err
}

// viewRange calls read with the state of local as clients see it, for the range of selection. The
// caller confirms the leadership afterwards.
func (s *Service) viewRange(local *shard, selection Selection, read func(*View) error) error {
	term, isServing := s.host.GetServingTerm(local.group)
	if !isServing {
		return multiraft.ErrNotLeader
	}
	selection.IsRange, selection.Term = true, term
	resolver := intentResolver{local: local}
	defer resolver.close()
	return local.View(new(View), &selection, func(view *View) error {
		if len(view.Undecided) > 0 {
			if err := resolver.resolveIntents(view, &selection); err != nil {
				return err
			}
		}
		return read(view)
	})
}

func (s *Service) hasHeldSince(instant time.Time) bool {
	return !s.host.GetLastHoldTime().Before(instant)
}

// expireKeys advances the clock through the log, which makes the expiry of source.dueKeys permanent.
// A read must not wait for the apply gate, so it gives up and returns nil during a barrier. Reading
// the keys then is linearizable too, and only makes them expire late.
func (s *Service) expireKeys(local *shard, source *viewSource, submitTime time.Time) error {
	const gatePollInterval = 2 * time.Millisecond
	commands, done := local.encodeExpiryCommands(source.dueKeys, source.nowMillis), make(chan error, 1)
	for _, command := range commands[:len(commands)-1] {
		s.proposeAndIgnore(local.group, command)
	}
	s.Propose(local.group, commands[len(commands)-1], true, func(_ Result, err error) { done <- err })
	ticker := time.NewTicker(gatePollInterval)
	defer ticker.Stop()
	for !s.hasHeldSince(submitTime) {
		select {
		case err := <-done:
			if err != nil {
				return errExpiryNotLogged
			}
			return nil
		case <-ticker.C:
		}
	}
	return nil
}
