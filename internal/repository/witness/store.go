// Package witness holds what the nodes of a cluster tell each other through the repository, which they can reach
// without each other: the record of each node, fences, notices, timelines and the incarnation.
//
// Each is a register of numbered objects. A reader finds the newest by name, and a writer never deletes one.
package witness

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

const (
	// Timeout bounds one call of a Store, unless WithTimeout has replaced it.
	Timeout = 5 * time.Second
	// ScopeKey names the topology document that holds the Scope.
	ScopeKey = "shared/relocation"
	// Prefix, followed by the id of a cluster, starts the names of its objects.
	Prefix = "witness/"

	clusterPrefix = "clusters/"
	markerName    = "created"
)

var (
	// ErrSuperseded means that the repository has accepted another claim.
	ErrSuperseded = errors.New("the repository has accepted another claim")
	// ErrNoRepository is the result of every call for a cluster without a repository.
	ErrNoRepository = errors.New("the cluster has no repository; give it one with `stillpoint snapshot settings --repository`")
	// ErrNotMounted means that the repository has no object of the cluster, so an absent register proves nothing.
	ErrNotMounted = errors.New("repository is empty or not mounted")
)

// Scope separates the registers of a cluster from those of its copies, which have the same cluster id. It is zero
// until the cluster loses its incarnation.
type Scope struct {
	// ID selects the fence.
	ID string `json:"id"`
	// CopyTime selects the records of the nodes. The later of the two times selects all other registers.
	CopyTime time.Time `json:"copy_time,omitzero"`
	MoveTime time.Time `json:"move_time,omitzero"`
	// LossCount is how often the cluster has lost its incarnation.
	LossCount int `json:"loss_count,omitempty"`
}

// WithNewID returns s with another fence.
func (s Scope) WithNewID() Scope {
	s.ID = rand.Text()
	return s
}

// NewSuccessor returns the scope in which a cluster continues after it has lost the incarnation of s.
func (s Scope) NewSuccessor(now time.Time) Scope {
	next := s.WithNewID()
	next.CopyTime, next.MoveTime, next.LossCount = time.UnixMicro(max(now.UnixMicro(), s.GetNumber()+1)).UTC(), time.Time{}, s.LossCount+1
	return next
}

// GetScope returns the document ScopeKey of current.
func GetScope(current *topology.Topology) (scope Scope) {
	_ = json.Unmarshal(current.Documents[ScopeKey], &scope) // It fails only for an absent document.
	return scope
}

// GetNumber returns the later of the two times in Unix microseconds, or 0.
func (s Scope) GetNumber() int64 { return max(s.CopyTime.UnixMicro(), s.MoveTime.UnixMicro(), 0) }

// Client holds the connections and caches of one process. The zero value is ready, and safe for concurrent use.
type Client struct {
	// OpenDriver, if set, replaces driver.OpenWithAccount.
	OpenDriver driver.OpenFunc

	// drivers holds a driver.Driver for each location.
	drivers sync.Map
	// markers holds, for each objectKey of a cluster's marker, the name of an object that proves the mount.
	markers sync.Map
	// indexes holds the last index that was seen of each register, by objectKey.
	indexes sync.Map
	// uncertainIndexes holds, with the same keys, the last index for which an abandoned Replace may still arrive.
	uncertainIndexes sync.Map
	// replacementCounts holds, with the same keys, the *atomic.Uint64 of countReplacement.
	replacementCounts sync.Map
	// listedValues holds each Value that can no longer change, by objectKey.
	listedValues sync.Map
	// quietClaim is the incarnation of the last observation that found no holder. observedClaim is that of the last
	// one that did not rely on the stops of a topology's voters, which later nodes may have replaced.
	quietClaim, observedClaim atomic.Pointer[Claim]
	// ownedScope is the argument of the last SetOwnedScope.
	ownedScope       atomic.Pointer[Scope]
	ownershipChanges syncutil.Notifier
	// ownedLocations has the arguments of AddOwnedLocation as keys.
	ownedLocations sync.Map

	mayHaveLegacyOriginal atomic.Bool
}

type objectKey struct{ location, name string }

// SetOwnedScope records that the cluster of this process has held the incarnation of scope since the process
// started, or has observed that it may take it.
func (c *Client) SetOwnedScope(scope Scope) {
	c.ownedScope.Store(&scope)
	c.ownershipChanges.Notify()
}

// GetOwnershipChanges returns a channel that the next SetOwnedScope closes.
func (c *Client) GetOwnershipChanges() <-chan struct{} { return c.ownershipChanges.Changes() }

