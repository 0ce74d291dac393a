package rollback

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/storage/datadir"
)

const (
	// firstRoundTimeout bounds the delay that a silent witness adds to the start of a confirmed disk.
	firstRoundTimeout = 500 * time.Millisecond
	laterRoundTimeout = time.Second
	roundInterval     = 100 * time.Millisecond
	// warningInterval is the period of the log message of a node that waits.
	warningInterval = 10 * time.Second
)

var checkMethod = transport.Method[checkRequest, checkResponse]{Name: "rollback.check"}

type checkRequest struct {
	KnownVersion uint64
	// SeenSequence is the callee's highest log sequence that the caller has seen.
	SeenSequence  uint64
	LastCommitted []EntryID
}

type checkResponse struct {
	Delta []byte
	// IsOpen is set once the callee has replayed its log. The fields below are zero until then.
	IsOpen bool
	// SeenSequence and RecordedSequence are the caller's highest log sequence in the callee's Raft
	// log, and in its replica of the system group.
	SeenSequence, RecordedSequence uint64
	// IsRolledBack is set if the callee's disk lacks the request's SeenSequence.
	IsRolledBack       bool
	FirstTermAfterLoss uint64
	NearestCommitted   []EntryID
	// IsRestored is set, from cluster version 3 on, if the callee has a restoredState.
	IsRestored bool `json:",omitempty"`
	// IsReadingRecord is set while the callee cannot tell that yet.
	IsReadingRecord bool `json:",omitempty"`
}

// Cluster is what a Checker needs from the node's membership.
type Cluster interface {
	GetID() base.NodeID
	// GetTopology returns nil before the node has joined.
	GetTopology() *topology.Topology
	MergeTopology(delta []byte) error
	// ReadRecordedSequence returns the sequence of node in the local replica of the system group.
	ReadRecordedSequence(node base.NodeID) (uint64, error)
	// CheckMembership returns an error if the topology, or the error of a call, shows that this node
	// is no member any more.
	CheckMembership(callErr error) error
	ResolveAddress(node base.NodeID) string
	// UsesRecords reports whether each node keeps a record in the repository. ReadRecord returns "" if node has
	// none yet, and WriteRecord reports whether it has deleted the former ones.
	UsesRecords() bool
	ReadRecord(ctx context.Context, node base.NodeID) (value string, err error)
	ReadRecordBody(ctx context.Context, node base.NodeID, value string) ([]byte, error)
	WriteRecord(ctx context.Context, value string, body []byte) (isPruned bool, err error)
	// IsOriginalRunning reports whether this node has found that it belongs to a copy of a running cluster.
	IsOriginalRunning() bool
	// GetForkID tells the cluster from its copies. ReadForkID returns the value that a quarantined state had.
	GetForkID() uint64
	ReadForkID(state datadir.QuarantinedState) (forkID uint64, isKnown bool)
	// AreAllNodesUp reports whether a coordinator has accepted this node, and lists no node as down.
	AreAllNodesUp() bool
	// ReportAwaited is called before each repetition of the check. repositoryError is empty unless the repository
	// alone could end the wait.
	ReportAwaited(ctx context.Context, nodes []base.NodeID, repositoryError string)
}

// Checker compares a starting node's disk with its witnesses, and answers for this node as one. They
// answer from their own disks, even while they are starting too, so the check needs no leader.
type Checker struct {
	Cluster   Cluster
	Directory *datadir.Directory
	Logger    *slog.Logger
	// IsCopy is the result of CheckOrigin.
	IsCopy bool
	// HandleCopy, unless nil, is called before a disk that is a copy, or is behind the records, is confirmed.
	HandleCopy func() error

	transport *transport.Transport
	log       atomic.Pointer[Log]
	// recordState holds the recordState of lastRecord.
	recordState atomic.Uint32
	lastRecord  record
	// behindPeerCount is the number of peers that were behind their records at the last rereadRecord.
	behindPeerCount int
	// startNumber is that of this process, once it is durable.
	startNumber      uint64
	hasRecordedStart bool
	repositoryError  string
	openTime         time.Time
	// isFinished is set after the check.
	isFinished atomic.Bool
	// restoredMutex serializes the changes of restored.
	restoredMutex sync.Mutex
	restored      atomic.Pointer[restoredState]
}

