package health

import (
	"cmp"
	"context"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/placement"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/replication/multiraft"
	"github.com/lirawell/stillpoint/internal/storage"
)

// computeReportInterval paces each node's reports, so that the coordinator gets at most 2,000 a second.
func computeReportInterval(current *topology.Topology) time.Duration {
	return system.ScaleInterval(10*time.Millisecond, 500*time.Microsecond, len(current.Nodes))
}

// usageIntervalPerNode paces the periodic reports, so that the coordinator gets at most 100 a second.
const usageIntervalPerNode = 10 * time.Millisecond

var reportMethod = transport.Method[nodeReport, struct{}]{Name: "cluster.report"}

// nodeReport replaces the previous report of Node, which sends one when Groups, Health or IsSlow change, and
// periodically for the other fields.
type nodeReport struct {
	Node base.NodeID
	// Incarnation and Number order the reports of one process.
	Incarnation    uint64
	Number         uint64
	Groups         []GroupReport
	Health         NodeHealth
	LogSequence    uint64
	DiskSpace      DiskSpace
	SchedulerDelay time.Duration
	NodeUsage      placement.NodeUsage `json:",omitzero"`
	// IsSlow is multiraft.Host.IsSlow. It needs base.FeatureRelief.
	IsSlow bool `json:",omitempty"`
	// Usage has the order of Groups.
	Usage []ShardUsage
}

func (r nodeReport) hasSameState(other nodeReport) bool {
	return r.IsSlow == other.IsSlow && reflect.DeepEqual(r.Groups, other.Groups) && reflect.DeepEqual(r.Health, other.Health)
}

// GroupReport describes a group that the sender serves as leader.
type GroupReport struct {
	Group  base.GroupID
	Term   uint64
	Voters []base.NodeID
	// LaggingVoters could not acknowledge a write soon.
	LaggingVoters []base.NodeID `json:",omitempty"`
	// ReachedVersion is the version of the shard's placement if the group has reached it, else 0.
	ReachedVersion uint64 `json:",omitempty"`
	// AwaitsStartCheck means that the shard refuses clients until a checksum round. It needs base.FeatureStartCheck.
	AwaitsStartCheck bool `json:",omitempty"`
	// LaterMembership needs base.FeatureLaterMemberships.
	LaterMembership LaterMembership `json:",omitzero"`
}

// NodeHealth lists the problems of a running node. It is zero if there are none.
type NodeHealth struct {
	DiskError  string `json:"disk_error,omitempty"`
	IsDiskFull bool   `json:"is_disk_full,omitempty"`
	// IsStopping is set after a stop signal.
	IsStopping bool `json:"is_stopping,omitempty"`
	// UnreachableNodes answer other nodes, but not this one.
	UnreachableNodes []base.NodeID `json:"unreachable_nodes,omitempty"`
	// AwaitedNodes must confirm that the node's disk is current before it takes part in its groups.
	AwaitedNodes []base.NodeID `json:"awaited_nodes,omitempty"`
	// UnsavedShards have a replica on the node that a recovery has replaced, and whose keys are not saved yet.
	// Until then the node can take no new replica of them.
	UnsavedShards []base.ShardID `json:"unsaved_shards,omitempty"`
}

// DiskSpace describes the file system of a data directory. FreeBytes - ReserveBytes can be filled before writes are
// refused. ReserveBytes is the disk's reserve less the space of its checkpoints, which give way, so it can be negative.
type DiskSpace struct{ FreeBytes, ReserveBytes int64 }

func newDiskSpace(space storage.DiskSpace) DiskSpace {
	return DiskSpace{FreeBytes: space.FreeBytes, ReserveBytes: space.ReserveBytes - space.CheckpointBytes}
}

// ShardUsage is what the leader of a shard measures.
type ShardUsage struct {
	StoredBytes int64 `json:"stored_bytes"`
	ShardLoad
}

// ListGroupReports describes those of replicas that serve a group of current.
func ListGroupReports(current *topology.Topology, replicas []multiraft.ReplicaStatus) (reports []GroupReport) {
	for _, replica := range replicas {
		if !replica.IsServing || !current.HasGroup(replica.Group) {
			continue
		}
		report := GroupReport{Group: replica.Group, Term: replica.Term, Voters: system.ListNodes(replica.Voters), LaggingVoters: system.ListNodes(replica.LaggingVoters)}
		shard := current.GetShard(replica.Group.Shard())
		if shard.IsMoving && hasReachedPlacement(replica, shard) {
			report.ReachedVersion = shard.Version
		}
		if current.ClusterVersion.Supports(base.FeatureLaterMemberships) {
			report.LaterMembership = describeLaterMembership(replica, shard)
		}
		reports = append(reports, report)
	}
	return reports
}

