package snapshot

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/cluster/system"
	"github.com/lirawell/stillpoint/internal/network/admin"
	"github.com/lirawell/stillpoint/internal/network/topology"
	"github.com/lirawell/stillpoint/internal/network/transport"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/witness"
)

const (
	probeTimeout         = 20 * time.Second
	probeRetryInterval   = 100 * time.Millisecond
	probeParallelism     = 64
	copyCheckParallelism = 8
	copyCheckBatchLength = 1 << 16
	maxMoveTryCount      = 10
)

var errSequenceAdvanced = errors.New("the cluster has published further statements during each check of the new location")

var probeMethod = transport.Method[probeRequest, admin.Empty]{Name: "snapshot.probe"}

// probeRequest names an object that the coordinator has stored.
type probeRequest struct{ Repository, Name string }

// openRepository returns the node's client of the cluster's repository. It checks no signatures,
// because the catalog has the hash of everything that is read through it.
func (s *Service) openRepository(ctx context.Context, location string) (*repository.Repository, error) {
	if location == "" {
		return nil, admin.Errorf(admin.ErrConflict, "%v", witness.ErrNoRepository)
	}
	s.repositoryMutex.Lock()
	defer s.repositoryMutex.Unlock()
	if s.repositories[location] == nil {
		options := s.config.Keys
		options.PublicKeys, options.GetClusterKeys, options.UploadMemory = nil, nil, s.config.Memory
		options.OnDamage = s.newDamageReporter()
		opened, err := repository.Open(context.WithoutCancel(ctx), location, options)
		if err != nil {
			return nil, err
		}
		s.repositories[location] = opened
	}
	return s.repositories[location], nil
}

// runWithProbe stores a test object at location for the duration of run.
func (s *Service) runWithProbe(ctx context.Context, location string, run func(store *repository.Repository, name string) error) error {
	store, err := s.openRepository(ctx, location)
	if err != nil {
		return err
	}
	name, err := repository.NewProber(store).WriteProbe(ctx)
	if err != nil {
		return err
	}
	defer func() { _ = repository.NewProber(store).DeleteProbe(ctx, name) }() // A repository need not permit deletion.
	return run(store, name)
}

func (s *Service) answerProbe(ctx context.Context, request probeRequest) (admin.Empty, error) {
	store, err := s.openRepository(ctx, request.Repository)
	if err != nil {
		return admin.Empty{}, err
	}
	if err := repository.NewProber(store).ReadProbe(ctx, request.Name); err != nil {
		return admin.Empty{}, err
	}
	return admin.Empty{}, s.runWithProbe(ctx, request.Repository, func(*repository.Repository, string) error { return nil })
}

// checkRepository tests that every node that is up can write to location, and sees what the coordinator writes.
func (c *coordinator) checkRepository(ctx context.Context, location string) error {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	err := c.runWithProbe(ctx, location, func(_ *repository.Repository, name string) error {
		var calls errgroup.Group
		calls.SetLimit(probeParallelism)
		for _, node := range c.system.GetTopology().Nodes {
			if node.IsDown || node.ID == c.member.id {
				continue
			}
			calls.Go(func() error { return c.probeNode(ctx, node.ID, probeRequest{location, name}) })
		}
		return calls.Wait()
	})
	if err != nil {
		return admin.Errorf(admin.ErrInvalid, "the repository %s does not work: %v", location, err)
	}
	return nil
}

// probeNode repeats request until node answers it or is no longer up. A node is listed as up before it has
// registered its handlers, and for a moment after it has failed.
func (c *coordinator) probeNode(ctx context.Context, node base.NodeID, request probeRequest) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.cancelWhenDown(ctx, cancel, node)
	var relayErr error
	for {
		isRelayed := c.system.Node.ChooseRelay(node) != 0
		_, err := system.CallWithLinkCheck(ctx, c.system.Node, node, probeMethod, request)
		_, isRemote := errors.AsType[*transport.RemoteError](err)
		if isRemote && isRelayed { // The relay may have failed to reach node.
			isRemote, relayErr = false, err
		}
		if listed := c.system.GetTopology().GetNode(node); err == nil || !isRemote && (listed == nil || listed.IsDown) {
			return nil
		}
		if isRemote || syncutil.Sleep(ctx, probeRetryInterval) != nil {
			return fmt.Errorf("node %d: %w", node, cmp.Or(relayErr, err))
		}
	}
}