// Listen starts to answer other nodes.
func (c *Checker) Listen(peers *transport.Transport) {
	c.transport = peers
	checkMethod.Handle(peers, c.handleCheck)
	quarantineMethod.Handle(peers, c.handleQuarantineCheck)
	originMethod.Handle(peers, c.handleOrigin)
}

// SetLog makes the node's answers count. It must precede CheckDisk.
func (c *Checker) SetLog(ctx context.Context, log Log) {
	ctx, cancel := context.WithTimeout(ctx, optionalRecordTimeout)
	defer cancel()
	c.loadRestoredState(log.GetHistory())
	if !log.GetContacts().IsRecorded {
		c.recordState.Store(uint32(recordConsistent)) // A new node has no record, and may skip CheckDisk.
	}
	// CheckDisk repeats it if the start depends on it.
	_ = c.readRecord(ctx, log, listWitnesses(c.Cluster.GetTopology(), c.Cluster.GetID()).Peers)
	c.openTime = time.Now()
	c.log.Store(&log)
}

func (c *Checker) handleCheck(_ context.Context, from base.NodeID, request checkRequest) (response checkResponse, err error) {
	current := c.Cluster.GetTopology()
	if current == nil {
		return response, nil
	}
	response.Delta, response.IsOpen = current.EncodeDelta(request.KnownVersion), c.log.Load() != nil
	if !response.IsOpen {
		return response, nil
	}
	log := *c.log.Load()
	history := log.GetHistory()
	response.IsRolledBack, response.FirstTermAfterLoss = history.Check(request.SeenSequence) != nil, history.FindFirstTermAfterLoss(request.SeenSequence)
	response.SeenSequence, response.NearestCommitted = log.GetSeenSequence(from), log.FindNearestCommitted(request.LastCommitted)
	// readRecord changes these in the opposite order, so a disk that is behind never looks intact.
	response.IsReadingRecord = !c.isFinished.Load() && c.getRecordState() == recordUnread
	response.IsRestored = c.restored.Load() != nil
	if current.GetShard(topology.SystemShard).FindReplica(c.Cluster.GetID()) != 0 {
		// The record only adds to the log's evidence, so a damaged replica does not silence the witness.
		response.RecordedSequence, _ = c.Cluster.ReadRecordedSequence(from)
	}
	return response, nil
}

// CheckDisk blocks until enough witnesses have confirmed the disk, or an operator has accepted it.
// It returns ErrOutdatedDisk if one has seen log writes that the disk lacks, and ErrDiverged if one
// has committed other entries.
func (c *Checker) CheckDisk(ctx context.Context) error {
	testimonies, origins := map[base.NodeID]testimony{}, map[base.NodeID]diskOrigin{}
	warning := rate.Sometimes{Interval: warningInterval}
	for timeout := firstRoundTimeout; ; timeout = laterRoundTimeout {
		if err := c.askWitnesses(ctx, timeout, testimonies, origins); err != nil {
			return err
		}
		awaited, reason := c.weighEvidence(ctx, testimonies, origins)
		isAccepted := os.Remove(c.Directory.GetPath(acceptanceName)) == nil
		if len(awaited) == 0 || isAccepted {
			return c.finishCheck(awaited, c.collectEvidence(testimonies, origins))
		}
		warning.Do(func() { c.logWait(awaited, reason) })
		c.Cluster.ReportAwaited(ctx, awaited, c.repositoryError)
		if err := syncutil.Sleep(ctx, max(roundInterval, 2*time.Millisecond*time.Duration(len(c.Cluster.GetTopology().Nodes)))); err != nil {
			return err
		}
	}
}

