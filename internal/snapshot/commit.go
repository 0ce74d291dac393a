package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/catalog"
	"github.com/lirawell/stillpoint/internal/fault"
	"github.com/lirawell/stillpoint/internal/pace"
	"github.com/lirawell/stillpoint/internal/repository"
)

// FormatSigningKey returns the form in which the settings hold a public key.
func FormatSigningKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// checkSigningKey returns this node's public key, or an error if settings require another.
func (c *coordinator) checkSigningKey(settings *catalog.Settings) (string, error) {
	key := FormatSigningKey(c.config.Keys.GetSigningPublicKey())
	if len(settings.SigningKeys) > 0 && !slices.Contains(settings.SigningKeys, key) {
		return "", fmt.Errorf("snapshots of this cluster are signed, and the coordinator (node %d) was not started with one of the signing keys in the snapshot settings", c.member.id)
	}
	return key, nil
}

func (c *coordinator) stage(action catalog.Stage) (result catalog.StageResult, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	if err := fault.Inject(PointCoordinatorStage); err != nil {
		return result, err
	}
	if result.SigningKey, err = c.checkSigningKey(&action.Settings); err != nil {
		return result, err
	}
	table, err := buildShardTable(&action)
	if err != nil {
		return result, err
	}
	store, err := c.openRepository(ctx)
	if err != nil {
		return result, err
	}
	stageManifest := store.StageManifest
	if baseID := action.Attempt.BaseID; baseID != "" && baseID == table.manifest.Predecessor.ID {
		stageManifest = store.StageIncrement // The catalog protects the base until the attempt ends.
	}
	if table.manifest, err = stageManifest(ctx, table.manifest, table.shards); isAbsent(err) {
		return result, c.handleMissingPacks(ctx, store, action.Attempt.ID, table.shards, err)
	} else if err != nil {
		return result, err
	}
	c.base.set(table)
	result.UploadedBytes = table.manifest.ShardTableSize
	baseNumber := getAttemptNumber(action.Attempt.BaseID)
	for index, pack := range repository.ListPacks(table.shards) {
		pace.YieldProcessor(index)
		// Packs that are newer than the base come from this attempt or from failed ones that it reuses.
		if getAttemptNumber(pack.SnapshotID) > baseNumber {
			result.UploadedBytes += pack.Size
		}
	}
	result.Decision, err = json.Marshal(table.manifest)
	return result, err
}

func buildShardTable(action *catalog.Stage) (*shardTable, error) {
	attempt := &action.Attempt
	table := &shardTable{
		manifest: repository.Manifest{ID: attempt.ID, Generation: attempt.Generation, ShardCount: attempt.ShardCount,
			CutTime: attempt.CutTime, CutStartTime: attempt.BarrierTime, CutEndTime: attempt.ValidationTime},
		shards: make([]repository.Shard, len(action.Pieces)),
	}
	if action.Predecessor != nil {
		var predecessor repository.Manifest
		if err := json.Unmarshal(action.Predecessor, &predecessor); err != nil {
			return nil, fmt.Errorf("decode the previous manifest in the catalog: %w", err)
		}
		table.manifest.Predecessor = predecessor.GetLink()
	}
	keyID := repository.ComputeKeyID(action.Settings.Recipients)
	for index, piece := range action.Pieces {
		pace.YieldProcessor(index)
		shard, err := decodeDescriptor(piece.Descriptor)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return piece.Pack.KeyID != keyID }) {
			return nil, fmt.Errorf("shard %d is not encrypted for the recipients in the snapshot settings", shard.ID)
		}
		table.shards[index] = shard
	}
	return table, nil
}

// handleMissingPacks explains stageError. Missing packs of an earlier attempt make the next
// snapshot full. Missing packs of this one are in a directory that only their writer sees.
func (c *coordinator) handleMissingPacks(ctx context.Context, store *repository.Repository, id string, shards []repository.Shard, stageError error) error {
	missing, err := store.FindMissingPacks(ctx, shards)
	if err != nil {
		return stageError
	}
	var lost []repository.Pack
	isUnseen := map[string]bool{}
	for _, pack := range missing {
		if pack.SnapshotID == id {
			isUnseen[pack.Name] = true
		} else {
			lost = append(lost, pack)
		}
	}
	writers := map[base.NodeID]bool{}
	for _, shard := range shards {
		if !writers[shard.Node] && slices.ContainsFunc(shard.Pieces, func(piece repository.Piece) bool { return piece.Pack.SnapshotID == id && isUnseen[piece.Pack.Name] }) {
			writers[shard.Node] = true
			go func() {
				ctx, cancel := context.WithTimeout(c.ctx, reclaimTimeout)
				defer cancel()
				_, err := discardMethod.Call(ctx, c.config.Transport, shard.Node, id)
				c.logFailure("cannot make a member delete its objects of a failed attempt", err)
			}()
		}
	}
	if len(lost) == 0 || len(writers) > 0 {
		return stageError
	}
	go func() { c.logFailure("cannot scrub missing packs", c.scrubPacks(c.ctx, store, lost)) }()
	return fmt.Errorf("%w: the repository lacks %d packs of earlier snapshots, such as %s", catalog.ErrBaseLost, len(lost), lost[0].GetPath())
}

func (c *coordinator) publish(action catalog.Publish) error {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	var manifest repository.Manifest
	if err := json.Unmarshal(action.Decision, &manifest); err != nil {
		return fmt.Errorf("decode the decision of snapshot %s: %w", action.ID, err)
	}
	if _, err := c.checkSigningKey(new(c.getHeader().Settings)); err != nil {
		return err
	}
	store, err := c.openRepository(ctx)
	if err = errors.Join(err, fault.Inject(PointCoordinatorPublish)); err != nil {
		return err
	}
	if err := store.Publish(ctx, manifest); repository.IsDamage(err) {
		return fmt.Errorf("%w: %w", catalog.ErrStagedDataLost, err)
	} else if err != nil {
		return err
	}
	return fault.Inject(PointCoordinatorPublished)
}

// getAttemptNumber returns 0 for an invalid or empty id.
func getAttemptNumber(id string) uint64 {
	_, number, _ := repository.ParseID(id)
	return number
}