func hasReachedPlacement(leader multiraft.ReplicaStatus, shard *topology.Shard) bool {
	return leader.IsSettled && len(leader.Learners) == 0 && slices.Equal(leader.Voters, slices.Sorted(slices.Values(shard.Replicas)))
}

// Reporter keeps the coordinator's view of this node current.
type Reporter struct {
	*system.Node
	prober      *Prober
	register    func(context.Context) error
	ensureLease func()
	loads       loadSampler
	scheduler   schedulerSampler
	isStopping  atomic.Bool
	// isCopyMarked is the argument of SetCopyMarkerSource.
	isCopyMarked func() bool
	// awaitsStartCheck is the argument of SetStartCheckSource.
	awaitsStartCheck func(base.GroupID) bool
	// received holds the reports of this node's last term as coordinator.
	received *receivedReports
}

// NewReporter returns a Reporter. It calls register while the topology has this node as down or with another
// certificate, and ensureLease before each report of a registered node.
func NewReporter(prober *Prober, register func(context.Context) error, ensureLease func()) *Reporter {
	return &Reporter{Node: prober.Node, prober: prober, register: register, ensureLease: ensureLease}
}

// ReportStop tells the coordinator that this node is about to stop, so that it no longer counts on its replicas.
func (r *Reporter) ReportStop() {
	r.isStopping.Store(true)
	r.NotifyWatchers()
}

// SetCopyMarkerSource sets the function that reports whether this node has a recovery.CopyMarker. Call it before SendReports.
func (r *Reporter) SetCopyMarkerSource(isCopyMarked func() bool) { r.isCopyMarked = isCopyMarked }

// SetStartCheckSource sets the source of GroupReport.AwaitsStartCheck. Call it before SendReports.
func (r *Reporter) SetStartCheckSource(awaitsStartCheck func(base.GroupID) bool) {
	r.awaitsStartCheck = awaitsStartCheck
}

// listServedGroups is ListGroupReports, without the shards while this node has a copy marker. They do not serve then,
// and must not move: a new replica on a node without a marker would serve before the redo is scheduled.
func (r *Reporter) listServedGroups(current *topology.Topology, replicas []multiraft.ReplicaStatus) []GroupReport {
	reports := ListGroupReports(current, replicas)
	if r.isCopyMarked != nil && r.isCopyMarked() {
		return slices.DeleteFunc(reports, func(report GroupReport) bool { return report.Group != base.SystemGroup })
	}
	for index, report := range reports {
		reports[index].AwaitsStartCheck = r.awaitsStartCheck != nil && r.awaitsStartCheck(report.Group)
	}
	return reports
}

// reportKey holds the facts whose change means that the coordinator may lack this node's report.
type reportKey struct {
	coordinatorTerm uint64
	nodeVersion     uint64
}

// SendReports must follow the registration of this process. It returns when the node stops or leaves.
func (r *Reporter) SendReports() {
	var sent nodeReport
	var sentKey reportKey
	var sendTime, sequenceTime time.Time
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for r.Context.Err() == nil {
		hostChanged, topologyChanged := r.Host.Changes(), r.Changes()
		current := r.GetTopology()
		self := current.GetNode(r.GetID())
		if self == nil {
			return
		}
		_, coordinatorTerm := current.GetCoordinator()
		if sentKey.coordinatorTerm != 0 && sentKey.coordinatorTerm != coordinatorTerm {
			// Every node sees the new term at the same moment.
			_ = syncutil.Sleep(r.Context, rand.N(system.ComputeSpread(current)))
			sentKey = reportKey{}
			continue
		}
		key, mustRegister := reportKey{coordinatorTerm, self.Version}, self.IsDown || self.CertificateID != r.GetCertificateID()
		replicas := r.Host.ListReplicas()
		report := nodeReport{
			Node: self.ID, Incarnation: r.Incarnation, Number: sent.Number + 1, LogSequence: sent.LogSequence,
			Groups: r.listServedGroups(current, replicas), Health: r.MeasureHealth(),
		}
		report.IsSlow = r.Host.IsSlow() && current.ClusterVersion.Supports(base.FeatureRelief)
		report.Health.UnsavedShards = listUnsavedShards(current, replicas)
		r.loads.sampleCounters(replicas, time.Now())
		isUsageDue := r.isUsageDue(current, sent, time.Since(sendTime))
		isSentReportStale := key != sentKey || !report.hasSameState(sent)
		if mustRegister || isUsageDue || isSentReportStale {
			isSequenceOld := time.Since(sequenceTime) >= system.ScaleInterval(0, sequenceIntervalPerNode, len(current.Nodes)) || !report.hasSameState(sent)
			if key != sentKey || (isSequenceOld && r.isSequenceReportDue(sent.LogSequence)) {
				report.LogSequence, sequenceTime = r.Host.GetLogSequence(), time.Now()
			}
			r.measureUsage(&report, current.ClusterVersion)
			sent, sentKey, sendTime = report, key, time.Now()
			if r.deliverReport(report, mustRegister) != nil {
				sentKey = reportKey{}
			}
			_ = syncutil.Sleep(r.Context, computeReportInterval(current))
			continue
		}
		select {
		case <-hostChanged:
		case <-topologyChanged:
		case <-ticker.C:
		case <-r.Context.Done():
		}
	}
}

