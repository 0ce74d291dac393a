package repository

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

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
	manifest.ShardTableSize, manifest.ShardTableHash, manifest.storedHash = int64(len(d.table)), sha256.Sum256(d.table), Hash{}
	manifest.CutTime, manifest.CutStartTime, manifest.CutEndTime = manifest.CutTime.UTC(), manifest.CutStartTime.UTC(), manifest.CutEndTime.UTC()
	d.references = append([]tableReference{manifest.getTableReference()}, table.bases...)
	if _, err := encodeStatement(manifestKind, *manifest); err != nil {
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
	var decoder tableDecoder
	for index, descriptor := range d.Descriptors {
		pace.YieldProcessor(index)
		shard, err := decoder.decodeDescriptor(descriptor)
		if err == nil {
			err = checkChain(&shard, index, clusterID)
		}
		if err != nil {
			return shardTable{}, err
		}
		packs.add(shard.Pieces)
		// Adjacent shards have the same phase, because they share a leader and therefore packs.
		if index < len(predecessor.depths) && predecessor.depths[index] < maxBaseTableCount && uint64(index*period/shardCount) != attemptNumber%period {
			previous, err := decoder.decodeDescriptor(predecessor.Descriptors[index])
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
		if err := r.enforcePolicy(ctx, encryptedPrefix, false, errPlaintextRefused); err != nil {
			return err
		}
	}
	if err := r.enforceSigning(ctx, draft.Manifest.ID); err != nil {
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
