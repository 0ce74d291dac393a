package repository

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base/syncutil"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// errUnreadable means that one object cannot be read although others can, as with a bad sector.
var errUnreadable = errors.New("the object is unreadable")

// rereadDelay separates the two failed reads that make an object unreadable. The second has rereadTryCount tries.
const (
	rereadDelay    = 200 * time.Millisecond
	rereadTryCount = 4
)

// readObject is ReadAt of the driver. It returns errUnreadable if an I/O error, a refusal or a server error repeats
// while the object of its cluster can be read. The failure of a whole store says nothing about the data.
func (r *Repository) readObject(ctx context.Context, name string, buffer []byte, offset int64) (int, error) {
	for isRepeated := false; ; isRepeated = true {
		count, err := r.driver.ReadAt(ctx, name, buffer, offset)
		if err == nil || !driver.IsObjectError(err) || r.CheckCluster(ctx, findObjectCluster(name)) != nil {
			return count, err
		}
		if isRepeated {
			return 0, fmt.Errorf("%s: %w: %w", name, errUnreadable, err)
		}
		if err := syncutil.Sleep(ctx, rereadDelay); err != nil {
			return 0, err
		}
		ctx = driver.WithTryLimit(ctx, rereadTryCount)
	}
}

// findObjectCluster returns the cluster id with which the second part of an object's name starts.
func findObjectCluster(name string) string {
	_, rest, _ := strings.Cut(name, "/")
	part, _, _ := strings.Cut(rest, "/")
	return getClusterID(part)
}

var objectPathPattern = regexp.MustCompile(`(?:data|sequence)/[0-9a-z-]+/[0-9A-Za-z_-]+|snapshots/[0-9a-z-]+\.manifest`)

// ListNamedObjects returns the paths of the packs, tables, manifests and statement directories of a cluster that
// message names. An error from another node is only text, so the result says what to check, and proves nothing.
func ListNamedObjects(message, clusterID string) (paths []string) {
	// Matches can overlap, because the repository's own path can have the same form.
	for match := objectPathPattern.FindStringIndex(message); match != nil; match = objectPathPattern.FindStringIndex(message) {
		if path := message[match[0]:match[1]]; findObjectCluster(path) == clusterID && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
		message = message[match[0]+1:]
	}
	return paths
}

// CheckSequence returns ErrSequenceMissing unless the repository has the statements of a cluster up to headNumber.
// Without them it is unmounted or an outdated copy, and an absent object is not lost.
func (r *Repository) CheckSequence(ctx context.Context, clusterID string, headNumber uint64) error {
	if err := r.CheckCluster(ctx, clusterID); err != nil {
		return err
	}
	return r.checkHeadNumber(ctx, clusterID, headNumber, maxSequenceNumber)
}

// CheckAddedObjects returns an error for which IsDamage is true if statement is not in the repository
// yet, and decides a cut whose tables or new packs are not there either.
func (r *Repository) CheckAddedObjects(ctx context.Context, statement Statement) error {
	manifest := statement.Manifest
	if manifest == nil || manifest.SequenceNumber != statement.Number {
		return nil
	}
	if number, err := r.findHeadNumber(ctx, statement.ClusterID); err != nil || number != statement.Number-1 {
		return err
	}
	return r.checkAddedPacksExist(ctx, *manifest)
}

// CheckPointsAfter returns an error if a recovery point of head in a statement after number lacks that
// statement, a table or a pack that it added.
func (r *Repository) CheckPointsAfter(ctx context.Context, head Statement, number uint64) error {
	var numbers []uint64
	for _, run := range head.Runs {
		for next := max(run.First.Number, number+1); next <= run.Last.Number; next++ {
			numbers = append(numbers, next)
		}
	}
	return runParallel(ctx, len(numbers), func(ctx context.Context, index int) error {
		statement, err := r.readPointStatement(ctx, head.ClusterID, numbers[index])
		if err != nil || statement.Manifest.SequenceNumber != statement.Number {
			return err
		}
		return r.checkAddedPacksExist(ctx, *statement.Manifest)
	})
}

func (r *Repository) checkAddedPacksExist(ctx context.Context, manifest Manifest) error {
	pieces, err := r.ListAddedPieces(ctx, manifest)
	if err != nil {
		return err
	}
	for _, table := range manifest.Tables {
		pieces = append(pieces, table.getPiece())
	}
	return r.checkPacksExist(ctx, ListPacks([]Shard{{Pieces: pieces}}))
}

// CheckObjectsExist returns an error unless all tables and packs of manifest exist. It reads no pack.
func (r *Repository) CheckObjectsExist(ctx context.Context, manifest Manifest) error {
	objects, err := r.ListReferences(ctx, manifest)
	if err != nil {
		return err
	}
	var packs []Pack
	for _, object := range objects {
		packs = append(packs, Pack{SnapshotID: object.SnapshotID, Name: object.Name, Size: object.Size})
	}
	return r.checkPacksExist(ctx, packs)
}

func (r *Repository) checkPacksExist(ctx context.Context, packs []Pack) error {
	missing, err := r.FindMissingPacks(ctx, packs)
	if len(missing) > 0 {
		return &MissingPacksError{missing}
	}
	return err
}

func (r *Repository) reportDamage(err error) {
	if r.options.OnDamage != nil && IsDamage(err) {
		r.options.OnDamage(err)
	}
}
