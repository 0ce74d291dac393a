package repository

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// scrubReadBytes is the size of one read of CheckPack.
const scrubReadBytes = 1 << 20

// Deletion is the record that replaces a deleted manifest in the series of its cluster.
type Deletion struct {
	ID     string    `json:"id"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
	// ManifestHash and Predecessor are copied from the manifest. They are zero if the manifest was
	// damaged and the caller of DeleteSnapshot did not know them.
	ManifestHash Hash `json:"manifest_hash,omitzero"`
	Predecessor  Link `json:"predecessor,omitzero"`
}

func (d Deletion) getSnapshotID() string { return d.ID }

// failureRecord states that a published snapshot has lost data.
type failureRecord struct {
	ID     string    `json:"id"`
	Time   time.Time `json:"time"`
	Reason string    `json:"reason"`
}

func (f failureRecord) getSnapshotID() string { return f.ID }

// MarkFailed removes a published snapshot from the list without deleting anything. It is idempotent.
func (r *Repository) MarkFailed(ctx context.Context, id, reason string) error {
	err := r.writeEnvelope(ctx, failureKind, failureRecord{ID: id, Time: time.Now().UTC(), Reason: truncateReason(reason)})
	if err != nil && !errors.Is(err, driver.ErrExists) {
		return fmt.Errorf("mark snapshot %s FAILED: %w", id, err)
	}
	return nil
}

// DeleteSnapshot stores a deletion record and then removes the manifest. It is idempotent. The caller
// sets ID and Reason, and should set ManifestHash and Predecessor in case the manifest is damaged.
// Packs and the shard table remain until DeleteObject.
func (r *Repository) DeleteSnapshot(ctx context.Context, deletion Deletion) error {
	if err := r.deleteSnapshot(ctx, deletion); err != nil {
		return fmt.Errorf("delete snapshot %s: %w", deletion.ID, err)
	}
	return nil
}

func (r *Repository) deleteSnapshot(ctx context.Context, deletion Deletion) error {
	manifest, err := r.loadManifest(ctx, deletion.ID)
	if err = r.confirmNotFound(ctx, err); err != nil && !IsDamage(err) {
		return err
	}
	// What the caller knows has priority, so that a replaced manifest is never signed.
	if err == nil && deletion.ManifestHash == (Hash{}) {
		deletion.ManifestHash, deletion.Predecessor = manifest.storedHash, manifest.Predecessor
	}
	deletion.Time, deletion.Reason = time.Now().UTC(), truncateReason(deletion.Reason)
	if err := r.writeEnvelope(ctx, deletionKind, deletion); err != nil && !errors.Is(err, driver.ErrExists) {
		return err
	}
	// The failure record goes last, or an interruption would list a FAILED snapshot again.
	if err := r.driver.Delete(ctx, formatEnvelopeName(manifestKind, deletion.ID)); err != nil {
		return err
	}
	return r.driver.Delete(ctx, formatEnvelopeName(failureKind, deletion.ID))
}

// Object is a pack, a shard table, or the temporary file of an unfinished one.
type Object struct {
	SnapshotID string
	Name       string
	Size       int64
}

// ListObjects visits the objects of one cluster if prefix is its id and "-", or of one attempt if
// prefix is its id and "/". An error from visit ends the listing and is returned.
func (r *Repository) ListObjects(ctx context.Context, prefix string, visit func(Object) error) error {
	err := r.driver.List(ctx, dataPrefix+prefix, func(path string, size int64) error {
		snapshotID, name, _ := strings.Cut(path[len(dataPrefix):], "/")
		if _, err := formatDataName(snapshotID, name); err == nil {
			return visit(Object{SnapshotID: snapshotID, Name: name, Size: size})
		}
		return nil
	})
	if errors.Is(err, driver.ErrNoDirectory) {
		return nil
	}
	return err
}

// DeleteObject removes an object that ListObjects reports. It is idempotent.
func (r *Repository) DeleteObject(ctx context.Context, snapshotID, name string) error {
	path, err := formatDataName(snapshotID, name)
	if err != nil {
		return err
	}
	return r.driver.Delete(ctx, path)
}

// DeleteUnfinishedWrites removes what the attempts of a cluster before firstProtectedNumber began to
// write and ListObjects does not report: multipart uploads, and the temporary files of manifests and
// deletion records. The caller is not writing a deletion record.
func (r *Repository) DeleteUnfinishedWrites(ctx context.Context, clusterID string, firstProtectedNumber uint64) error {
	// hasEnded takes a name in directory whose id is followed by separator.
	hasEnded := func(name, directory, separator string) bool {
		id, _, _ := strings.Cut(name[len(directory):], separator)
		_, number, err := ParseID(id)
		return err == nil && number < firstProtectedNumber
	}
	errs := []error{r.driver.AbortUploads(ctx, dataPrefix+clusterID+"-", func(name string) bool { return hasEnded(name, dataPrefix, "/") })}
	for directory, suffix := range map[string]string{snapshotPrefix: manifestSuffix, deletionPrefix: deletionSuffix} {
		errs = append(errs, r.driver.List(ctx, directory+clusterID+"-", func(name string, _ int64) error {
			if strings.HasSuffix(name, ".tmp") && hasEnded(name, directory, suffix+".") {
				return r.driver.Delete(ctx, name)
			}
			return nil
		}))
	}
	return errors.Join(errs...)
}

// FindMissingPacks returns those of packs that are absent or have the wrong size. It makes one
// listing per attempt that wrote them. An unmounted directory makes all packs appear missing, so the
// result is a reason not to build on them, but not proof of loss.
func (r *Repository) FindMissingPacks(ctx context.Context, packs []Pack) ([]Pack, error) {
	packsByAttempt := make(map[string][]Pack)
	for _, pack := range packs {
		packsByAttempt[pack.SnapshotID] = append(packsByAttempt[pack.SnapshotID], pack)
	}
	ids := slices.Sorted(maps.Keys(packsByAttempt))
	missing := make([][]Pack, len(ids))
	err := runParallel(ctx, len(ids), func(ctx context.Context, index int) error {
		sizes := make(map[string]int64)
		err := r.ListObjects(ctx, ids[index]+"/", func(object Object) error {
			pace.YieldProcessor(len(sizes))
			sizes[object.Name] = object.Size
			return nil
		})
		missing[index] = slices.DeleteFunc(packsByAttempt[ids[index]], func(pack Pack) bool {
			size, isPresent := sizes[pack.Name]
			return isPresent && size == pack.Size
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(missing...), nil
}

// CheckPack reads all of pack and checks its size and checksum. It needs no decryption key. wait, if
// not nil, is called before each read with its size. IsDamage tells loss from an outage.
func (r *Repository) CheckPack(ctx context.Context, pack Pack, wait func(ctx context.Context, byteCount int) error) error {
	path, err := formatDataName(pack.SnapshotID, pack.Name)
	if err != nil {
		return err
	}
	// The last read asks for more than remains, which detects appended data.
	buffer := make([]byte, min(pack.Size+1, scrubReadBytes))
	var checksum uint32
	var size int64
	for count := len(buffer); count == len(buffer) && size <= pack.Size; size += int64(count) {
		if wait != nil {
			if err := wait(ctx, len(buffer)); err != nil {
				return err
			}
		}
		if count, err = r.driver.ReadAt(ctx, path, buffer, size); err != nil {
			return r.confirmNotFound(ctx, err)
		}
		checksum = crc32.Update(checksum, castagnoliTable, buffer[:count])
	}
	if size != pack.Size {
		return fmt.Errorf("%s does not have the expected size of %d bytes: %w", path, pack.Size, base.ErrCorrupt)
	}
	if checksum != pack.Checksum {
		return fmt.Errorf("checksum mismatch in %s: %w", path, base.ErrCorrupt)
	}
	return nil
}