func (c *Checker) collectEvidence(testimonies map[base.NodeID]testimony, origins map[base.NodeID]diskOrigin) evidence {
	return evidence{
		Witnesses: listWitnesses(c.Cluster.GetTopology(), c.Cluster.GetID()), contacts: (*c.log.Load()).GetContacts(),
		testimonies: testimonies, origins: origins, record: c.getRecordState(), isRecordOverdue: time.Since(c.openTime) >= jointStartTimeout,
		isCopy: c.IsCopy, isOriginalRunning: c.Cluster.IsOriginalRunning(),
	}
}

// weighEvidence returns the nodes for which the disk still waits, and why. If it returns none although a
// peer has not answered, the repository has a record of this start.
func (c *Checker) weighEvidence(ctx context.Context, testimonies map[base.NodeID]testimony, origins map[base.NodeID]diskOrigin) (awaited []base.NodeID, reason waitReason) {
	c.rereadRecord(ctx, c.collectEvidence(testimonies, origins))
	known := c.collectEvidence(testimonies, origins)
	silentPeers := known.listSilentPeers()
	hasAnswer := len(silentPeers) < len(known.Peers)
	needsRecord := known.contacts.IsRecorded && len(silentPeers) > 0 && hasAnswer
	var recordErr error
	c.repositoryError = ""
	if awaited, reason = known.findAwaited(); needsRecord || len(awaited) > 0 && hasAnswer {
		recordErr = c.readRecord(ctx, *c.log.Load(), known.listUnconfirmedPeers())
		known.record = c.getRecordState()
		awaited, reason = known.findAwaited()
	}
	if len(awaited) > 0 && reason == reasonUnreadRecords {
		c.repositoryError = string(reason)
	}
	if len(awaited) > 0 || !needsRecord {
		return awaited, reason
	}
	if recordErr == nil {
		_, recordErr = c.writeRecord(ctx, false)
	}
	if errors.Is(recordErr, ErrRecordDeferred) {
		return nil, ""
	}
	if recordErr != nil {
		c.repositoryError = recordErr.Error()
		return silentPeers, waitReason("a peer is silent and the repository is unavailable (" + recordErr.Error() + ")")
	}
	c.hasRecordedStart = c.startNumber != 0
	return nil, ""
}

func (c *Checker) logWait(awaited []base.NodeID, reason waitReason) {
	c.Logger.Warn(string(reason)+", so the node waits for others to confirm that its disk is current; start them, or, if the disk "+
		"is certain to have every write of this node, run `stillpoint node accept-disk`", "nodes", awaited)
}

func (c *Checker) finishCheck(awaited []base.NodeID, known evidence) error {
	if len(awaited) > 0 {
		c.Logger.Warn("an operator has accepted the disk without the confirmation of some nodes", "nodes", awaited)
	}
	if c.HandleCopy != nil && (c.IsCopy || c.isBehind()) {
		if err := c.HandleCopy(); err != nil {
			return err
		}
	}
	if c.isBehind() {
		if err := c.confirmRestoredState(known.areAllWitnesses(originBehind, originRestored, originUnknown)); err != nil {
			return err
		}
	}
	c.isFinished.Store(true)
	(*c.log.Load()).SetContacts(slices.DeleteFunc(known.Peers, func(node base.NodeID) bool { return known.testimonies[node] != testimonyConfirmed }))
	if c.IsCopy {
		return markAsOriginal(c.Directory)
	}
	return nil
}

// DiscardAcceptances keeps an AcceptDisk during the node's run from applying to a later start. It
// returns when ctx ends.
func (c *Checker) DiscardAcceptances(ctx context.Context) {
	for syncutil.Sleep(ctx, time.Second) == nil {
		_ = syscall.Unlink(c.Directory.GetPath(acceptanceName)) // The file is normally absent.
	}
}

