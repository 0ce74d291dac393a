package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/base/fault"
	"github.com/lirawell/stillpoint/internal/base/pace"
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
	store, err := c.openRepository(ctx)
	if err != nil {
		return result, err
	}
	draft, err := buildDraft(&action, c.findPredecessor(ctx, store, action.Attempt.BaseID))
	if err != nil {
		return result, err
	}
	if err := store.Stage(ctx, draft); isAbsent(err) {
		return result, c.handleMissingPacks(ctx, store, draft, err)
	} else if err != nil {
		return result, err
	}
	c.base.summary.Store(draft.Summary)
	result.UploadedBytes = draft.Manifest.ShardTableSize
	baseNumber := getAttemptNumber(action.Attempt.BaseID)
	for index, pack := range draft.Packs {
		pace.YieldProcessor(index)
		// Packs that are newer than the base come from this attempt or from failed ones that it reuses.
		if getAttemptNumber(pack.SnapshotID) > baseNumber {
			result.UploadedBytes += pack.Size
		}
	}
	result.Decision, err = json.Marshal(draft.Manifest)
	return result, err
}

// findPredecessor returns the base snapshot if the next shard table can refer to its tables, and
// otherwise nil. The catalog protects the base until the attempt ends.
func (c *coordinator) findPredecessor(ctx context.Context, store *repository.Repository, baseID string) *repository.Summary {
	if baseID == "" {
		return nil
	}
	if summary, err := c.loadBase(baseID); err == nil && store.CanBuildOn(ctx, summary) {
		return summary
	}
	return nil
}

func buildDraft(action *catalog.Stage, predecessor *repository.Summary) (repository.Draft, error) {
	attempt := &action.Attempt
	manifest := repository.Manifest{ID: attempt.ID, Generation: attempt.Generation, ShardCount: attempt.ShardCount,
		CutTime: attempt.CutTime, CutStartTime: attempt.BarrierTime, CutEndTime: attempt.ValidationTime}
	if action.Predecessor != nil {
		var previous repository.Manifest
		if err := json.Unmarshal(action.Predecessor, &previous); err != nil {
			return repository.Draft{}, fmt.Errorf("decode the previous manifest in the catalog: %w", err)
		}
		manifest.Predecessor = previous.GetLink()
	}
	descriptors := make([][]byte, len(action.Pieces))
	for index, piece := range action.Pieces {
		descriptors[index] = piece.Descriptor
	}
	draft, err := repository.NewDraft(manifest, descriptors, predecessor)
	if err != nil {
		return repository.Draft{}, err
	}
	keyID := repository.ComputeKeyID(action.Settings.Recipients)
	for _, pack := range draft.Packs {
		if pack.KeyID != keyID {
			return repository.Draft{}, fmt.Errorf("pack %s is not encrypted for the recipients in the snapshot settings", pack.GetPath())
		}
	}
	return draft, nil
}

// handleMissingPacks explains stageError. Missing packs of an earlier attempt make the next
// snapshot full. Missing packs of this one are in a directory that only their writer sees.
func (c *coordinator) handleMissingPacks(ctx context.Context, store *repository.Repository, draft repository.Draft, stageError error) error {
	id := draft.Manifest.ID
	missing, err := store.FindMissingPacks(ctx, draft.Packs)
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
	for index, descriptor := range draft.Descriptors {
		pace.YieldProcessor(index)
		shard, _ := repository.DecodeDescriptor(descriptor) // NewDraft has decoded it.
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