// changeRepository continues the cluster's sequence at location if that has all of it, and otherwise starts another.
// It returns the topology from just before the change.
func (c *coordinator) changeRepository(ctx context.Context, location string) (former *topology.Topology, err error) {
	location, err = repository.NormalizeRequestLocation(location)
	if err != nil {
		return nil, admin.Errorf(admin.ErrInvalid, "%v", err)
	}
	if err := c.checkRepository(ctx, location); err != nil {
		return nil, err
	}
	if err := c.checkNotAbandoned(ctx, location); err != nil {
		return nil, err
	}
	// location may lack a statement that is decided or published during the check.
	var previous *catalog.Catalog
	for range maxMoveTryCount {
		checked := c.getCatalog()
		former = c.system.GetTopology()
		hasSequence, err := c.canContinueSequence(ctx, location, &checked, previous)
		if err := cmp.Or(err, fault.Inject("snapshot.move.checked")); err != nil {
			return nil, err
		}
		_, err = c.update(ctx, func(now catalog.Clock) ([]catalog.Action, error) {
			header := c.manager.GetHeader()
			if hasSequence && (header.Series != checked.Series || header.Head.Number != checked.Head.Number || (header.Decision == nil) != (checked.Decision == nil)) {
				return nil, errSequenceAdvanced
			}
			return c.manager.SetRepository(now, location, hasSequence), nil
		})
		if !errors.Is(err, errSequenceAdvanced) {
			return former, err
		}
		previous = &checked
	}
	return nil, admin.Errorf(admin.ErrUnavailable, "%v", errSequenceAdvanced)
}

// recordSuccessor leads earlier disks from the repository of former to location, before the move is acknowledged.
// It can take as long as a request to a hung repository.
func (c *coordinator) recordSuccessor(ctx context.Context, former *topology.Topology, location string) {
	_ = fault.Inject("snapshot.move.successor")
	if client := &c.system.Node.Witness; location != former.RepositoryURL && client.IsOwner(former) {
		_, _ = client.GetStore(former).PublishChain(ctx, witness.GetChain(c.system.GetTopology())) // That repository may be lost. lease.Grantor repeats the write.
	}
}

// checkNotAbandoned refuses a location whose fence would stop all nodes of the cluster.
func (c *coordinator) checkNotAbandoned(ctx context.Context, location string) error {
	current := c.system.GetTopology()
	switch isAbandoned, err := c.system.Node.Witness.GetStore(current).WithLocation(location).WithTimeout(probeTimeout).IsSuperseded(ctx, current); {
	case isAbandoned:
		return admin.Errorf(admin.ErrConflict, "earlier copies of this cluster's disks were accepted with the repository %s, and have fenced this cluster there; choose another location, or give a new fork another --label", location)
	case err != nil:
		return admin.Errorf(admin.ErrUnavailable, "read the fence in the repository %s: %v", location, err)
	}
	return nil
}

// canContinueSequence reports whether location has the published statements and the objects of the decided one.
// It refuses a copy that has the statements and lacks objects of their cuts, because that may still be in progress.
// previous, unless nil, is the catalog whose cuts an earlier call has checked.
func (c *coordinator) canContinueSequence(ctx context.Context, location string, stored *catalog.Catalog, previous *catalog.Catalog) (bool, error) {
	store, decided, err := c.openStatement(ctx, catalog.Target{Repository: location}, cmp.Or(stored.Decision, &catalog.Decision{}).Statement)
	if err != nil {
		return false, err
	}
	head, err := store.ReadHead(ctx, stored.Series)
	if err == nil {
		err = repository.NewCutChecker(store).CheckAddedObjects(ctx, decided)
	}
	switch {
	case err != nil && !repository.IsDamage(err):
		return false, err
	case err != nil || head.Number < stored.Head.Number || stored.Upgrade != nil || head.Number == 0 && stored.Decision != nil:
		return false, nil
	case location == stored.Repository:
	case previous == nil:
		err = cmp.Or(c.checkCopy(ctx, store, head, stored.Snapshots), c.checkCopiedRecords(ctx, store, &stored.Header))
	default:
		added := slices.DeleteFunc(slices.Clone(stored.Snapshots), func(snapshot catalog.Snapshot) bool {
			checked, isListed := previous.FindSnapshot(snapshot.ID)
			return isListed && !checked.IsDamaged
		})
		err = cmp.Or(c.checkCopiedSnapshots(ctx, store, added), repository.NewCutChecker(store).CheckPointsAfter(ctx, head, previous.Head.Number))
	}
	if err != nil {
		return false, admin.Errorf(admin.ErrConflict, "%s is an incomplete copy of the repository: %v", location, err)
	}
	if head.Number > 0 && store.CheckCluster(ctx, stored.Series) != nil {
		return true, store.MarkCluster(ctx, stored.Series)
	}
	return true, nil
}

