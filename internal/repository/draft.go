package repository

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lirawell/stillpoint/internal/base/pace"
	"github.com/lirawell/stillpoint/internal/repository/driver"
)

// Summary is what the writer of a series keeps of one snapshot to build the next. It is read-only.
// Its chains stay encoded, because 12,000 decoded ones take 100 MB (journal/coordinator-load.md).
type Summary struct {
	Manifest Manifest
	// Descriptors[i] is the result of EncodeDescriptor for shard i+1.
	Descriptors [][]byte
	// Packs has each pack that a chain refers to.
	Packs []Pack

	// references and depths are those of the snapshot's tableStack.
	references []tableReference
	depths     []int
}

// Draft is a snapshot whose shard table is not stored yet.
type Draft struct {
	*Summary
	table []byte
}

// ReadSummary returns the summary of a stored snapshot.
func (r *Repository) ReadSummary(ctx context.Context, manifest Manifest) (*Summary, error) {
	stack, err := r.readTableStack(ctx, manifest)
	if err != nil {
		return nil, err
	}
	return &Summary{manifest, encodeDescriptors(stack.shards), ListPacks(stack.shards), stack.references, stack.depths}, nil
}

func encodeDescriptors(shards []Shard) [][]byte {
	descriptors := make([][]byte, len(shards))
	for index, shard := range shards {
		pace.YieldProcessor(index)
		descriptors[index] = EncodeDescriptor(shard)
	}
	return descriptors
}

// CanBuildOn reports whether predecessor is a COMPLETE snapshot whose shard tables are intact.
func (r *Repository) CanBuildOn(ctx context.Context, predecessor *Summary) bool {
	stored, err := r.ReadManifest(ctx, predecessor.Manifest.ID)
	if err != nil || stored.GetLink() != predecessor.Manifest.GetLink() {
		return false
	}
	return runParallel(ctx, len(predecessor.references), func(ctx context.Context, index int) error {
		_, err := r.readEncodedTable(ctx, predecessor.references[index])
		return err
	}) == nil
}

// NewDraft finishes manifest for the given descriptors, which must be ordered by shard and cover each
// one exactly once. If predecessor is that of manifest, the shard table lists only the pieces that
// its tables do not. The caller must then have checked CanBuildOn, and must keep the predecessor from
// being deleted until the attempt ends. With a nil predecessor, the table is a full one.
func NewDraft(manifest Manifest, descriptors [][]byte, predecessor *Summary) (Draft, error) {
	if predecessor == nil || predecessor.Manifest.GetLink() != manifest.Predecessor || len(predecessor.Descriptors) != manifest.ShardCount {
		predecessor = &Summary{}
	}
	draft := Draft{Summary: &Summary{Manifest: manifest, Descriptors: descriptors}}
	if err := draft.build(predecessor); err != nil {
		return Draft{}, fmt.Errorf("stage snapshot %s: %w", manifest.ID, err)
	}
	return draft, nil
}

func (d *Draft) build(predecessor *Summary) error {
	table, err := d.buildTable(predecessor)
	if err != nil {
		return err
	}
	d.table = encodeTable(table)
	// Decoding applies the checks of a reader before the table is stored.
	if _, err := decodeTable(d.table); err != nil {
		return err
	}
	manifest := &d.Manifest
	manifest.ShardTableSize, manifest.ShardTableHash, manifest.stored = int64(len(d.table)), sha256.Sum256(d.table), envelope{}
	manifest.CutTime, manifest.CutStartTime, manifest.CutEndTime = manifest.CutTime.UTC(), manifest.CutStartTime.UTC(), manifest.CutEndTime.UTC()
	d.references = append([]tableReference{manifest.getTableReference()}, table.bases...)
	if _, err := json.Marshal(manifest); err != nil {
		return err
	}
	return manifest.validate()
}

// buildTable decodes one chain at a time, and sets Packs and depths. Each table lists the whole
// chains of a different 16th of the shards, which bounds the number of base tables without making any
// table large.
func (d *Draft) buildTable(predecessor *Summary) (shardTable, error) {
	const period = maxBaseTableCount + 1
	shardCount := d.Manifest.ShardCount
	clusterID, attemptNumber, err := ParseID(d.Manifest.ID)
	if err != nil {
		return shardTable{}, err
	}
	if len(d.Descriptors) != shardCount {
		return shardTable{}, fmt.Errorf("%d shards were given, expected %d", len(d.Descriptors), shardCount)
	}
	table := shardTable{shards: make([]Shard, shardCount), inheritedCounts: make([]int, shardCount)}
	d.depths = make([]int, shardCount)
	var packs packIndex
	for index, descriptor := range d.Descriptors {
		pace.YieldProcessor(index)
		shard, err := DecodeDescriptor(descriptor)
		if err == nil {
			err = checkChain(&shard, index, clusterID)
		}
		if err != nil {
			return shardTable{}, err
		}
		packs.add(shard.Pieces)
		// Adjacent shards have the same phase, because they share a leader and therefore packs.
		if index < len(predecessor.depths) && predecessor.depths[index] < maxBaseTableCount && uint64(index*period/shardCount) != attemptNumber%period {
			previous, err := DecodeDescriptor(predecessor.Descriptors[index])
			if err != nil {
				return shardTable{}, err
			}
			if count := CountSharedPieces(shard.Pieces, previous.Pieces); count > 0 {
				table.inheritedCounts[index], d.depths[index] = count, predecessor.depths[index]+1
				shard.Pieces = append([]Piece(nil), shard.Pieces[count:]...) // A subslice would keep the chain in memory.
				table.bases = predecessor.references[:max(len(table.bases), d.depths[index])]
			}
		}
		table.shards[index] = shard
	}
	d.Packs = packs.list
	return table, nil
}

