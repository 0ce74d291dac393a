package rollback

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
)

// An absent peer cannot know whether a node ran on without it. So each node keeps a record in the
// repository: of its start, of its stop, and of its progress, often while a peer is absent. The body of the
// record holds the sequences that the node has seen, so it also speaks for peers that cannot write theirs.
// models/backup/witness.pml checks the protocol.
const (
	// startNumberName is the file with the number of the node's last start.
	startNumberName      = "start-number"
	contactCheckInterval = 100 * time.Millisecond
	recordInterval       = 2 * time.Second
	// unprunedRecordInterval replaces recordInterval if former records cannot be deleted.
	unprunedRecordInterval = time.Minute
	// periodicRecordInterval applies while no peer is absent, and bounds the age of old volumes that confirm each other.
	// unprunedPeriodicInterval replaces it if former records cannot be deleted.
	periodicRecordInterval   = 2 * time.Minute
	unprunedPeriodicInterval = time.Hour
	// optionalRecordTimeout bounds the delay of a start or stop that does not depend on the repository.
	optionalRecordTimeout = time.Second
	// jointStartTimeout bounds the wait for the repository of peers that start together and all answer.
	jointStartTimeout = 15 * time.Second
	// recordCheckInterval is how soon a node replaces a record that a copy of it has written.
	recordCheckInterval = time.Minute
	// recordFormat sorts by age.
	recordFormat = "%020d-%020d-%t"
)

// ErrRecordDeferred means that the node may not write its record yet, and answers no client until it may.
var ErrRecordDeferred = errors.New("the record is deferred")

type record struct {
	startNumber, sequence uint64
	isStopped             bool
}

// recordState is the result of comparing a disk with its node's record.
type recordState uint32

const (
	recordUnread recordState = iota
	// recordAhead means that the node has run on from the disk's state.
	recordAhead
	recordConsistent
	// recordFinal means that the node stopped with exactly the disk's state.
	recordFinal
)

func (r record) compareWithDisk(startNumber uint64, history History) recordState {
	switch {
	case r.startNumber > startNumber || history.Check(r.sequence) != nil:
		return recordAhead
	case r.startNumber == startNumber && r.isStopped:
		return recordFinal
	}
	return recordConsistent
}

func (c *Checker) getRecordState() recordState {
	state := recordState(c.recordState.Load())
	switch {
	case c.isBehind():
		return recordAhead
	case !c.Cluster.UsesRecords():
		return recordConsistent
	}
	return state
}

func (c *Checker) loadLastRecord(ctx context.Context) error {
	value, err := c.Cluster.ReadRecord(ctx, c.Cluster.GetID())
	if value != "" {
		_, err = fmt.Sscanf(value, "%d-%d-%t", &c.lastRecord.startNumber, &c.lastRecord.sequence, &c.lastRecord.isStopped)
	}
	return err
}

// readSeenSequence returns the highest sequence of this node in the record of peer.
func (c *Checker) readSeenSequence(ctx context.Context, peer base.NodeID) (uint64, error) {
	value, err := c.Cluster.ReadRecord(ctx, peer)
	if value == "" {
		return 0, err
	}
	body, err := c.Cluster.ReadRecordBody(ctx, peer, value)
	var sequences map[base.NodeID]uint64
	_ = json.Unmarshal(body, &sequences) // An empty or damaged body is no evidence.
	return sequences[c.Cluster.GetID()], err
}

// readRecord compares the disk with the records of its node and of peers. It sets recordState, and does
// nothing once it has succeeded.
func (c *Checker) readRecord(ctx context.Context, log Log, peers []base.NodeID) error {
	if recordState(c.recordState.Load()) != recordUnread || !c.Cluster.UsesRecords() {
		return nil
	}
	return c.compareWithRecords(ctx, log, peers)
}

// rereadRecord repeats a successful readRecord whenever a further peer is behind its record. The original of a
// copy can have written its records after this node read them, and before that peer did.
func (c *Checker) rereadRecord(ctx context.Context, known evidence) {
	behindCount := len(known.listPeersWith(originBehind, originRolledBack))
	if behindCount > c.behindPeerCount && (known.record == recordConsistent || known.record == recordFinal) && c.Cluster.UsesRecords() {
		ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
		defer cancel()
		if c.compareWithRecords(ctx, *c.log.Load(), known.listUnconfirmedPeers()) == nil {
			c.behindPeerCount = behindCount
		}
	}
}

