package identity

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/health"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	contactCheckInterval = 100 * time.Millisecond
	// A node writes its record every absenceRecordInterval while a peer is absent, every witness.ClaimInterval while
	// it is the coordinator, and otherwise at each multiple of periodicRecordInterval.
	absenceRecordInterval  = 2 * time.Second
	periodicRecordInterval = 2 * time.Minute
	// optionalRecordTimeout bounds the delay of a start or stop that does not depend on the repository.
	optionalRecordTimeout = time.Second
)

// recorder keeps the node's record in the repository, because an absent peer cannot know whether the node ran on
// without it. The record also has the sequences that the node has seen, and so speaks for peers that cannot write
// theirs. models/backup/witness.pml checks the protocol.
type recorder struct {
	*system.Node
	claims *claimStore
	// startSequence is the end of the log that this process has found.
	startSequence uint64
	// permittedStoreID holds the witness.Store.GetID for which a peer or an observation has permitted writes.
	permittedStoreID atomic.Value
	isSeeking        atomic.Bool
	cachedPeers      atomic.Pointer[topologyPeers]
}

// topologyPeers holds witnesses.peers for one topology.
type topologyPeers struct {
	topology *topology.Topology
	peers    []base.NodeID
}

// listPeers is called at each contactCheckInterval, so it does not visit every replica again.
func (r *recorder) listPeers() []base.NodeID {
	current, cached := r.GetTopology(), r.cachedPeers.Load()
	if cached == nil || cached.topology != current {
		cached = &topologyPeers{current, listWitnesses(current, r.GetID()).peers}
		r.cachedPeers.Store(cached)
	}
	return cached.peers
}

func (r *recorder) getStore() witness.Store { return r.Witness.GetStore(r.GetTopology()) }

// mayWriteRecords reports whether the records are known not to belong to another running copy of the cluster.
func (r *recorder) mayWriteRecords() bool {
	current := r.GetTopology()
	switch {
	case r.Witness.IsOwner(current):
		return true
	case r.claims.getClaims().NeedsIncarnation:
		return false // They may belong to a stopped original with later disks.
	}
	return r.permittedStoreID.Load() == r.getStore().GetID()
}

// askForPermission takes over the permission of any of nodes, and returns the result of mayWriteRecords.
func (r *recorder) askForPermission(nodes []base.NodeID) bool {
	ctx, cancel := context.WithTimeout(r.Context, firstRoundTimeout)
	defer cancel()
	storeID := r.getStore().GetID()
	permissions, _ := callNodes(nodes, func(node base.NodeID) (bool, error) { return permissionMethod.Call(ctx, r.Transport, node, struct{}{}) })
	if slices.Contains(permissions, true) {
		r.permittedStoreID.Store(storeID)
	}
	return r.mayWriteRecords()
}

// seekPermission permits writes, in the background, once a peer does, or no coordinator has claimed an incarnation for
// witness.ObservationDuration. The caller repeats it after a failure.
func (r *recorder) seekPermission() {
	if r.isSeeking.Swap(true) {
		return
	}
	r.Routines.Go(func() {
		defer r.isSeeking.Store(false)
		store := r.getStore()
		if !r.askForPermission(r.listPeers()) {
			if isQuiet, _ := store.ObserveIncarnation(r.Context); isQuiet && r.isDiskStillCurrent(store) {
				r.permittedStoreID.Store(store.GetID())
			}
		}
		_ = syncutil.Sleep(r.Context, system.RetryInterval+system.ComputeSpread(r.GetTopology()))
	})
}

// isDiskStillCurrent reports whether no other process has continued from the state that this one has found. The
// original of a clone can do so long after the clone's first reading of the records.
func (r *recorder) isDiskStillCurrent(store witness.Store) bool {
	self, claims := r.GetID(), r.claims.getClaims()
	records, errs := r.readRecords(r.Context, store, listWitnesses(r.GetTopology(), self).voters)
	ownRecord, err := store.ReadRecord(r.Context, r.Identity.Token)
	sequence := ownRecord.Sequence
	for _, record := range records {
		sequence = max(sequence, record.SeenSequences[self])
	}
	isCurrent := ownRecord.Start.Accepts(claims.Own) && sequence <= max(r.startSequence, claims.AbandonedSequence)
	return isCurrent && cmp.Or(err, errors.Join(errs...)) == nil
}

// readRecords returns results in the order of nodes.
func (r *recorder) readRecords(ctx context.Context, store witness.Store, nodes []base.NodeID) ([]witness.Record, []error) {
	current := r.GetTopology()
	return callNodes(nodes, func(id base.NodeID) (witness.Record, error) {
		node := current.GetNode(id)
		switch {
		case id == r.GetID():
			return r.readOwnRecord(ctx, store)
		case node == nil:
			return witness.Record{}, nil
		}
		record, err := store.ReadRecord(ctx, node.Token)
		if errors.Is(err, base.ErrCorrupt) {
			return witness.Record{}, nil // It says nothing about this node, and may never be replaced.
		}
		return record, err
	})
}