// Stage does every check that could stop Publish, and uploads the shard table. The packs of draft must
// be in this repository. The snapshot does not exist until Publish.
func (r *Repository) Stage(ctx context.Context, draft Draft) error {
	if err := r.stage(ctx, draft); err != nil {
		return fmt.Errorf("stage snapshot %s: %w", draft.Manifest.ID, err)
	}
	return nil
}

func (r *Repository) stage(ctx context.Context, draft Draft) error {
	missing, err := r.FindMissingPacks(ctx, draft.Packs)
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		return fmt.Errorf("the coordinator does not see %d packs, such as %s; every node must reach the same repository: %w",
			len(missing), missing[0].GetPath(), ErrNotFound)
	}
	if slices.ContainsFunc(draft.Packs, func(pack Pack) bool { return pack.KeyID == "" }) {
		if err := r.enforcePolicy(ctx, encryptedPrefix, false, 0, errPlaintextRefused); err != nil {
			return err
		}
	}
	if err := r.enforceSigning(ctx, getClusterID(draft.Manifest.ID)); err != nil {
		return err
	}
	err = driver.WriteObject(ctx, r.driver, draft.references[0].getPath(), draft.table)
	if errors.Is(err, driver.ErrExists) {
		_, err = r.readEncodedTable(ctx, draft.references[0])
	}
	return err
}

// StageManifest stages a snapshot with a full shard table, and returns the finished manifest. shards
// may be in any order.
func (r *Repository) StageManifest(ctx context.Context, manifest Manifest, shards []Shard) (Manifest, error) {
	shards = slices.SortedFunc(slices.Values(shards), func(a, b Shard) int { return cmp.Compare(a.ID, b.ID) })
	draft, err := NewDraft(manifest, encodeDescriptors(shards), nil)
	if err == nil {
		err = r.Stage(ctx, draft)
	}
	if err != nil {
		return Manifest{}, err
	}
	return draft.Manifest, nil
}

// Publish makes a staged snapshot COMPLETE. It is idempotent, so a successor of the coordinator can
// repeat it. It refuses a snapshot that has been deleted, or whose shard table is not in this
// repository.
func (r *Repository) Publish(ctx context.Context, manifest Manifest) error {
	if err := r.publish(ctx, manifest); err != nil {
		return fmt.Errorf("publish snapshot %s: %w", manifest.ID, err)
	}
	return nil
}

func (r *Repository) publish(ctx context.Context, manifest Manifest) error {
	if err := manifest.validate(); err != nil {
		return err
	}
	if err := r.checkNotDeleted(ctx, manifest.ID, false); err != nil {
		return err
	}
	if err := r.readExactly(ctx, manifest.getTableReference().getPath(), make([]byte, 1), manifest.ShardTableSize-1); err != nil {
		return err
	}
	return r.writeManifest(ctx, manifest)
}

// MarkFailed removes a published snapshot from the list without deleting anything. It is idempotent.
func (r *Repository) MarkFailed(ctx context.Context, id, reason string) error {
	if err := r.enforceSigning(ctx, getClusterID(id)); err != nil {
		return err
	}
	return r.writeFailureRecord(ctx, failureRecord{ID: id, Time: time.Now().UTC(), Reason: truncateReason(reason)})
}

// DeleteSnapshot stores a deletion record and then removes the manifest. It is idempotent.
func (r *Repository) DeleteSnapshot(ctx context.Context, deletion Deletion) error {
	if err := r.enforceSigning(ctx, getClusterID(deletion.ID)); err != nil {
		return err
	}
	deletion.Time, deletion.Reason = time.Now().UTC(), truncateReason(deletion.Reason)
	if err := r.writeDeletionRecord(ctx, deletion); err != nil {
		return fmt.Errorf("delete snapshot %s: %w", deletion.ID, err)
	}
	return r.deleteManifest(ctx, deletion.ID)
}

// DeleteObject removes an object that ListObjects reports. It is idempotent.
func (r *Repository) DeleteObject(ctx context.Context, snapshotID, name string) error {
	path, err := formatDataName(snapshotID, name)
	if err != nil {
		return err
	}
	return r.deleteObject(ctx, path)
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
				return r.deleteObject(ctx, name)
			}
			return nil
		}))
	}
	return errors.Join(errs...)
}

// ReadManifest is Resolve, except that Latest stands for the newest snapshot of any cluster.
func (r *Repository) ReadManifest(ctx context.Context, selector string) (Manifest, error) {
	manifest, err := r.Resolve(ctx, selector, "")
	if selector == Latest && errors.Is(err, ErrAmbiguous) {
		if listing, _ := r.ListSnapshots(ctx); len(listing.Manifests) > 0 && len(listing.Unreadable) == 0 {
			return listing.Manifests[len(listing.Manifests)-1], nil
		}
	}
	return manifest, err
}