// MeasureHealth returns this node's problems. The storage must be open.
func (r *Reporter) MeasureHealth() NodeHealth {
	health := NodeHealth{UnreachableNodes: r.prober.listUnreachableNodes()}
	health.IsStopping = r.isStopping.Load()
	if engine := r.Engine.Load(); engine != nil {
		health.IsDiskFull = engine.IsNearlyFull()
		if err := cmp.Or(engine.CheckDiskHealth(), r.Host.CheckLogHealth()); err != nil {
			health.DiskError = err.Error()
		}
	}
	return health
}

func listUnsavedShards(current *topology.Topology, replicas []multiraft.ReplicaStatus) (shards []base.ShardID) {
	for _, replica := range replicas {
		if current.HasGroup(replica.Group) && system.MustSaveReplica(current, replica, false) {
			shards = append(shards, replica.Group.Shard())
		}
	}
	return shards
}

func (r *Reporter) isUsageDue(current *topology.Topology, sent nodeReport, age time.Duration) bool {
	hasLoadChanged := current.ClusterVersion.Supports(base.FeatureLoadPlacement) && r.loads.differsFrom(sent.NodeUsage)
	return hasLoadChanged && age >= loadReportInterval || age >= system.ScaleInterval(time.Second/2, usageIntervalPerNode, len(current.Nodes))
}

func (r *Reporter) measureUsage(report *nodeReport, version base.ClusterVersion) {
	engine := r.Engine.Load()
	report.DiskSpace = newDiskSpace(engine.GetDiskSpace())
	report.SchedulerDelay = r.scheduler.sampleDelay(time.Now())
	if version.Supports(base.FeatureLoadPlacement) {
		report.NodeUsage = r.loads.usage
	}
	for _, led := range report.Groups {
		usage := ShardUsage{StoredBytes: engine.EstimateGroupBytes(led.Group), ShardLoad: r.loads.getShardLoad(led.Group)}
		if !version.Supports(base.FeatureLoadPlacement) {
			usage.ScannedKeysPerSecond = 0
		}
		report.Usage = append(report.Usage, usage)
	}
}

func (r *Reporter) deliverReport(report nodeReport, mustRegister bool) error {
	ctx, cancel := context.WithTimeout(r.Context, system.ComputeRetryTimeout(r.GetTopology()))
	defer cancel()
	if mustRegister {
		if err := r.register(ctx); err != nil {
			return err
		}
	}
	// The report makes `status` count on this node, so the node should answer clients by then.
	if r.IsRegistered.Load() {
		r.ensureLease()
	}
	_, err := system.CallCoordinator(ctx, r.Node, reportMethod, report)
	return err
}

// ReportAwaitedNodes tells the coordinator whom this node awaits, until its disk is confirmed.
func (r *Reporter) ReportAwaitedNodes() {
	for r.IsChecking.Load() && syncutil.Sleep(r.Context, system.RetryInterval) == nil {
		if awaited := r.ListAwaitedNodes(); len(awaited) > 0 {
			// The next round repeats it.
			_ = r.deliverReport(nodeReport{Node: r.GetID(), Incarnation: r.Incarnation, Health: NodeHealth{AwaitedNodes: awaited}}, false)
		}
	}
}