// checkCopiedRecords fails if copied lacks manifests or records of the series that the current repository can still supply.
func (c *coordinator) checkCopiedRecords(ctx context.Context, copied *repository.Repository, header *catalog.Header) error {
	startTime := time.Now()
	problems, err := repository.NewAuditor(copied).ListSeriesProblems(ctx, header.Series)
	if err != nil || len(problems) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout+4*time.Since(startTime))
	defer cancel()
	if c.hasFewerProblems(ctx, header, len(problems)) {
		return problems[0]
	}
	return nil
}

// hasFewerProblems reports whether the current repository is readable, and its series has fewer problems than count.
func (c *coordinator) hasFewerProblems(ctx context.Context, header *catalog.Header, count int) bool {
	store, err := c.openRepository(ctx, header.Repository)
	if err != nil || store.CheckSequence(ctx, header.Series, header.Head.Number) != nil {
		return false
	}
	problems, err := repository.NewAuditor(store).ListSeriesProblems(ctx, header.Series)
	return err == nil && len(problems) < count
}

// checkCopy checks that the objects of every cut exist, other than those that are known to be damaged. store can
// be the current repository at another address, from which cuts are deleted meanwhile.
func (c *coordinator) checkCopy(ctx context.Context, store *repository.Repository, head repository.Statement, snapshots []catalog.Snapshot) error {
	if head.Manifest != nil {
		if err := repository.NewCutChecker(store).CheckObjectsExist(ctx, *head.Manifest); err != nil {
			return err
		}
	}
	if err := c.checkCopiedSnapshots(ctx, store, snapshots); err != nil {
		return err
	}
	return checkCopiedPoints(ctx, store, head)
}

// checkCopiedSnapshots fails if store lacks an object of one of snapshots that is neither damaged nor deleted.
func (c *coordinator) checkCopiedSnapshots(ctx context.Context, store *repository.Repository, snapshots []catalog.Snapshot) error {
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(copyCheckParallelism)
	for _, snapshot := range slices.Backward(snapshots) {
		if snapshot.IsDamaged {
			continue
		}
		checks.Go(func() error {
			manifest, err := store.ReadLinkedManifest(ctx, snapshot.Link)
			if err == nil {
				err = repository.NewCutChecker(store).CheckObjectsExist(ctx, manifest)
			}
			if repository.IsDamage(err) {
				if _, isListed := new(c.getCatalog()).FindSnapshot(snapshot.ID); !isListed {
					return nil
				}
			}
			return err
		})
	}
	return checks.Wait()
}

// checkCopiedPoints fails if store lacks an object of a recovery point that head lists as intact.
func checkCopiedPoints(ctx context.Context, store *repository.Repository, head repository.Statement) error {
	pending, isMissing := map[repository.Pack]bool{}, map[repository.Pack]bool{}
	checkPending := func() error {
		packs, err := repository.NewPackChecker(store).FindMissingPacks(ctx, slices.Collect(maps.Keys(pending)))
		for _, pack := range packs {
			isMissing[pack] = true
		}
		clear(pending)
		return err
	}
	statementErr, err := repository.NewCutChecker(store).VisitPointPieces(ctx, head, func(_ *repository.Manifest, pieces []repository.Piece) error {
		for _, piece := range pieces {
			pending[piece.Pack] = true
		}
		if len(pending) < copyCheckBatchLength {
			return nil
		}
		return checkPending()
	})
	if err := cmp.Or(err, checkPending()); err != nil || statementErr == nil && len(isMissing) == 0 {
		return err
	}
	gaps, err := repository.NewCutChecker(store).FindDamagedPoints(ctx, head, func(piece repository.Piece) bool { return isMissing[piece.Pack] })
	if err != nil {
		return err
	}
	// The objects of points that have expired meanwhile look lost.
	head, err = store.ReadHead(ctx, head.ClusterID)
	if count := len(head.SelectUnrecorded(gaps)); count > 0 {
		return fmt.Errorf("it lacks objects of the recovery points of %d periods", count)
	}
	return err
}