func (r *recorder) isCoordinator() bool {
	coordinator, _ := r.GetTopology().GetCoordinator()
	return coordinator == r.GetID()
}

func (r *recorder) buildRecord() witness.Record {
	return witness.Record{
		Start: r.claims.getClaims().Own, Address: r.Config.Endpoint.PeerAddress,
		Sequence: r.Host.GetLogSequence(), SeenSequences: r.Host.ListSeenSequences(),
	}
}

// getRunRecordName names the record of a process that loses a peer before mayWriteRecords holds. Only a disk from
// that very run has the token, so the record of a clone cannot affect its original.
func (r *recorder) getRunRecordName() string {
	return witness.RunRecordPrefix + r.claims.getClaims().Own.Token
}

func (r *recorder) readOwnRecord(ctx context.Context, store witness.Store) (witness.Record, error) {
	var runRecord witness.Record
	var runRead errgroup.Group
	if r.claims.getClaims().Own.Token != "" {
		runRead.Go(func() (err error) {
			runRecord, err = store.ReadRecord(ctx, r.getRunRecordName())
			return err
		})
	}
	record, err := store.ReadRecord(ctx, r.Identity.Token)
	err = cmp.Or(err, runRead.Wait())
	record.Sequence = max(record.Sequence, runRecord.Sequence)
	return record, err
}

func (r *recorder) writeProgress(store witness.Store, name string) error {
	record := r.buildRecord()
	if r.isCoordinator() {
		// Every starting node reads the records of the voters.
		for _, node := range r.GetTopology().Nodes {
			reported, _ := health.ReadRecordedSequence(r.Node, node.ID) // It is 0 after an error.
			record.SeenSequences[node.ID] = max(record.SeenSequences[node.ID], reported)
		}
	}
	return store.WriteRecord(r.Context, name, record)
}

func (r *recorder) listLostContacts() []base.NodeID {
	contacts := r.Host.GetContacts().Nodes
	return filterNodes(r.listPeers(), func(node base.NodeID) bool { return !slices.Contains(contacts, node) })
}

// listAbsentPeers includes those of the last contact of a node that is cut off.
func (r *recorder) listAbsentPeers() []base.NodeID {
	downPeers := filterNodes(r.listPeers(), func(node base.NodeID) bool { return !r.Host.IsPeerUp(node) })
	return mergeNodes(downPeers, r.listLostContacts())
}

// selectRecordName returns the record that the node must keep current now, or "".
func (r *recorder) selectRecordName() string {
	if r.GetTopology().RepositoryURL == "" {
		return ""
	}
	if r.mayWriteRecords() {
		_ = r.claims.markAsOwner() // The next call repeats it.
		return r.Identity.Token
	}
	r.seekPermission()
	if len(r.listLostContacts()) == 0 {
		return ""
	}
	return r.getRunRecordName()
}

// recordProgress keeps the record of an admitted process current. The node's context must end only after the log has closed.
func (r *recorder) recordProgress() {
	var recordedAbsences []base.NodeID
	var recordedID string
	var writeTime, recordedPeriod time.Time
	for syncutil.Sleep(r.Context, contactCheckInterval) == nil {
		name := r.selectRecordName()
		if name == "" {
			continue
		}
		store, absences, period := r.getStore(), r.listAbsentPeers(), fault.Now().Truncate(periodicRecordInterval)
		hasNewAbsence := slices.ContainsFunc(absences, func(node base.NodeID) bool { return !slices.Contains(recordedAbsences, node) })
		isStale := len(absences) > 0 || store.GetID()+name != recordedID || !period.Equal(recordedPeriod)
		isRetryDue := isStale && time.Since(writeTime) >= absenceRecordInterval
		isRenewalDue := (r.isCoordinator() || r.replacesLegacyClaims()) && time.Since(writeTime) >= witness.ClaimInterval
		recordedAbsences = absences
		if hasNewAbsence || isRetryDue || isRenewalDue {
			if r.writeProgress(store, name) == nil {
				recordedID, recordedPeriod = store.GetID()+name, period
			}
			writeTime = time.Now()
		}
	}
	if r.mayWriteRecords() {
		record := r.buildRecord()
		record.IsStopped = true
		// Without it, the next start follows the rule for a crash.
		_ = r.getStore().WithTimeout(optionalRecordTimeout).WriteRecord(context.WithoutCancel(r.Context), r.Identity.Token, record)
	}
}