func (c *Checker) compareWithRecords(ctx context.Context, log Log, peers []base.NodeID) error {
	history := log.GetHistory()
	var isPeerAhead atomic.Bool
	var reads errgroup.Group
	for _, peer := range peers {
		reads.Go(func() error {
			sequence, err := c.readSeenSequence(ctx, peer)
			// A sequence in a gap does not count: the disk was confirmed after that loss, and peer may never update its record.
			if sequence > history.Durable {
				isPeerAhead.Store(true)
			}
			return err
		})
	}
	startNumber, err := c.readStartNumber()
	err = errors.Join(err, c.loadLastRecord(ctx))
	peerErr := reads.Wait()
	if err != nil {
		return err
	}
	state := c.lastRecord.compareWithDisk(max(startNumber, c.startNumber), history)
	if err = peerErr; state == recordAhead || isPeerAhead.Load() {
		state, err = recordAhead, c.markAsBehind(c.lastRecord.startNumber, history)
	}
	if err == nil {
		c.recordState.Store(uint32(state))
	}
	return err
}

// readStartNumber returns 0 for an absent or damaged file, with which the disk looks older than any record.
func (c *Checker) readStartNumber() (uint64, error) {
	data, err := c.Directory.ReadFile(startNumberName)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, base.ErrCorrupt) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	return strconv.ParseUint(string(data), 10, 64)
}

// writeRecord requires a confirmed disk. The start number is durable first, so no crash leaves the record ahead.
func (c *Checker) writeRecord(ctx context.Context, isStopped bool) (isPruned bool, err error) {
	if !c.Cluster.UsesRecords() {
		return true, nil
	}
	if c.startNumber == 0 {
		previous, err := c.readStartNumber()
		if err != nil {
			return false, err
		}
		// The clock lets the number exceed that of a record which the node could not read.
		next := max(previous+1, c.lastRecord.startNumber+1, uint64(max(fault.Now().UnixMilli(), 0)))
		if err := c.Directory.WriteFile(startNumberName, strconv.AppendUint(nil, next, 10)); err != nil {
			return false, err
		}
		c.startNumber = next
	}
	log := *c.log.Load()
	body, _ := json.Marshal(log.ListSeenSequences()) // It holds only numbers.
	return c.Cluster.WriteRecord(ctx, fmt.Sprintf(recordFormat, c.startNumber, log.GetHistory().Durable, isStopped), body)
}

func (c *Checker) listAbsentPeers() []base.NodeID {
	contacts := (*c.log.Load()).GetContacts()
	return slices.DeleteFunc(listWitnesses(c.Cluster.GetTopology(), c.Cluster.GetID()).Peers, func(node base.NodeID) bool { return slices.Contains(contacts.Nodes, node) })
}

func (c *Checker) isRecordForeign(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
	defer cancel()
	return c.loadLastRecord(ctx) == nil && c.lastRecord.startNumber > c.startNumber
}

// RecordProgress keeps the record of a confirmed disk current. ctx must end only after the log has closed.
func (c *Checker) RecordProgress(ctx context.Context) {
	var recordedAbsences []base.NodeID
	dueTime, checkTime := time.Time{}, time.Now()
	// All nodes write at the same multiple of the interval, so that copies of all disks are either all behind or all current.
	periodicTime := fault.Now().Truncate(periodicRecordInterval).Add(2 * periodicRecordInterval)
	for hasRecord := c.hasRecordedStart; syncutil.Sleep(ctx, contactCheckInterval) == nil; {
		absences := c.listAbsentPeers()
		if time.Since(checkTime) > recordCheckInterval && c.startNumber != 0 {
			if checkTime = time.Now(); c.isRecordForeign(ctx) {
				c.startNumber, hasRecord = 0, false
			}
		}
		// The second condition follows a backward step of the clock.
		isPeriodicDue := fault.Now().After(periodicTime) || periodicTime.Sub(fault.Now()) > unprunedPeriodicInterval
		hasNewAbsence := slices.ContainsFunc(absences, func(node base.NodeID) bool { return !slices.Contains(recordedAbsences, node) })
		if recordedAbsences = absences; hasNewAbsence || (len(absences) > 0 || !hasRecord || isPeriodicDue) && time.Now().After(dueTime) {
			isPruned, err := c.writeRecord(ctx, false)
			if errors.Is(err, ErrRecordDeferred) {
				continue
			}
			hasRecord, dueTime = err == nil && c.startNumber != 0, time.Now().Add(recordInterval)
			if interval := periodicRecordInterval; err == nil && isPeriodicDue {
				if !isPruned {
					interval = unprunedPeriodicInterval
				}
				periodicTime = fault.Now().Truncate(interval).Add(interval)
			}
			if err == nil && !isPruned && !hasNewAbsence {
				dueTime = time.Now().Add(unprunedRecordInterval)
			}
		}
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), optionalRecordTimeout)
	defer cancel()
	_, _ = c.writeRecord(ctx, true) // Without it, the next start follows the rule for a crash.
}