// HasHeldIncarnation reports whether SetOwnedScope was last called with the scope of current.
func (c *Client) HasHeldIncarnation(current *topology.Topology) bool {
	owned := c.ownedScope.Load()
	return owned != nil && owned.GetNumber() == GetScope(current).GetNumber()
}

// IsOwner reports whether this process may write to the registers of current without an observation of its own. It
// may while the coordinator can be of a release that claims no incarnations, unless it may be a clone.
func (c *Client) IsOwner(current *topology.Topology) bool {
	mayLackClaims := !current.ClusterVersion.Supports(base.FeatureIncarnations) && slices.ContainsFunc(current.Nodes, IsLegacyNode)
	return mayLackClaims && !c.MayHaveLegacyOriginal() || c.HasHeldIncarnation(current)
}

// Store gives access to the registers of one cluster in one repository.
type Store struct {
	client              *Client
	topology            *topology.Topology
	location, clusterID string
	scope               Scope
	timeout             time.Duration
	// chainRegister is the Timeline.Register of a store without a topology.
	chainRegister string
	// writesListedValues is set while a node of release 0.2.1 may run.
	writesListedValues bool
}

// GetStore returns the store that current selects. It does no I/O.
func (c *Client) GetStore(current *topology.Topology) Store {
	return Store{
		client: c, topology: current, location: current.RepositoryURL, clusterID: current.ClusterID, scope: GetScope(current), timeout: Timeout,
		writesListedValues: !current.ClusterVersion.Supports(base.FeatureWitnessRegisters),
	}
}

// GetID returns a text that changes when the store no longer has the records that were written to it.
func (s Store) GetID() string { return s.location + " " + s.getPrefix() + s.getRecordName("") }

// WithLocation returns the store of the same cluster in the repository at location.
func (s Store) WithLocation(location string) Store {
	s.location = location
	return s
}

// WithTimeout returns a store whose calls may take timeout.
func (s Store) WithTimeout(timeout time.Duration) Store {
	s.timeout = timeout
	return s
}

func (s Store) getPrefix() string { return Prefix + s.clusterID + "/" }

// session is a Store for the duration of one call.
type session struct {
	Store
	ctx    context.Context
	driver driver.Driver
}

func (s Store) runSession(ctx context.Context, access func(session) error) error {
	if s.location == "" {
		return ErrNoRepository
	}
	ctx, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	cached, isOpen := s.client.drivers.Load(s.location)
	if !isOpen {
		openDriver := s.client.OpenDriver
		if openDriver == nil {
			openDriver = driver.OpenWithAccount
		}
		opened, err := openDriver(ctx, s.location, nil)
		if err != nil {
			return err
		}
		cached, _ = s.client.drivers.LoadOrStore(s.location, opened) // An unused driver holds no connection.
	}
	return access(session{s, ctx, cached.(driver.Driver)})
}

// MarkCluster lets a cluster use the store before its first statement. The caller must know that the repository is mounted.
func (s Store) MarkCluster(ctx context.Context) error {
	return s.runSession(ctx, func(s session) error { return s.createIfAbsent(s.ctx, s.getPrefix()+markerName, nil) })
}

func (s session) createIfAbsent(ctx context.Context, name string, data []byte) error {
	if err := driver.WriteObject(ctx, s.driver, name, data); !errors.Is(err, driver.ErrExists) {
		return err
	}
	return nil
}

// findMarker returns the name of an object that the cluster has written, or ErrNotMounted.
func (s session) findMarker() (name string, err error) {
	key := objectKey{s.location, s.getPrefix() + markerName}
	cached, _ := s.client.markers.LoadOrStore(key, key.name)
	for _, candidate := range []string{cached.(string), clusterPrefix + s.clusterID} {
		if _, err := s.readObject(candidate); !errors.Is(err, driver.ErrNotFound) {
			return candidate, err
		}
	}
	// A cluster that has moved here may only have a series, whose id extends its own.
	err = s.driver.List(s.ctx, clusterPrefix+s.clusterID, func(listed string, _ int64) error {
		if !isTemporary(listed) {
			name = listed
			s.client.markers.Store(key, name)
		}
		return nil
	})
	if err == nil && name == "" {
		err = fmt.Errorf("no object of cluster %s: %w", s.clusterID, ErrNotMounted)
	}
	return name, err
}

// requireMarker returns a context in which nothing is written to a directory that is not mounted.
func (s session) requireMarker() (context.Context, error) {
	name, err := s.findMarker()
	return driver.WithRequiredObject(s.ctx, name), err
}