func listWitnesses(current *topology.Topology, self base.NodeID) (witnesses Witnesses) {
	for _, id := range current.ListNodeGroups(self) {
		for _, replicas := range [...][]base.ReplicaID{current.GetShard(id).Replicas, current.GetShard(id).Departing} {
			for _, replica := range replicas {
				witnesses.Peers = append(witnesses.Peers, replica.Node())
			}
		}
	}
	slices.Sort(witnesses.Peers)
	isExcluded := func(node base.NodeID) bool { return node == self || slices.Contains(current.LostNodes, node) }
	voters := current.GetShard(topology.SystemShard).ListNodes()
	witnesses.VoterQuorum = len(voters)/2 + 1
	if slices.Contains(voters, self) {
		witnesses.VoterQuorum--
	}
	witnesses.Peers, witnesses.Voters = slices.DeleteFunc(slices.Compact(witnesses.Peers), isExcluded), slices.DeleteFunc(voters, isExcluded)
	return witnesses
}

// askWitnesses adds to testimonies. It merges the witnesses' topologies, so that a node that missed a
// restore does not serve the replaced generation.
func (c *Checker) askWitnesses(ctx context.Context, timeout time.Duration, testimonies map[base.NodeID]testimony, origins map[base.NodeID]diskOrigin) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	log, cached := *c.log.Load(), c.Cluster.GetTopology()
	witnesses, lastCommitted := listWitnesses(cached, c.Cluster.GetID()), log.ListLastCommitted()
	var calls sync.WaitGroup
	var mutex sync.Mutex
	var checkErr, callErrs error
	for _, witness := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(witnesses.Peers, witnesses.Voters)))) {
		request := checkRequest{KnownVersion: cached.Version, SeenSequence: log.GetSeenSequence(witness)}
		for _, entry := range lastCommitted {
			if cached.HasGroup(entry.Group) && cached.GetShard(entry.Group.Shard()).FindReplica(witness) != 0 {
				request.LastCommitted = append(request.LastCommitted, entry)
			}
		}
		calls.Go(func() {
			// An error leaves the response zero, which passes and confirms nothing.
			response, callErr := checkMethod.Call(ctx, c.transport, witness, request)
			result := classifyResponse(response)
			if node := cached.GetNode(witness); callErr != nil && node != nil {
				sequence, err := quarantineMethod.CallAddress(ctx, c.transport, c.Cluster.ResolveAddress(witness), quarantineRequest{node.Token, c.Cluster.GetID(), c.Cluster.GetForkID()})
				if err == nil {
					response.SeenSequence, result = sequence, testimonyNoObjection
				}
			}
			origin := originQuarantined
			if result == testimonyConfirmed {
				var err error
				if origin, err = c.askOrigin(ctx, witness, response); err != nil {
					result = testimonyNone
				}
			}
			mutex.Lock()
			defer mutex.Unlock()
			testimonies[witness], callErrs = max(testimonies[witness], result), errors.Join(callErrs, callErr)
			if result != testimonyNone {
				origins[witness] = origin
			}
			// A divergence takes precedence, because it forbids the quarantine that other errors cause.
			if err := c.checkResponse(response); checkErr == nil || errors.Is(err, ErrDiverged) {
				checkErr = err
			}
		})
	}
	calls.Wait()
	if errors.Is(checkErr, ErrDiverged) {
		return checkErr
	}
	return cmp.Or(c.Cluster.CheckMembership(callErrs), checkErr)
}

func classifyResponse(response checkResponse) testimony {
	switch {
	case response.IsRolledBack:
		return testimonyNoObjection
	case response.IsOpen:
		return testimonyConfirmed
	}
	return testimonyNone
}

func (c *Checker) checkResponse(response checkResponse) error {
	log := *c.log.Load()
	// The topology of the other history does not continue this one.
	if err := log.CheckCommitted(response.NearestCommitted, response.FirstTermAfterLoss); err != nil {
		return err
	}
	history := log.GetHistory()
	return errors.Join(history.Check(response.SeenSequence), history.Check(response.RecordedSequence), c.Cluster.MergeTopology(response.Delta))
}
