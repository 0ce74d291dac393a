package nodesim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
	"unique"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
	"github.com/lirawell/stillpoint/internal/repository/contents"
	stored "github.com/lirawell/stillpoint/internal/shard/record"
	"github.com/lirawell/stillpoint/internal/tooling/history"
	"github.com/lirawell/stillpoint/internal/tooling/nodesim/device"
)

// cut is a snapshot or a recovery point, as it was first read.
type cut struct {
	repository.Manifest
	state        state
	committedIDs map[string]bool
	isChecked    bool
}

func compareCutTimes(first, second *cut) int { return first.CutTime.Compare(second.CutTime) }

// auditor reads cuts from the repository alone (P9), and checks them against the clients' records.
type auditor struct {
	source *repository.Repository
	// other is the auditor of the last site with which this one was paired, or nil.
	other          *auditor
	isOfSecondSite bool

	mutex   sync.Mutex
	records []*record
	cuts    map[string]*cut
	// failedIDs has the attempts that were reported as FAILED.
	failedIDs []string
	// heldID is a snapshot with an acknowledged hold.
	heldID       string
	inactivities []inactivity
}

func newAuditor(store *device.Store, repositoryPath string) *auditor {
	client, _ := store.NewClient("").OpenDriver(context.Background(), repositoryPath, nil) // It cannot fail.
	return &auditor{source: repository.New(client, repository.Options{}), cuts: map[string]*cut{}}
}

func (a *auditor) update(change func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	change()
}

// readCut reads a cut, and checks that its contents have not changed since an earlier call.
func (a *auditor) readCut(ctx context.Context, manifest repository.Manifest) (*cut, error) {
	id := manifest.ID
	opened, err := contents.OpenManifest(ctx, a.source, manifest)
	if err != nil {
		return nil, fmt.Errorf("P9: open cut %s: %w", id, err)
	}
	read := &cut{Manifest: opened.Manifest, state: state{}, committedIDs: map[string]bool{}}
	if err := opened.ScanRecords(ctx, 0, base.SlotCount, read.addRecord); err != nil {
		return nil, fmt.Errorf("P9: read cut %s: %w", id, err)
	}
	// Verify recomputes the transaction checksum that the servers have reported.
	if _, err := opened.Verify(ctx, nil); err != nil {
		return nil, fmt.Errorf("P9: verify cut %s: %w", id, err)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if first := a.cuts[id]; first != nil {
		return first, convertToError(compareStates(read.state, first.state))
	}
	a.cuts[id] = read
	return read, nil
}

func (a *auditor) readSnapshot(ctx context.Context, id string) (*cut, error) {
	manifest, err := a.source.ReadManifest(ctx, id)
	if err != nil {
		return nil, fmt.Errorf("P9: %w", err)
	}
	return a.readCut(ctx, manifest)
}

// readUnlessDeleted is readSnapshot for one that a command or the retention may have deleted, which deletion then says.
func (a *auditor) readUnlessDeleted(ctx context.Context, id string) (read *cut, deletion, err error) {
	read, err = a.readSnapshot(ctx, id)
	if isDeleted, _ := a.source.IsDeleted(ctx, id); isDeleted {
		return read, err, nil
	}
	return read, nil, err
}

func (c *cut) addRecord(recordKey, encoded []byte) error {
	_, kind, name, err := stored.ParseKey(recordKey)
	if err != nil {
		return err
	}
	if kind == stored.KindValue {
		value, err := stored.DecodeValue(encoded)
		c.state[intern(name)] = intern(value.Data)
		return err
	}
	if !c.IsPartial() {
		return nil
	}
	transaction, err := stored.DecodeTransaction(encoded)
	c.committedIDs[string(name)] = transaction.Outcome == stored.OutcomeCommitted
	return err
}

// intern lets consecutive cuts share their strings.
func intern(data []byte) string { return unique.Make(string(data)).Value() }

func (a *auditor) listManifests(ctx context.Context) ([]repository.Manifest, error) {
	listing, err := a.source.ListSnapshots(ctx)
	if len(listing.Unreadable)+len(listing.FailedIDs) > 0 {
		return nil, fmt.Errorf("P9: the snapshots %v are unreadable, and %v are damaged", listing.Unreadable, listing.FailedIDs)
	}
	series, listErr := a.source.ListClusters(ctx, "")
	for _, clusterID := range series {
		err = errors.Join(err, a.source.VisitPoints(ctx, clusterID, time.Time{}, time.Time{}, func(manifest repository.Manifest) error {
			listing.Manifests = append(listing.Manifests, manifest)
			return nil
		}))
	}
	return listing.Manifests, errors.Join(err, listErr)
}

// readNewCuts returns all listed cuts. Its reads take no simulated time, so they see one state of the repository.
func (a *auditor) readNewCuts(ctx context.Context) (listed []*cut, err error) {
	manifests, err := a.listManifests(ctx)
	for _, manifest := range manifests {
		var read *cut
		a.update(func() {
			if read = a.cuts[manifest.ID]; slices.Contains(a.failedIDs, manifest.ID) {
				err = fmt.Errorf("P3: the FAILED attempt %s is listed", manifest.ID)
			}
		})
		if read == nil && err == nil {
			read, err = a.readCut(ctx, manifest)
		}
		listed = append(listed, read)
	}
	return listed, err
}

// checkCuts checks the new cuts, and reads the held one and a sample of the others again. No client may be running.
func (a *auditor) checkCuts(ctx context.Context, random *rand.Rand) error {
	const sampleCount = 4
	listed, err := a.readNewCuts(ctx)
	for index := 0; err == nil && index < min(sampleCount, len(listed)); index++ {
		_, err = a.readCut(ctx, drawElement(random, listed...).Manifest)
	}
	if err == nil && !a.isOfSecondSite {
		_, err = a.readSnapshot(ctx, a.heldID)
	}
	if err == nil {
		err = a.checkFeed(ctx, listed)
	}
	if err != nil {
		return err
	}
	for _, c := range slices.SortedFunc(maps.Values(a.cuts), compareCutTimes) {
		if c.isChecked {
			continue
		}
		c.isChecked = true
		if c.SourceCut.ID != "" {
			err = a.compareWithSourceCut(ctx, c)
		} else {
			err = a.checkCut(c)
		}
		if err != nil {
			return fmt.Errorf("cut %s of %s: %w", c.ID, c.CutTime.Format(time.StampMilli), err)
		}
	}
	return nil
}

// checkFailedAttempts checks that no object of a FAILED attempt is left in series. A cluster deletes nothing in one that it has left.
func (a *auditor) checkFailedAttempts(ctx context.Context, series string, failedIDs []string) error {
	return a.source.ListObjects(ctx, series+"-", func(object repository.Object) error {
		if slices.Contains(failedIDs, object.SnapshotID) {
			return fmt.Errorf("P3: %s of the FAILED attempt %s is still stored", object.Name, object.SnapshotID)
		}
		return nil
	})
}

func (a *auditor) checkCut(c *cut) error {
	contentsTime, isEmpty := a.findContentsTime(c)
	for _, r := range slices.Backward(a.records) {
		if isEmpty || r.origin.After(c.CutEndTime) || r.generation > c.Generation && !a.isOfSecondSite {
			continue
		}
		observed := observation{state: c.state, mayBePartial: c.IsPartial()}
		observed.Start, observed.End = contentsTime.Sub(r.origin), c.CutEndTime.Sub(r.origin)
		observed.followsRewind = a.followsRewind(r, c, observed.Interval)
		if c.IsPartial() && (!r.hasLoss() || !observed.followsRewind) {
			return errors.New("the cut is PARTIAL, but no majority was lost")
		}
		if c.IsPartial() && r.isConfirmedAt(observed.Start) {
			return errors.New("the cut is PARTIAL, but the repair was confirmed")
		}
		// The operator confirms a repair without making one.
		observed.mayBePartial = observed.mayBePartial || r.isPartial() && r.mayBeConfirmedAt(observed.End)
		if c.IsPartial() && r.hasChecksum {
			return errors.Join(r.checkState(observed), r.checkPartialCut(observed, c.committedIDs))
		}
		return r.checkState(observed)
	}
	return convertToError(compareStates(c.state, nil))
}

// followsRewind reports whether c, whose contents are from within interval, may show the effect of the rewind of r.
func (a *auditor) followsRewind(r *record, c *cut, interval history.Interval) bool {
	switch {
	case r.rewind == nil:
		return false
	case a.isOfSecondSite: // It serves only after the rewind.
		return true
	case r.hasLoss():
		return interval.End >= r.rewind.start
	case r.rewind.isPromotion:
		return interval.Start >= r.rewind.start
	}
	return c.Generation >= r.rewind.generation
}
