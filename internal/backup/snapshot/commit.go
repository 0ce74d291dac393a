package snapshot

import (
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lirawell/stillpoint/internal/backup/catalog"
	"github.com/lirawell/stillpoint/internal/base"
	"github.com/lirawell/stillpoint/internal/repository"
)

// FormatSigningKey returns the form in which the settings hold a public key.
func FormatSigningKey(key ed25519.PublicKey) string { return base64.StdEncoding.EncodeToString(key) }

// ListTrustedKeys returns the keys whose signatures the cluster accepts on its own records: those
// that may sign, and those that have.
func ListTrustedKeys(settings *catalog.Settings) (keys []ed25519.PublicKey) {
	for _, text := range slices.Concat(settings.SigningKeys, settings.UsedSigningKeys) {
		key, _ := base64.StdEncoding.DecodeString(text) // The settings hold only valid keys.
		keys = append(keys, key)
	}
	return keys
}

// AddTrustedKeys returns the options of a server with the keys that the source of a restore may have: those of
// ListTrustedKeys, and the server's own.
func AddTrustedKeys(options repository.Options, settings *catalog.Settings) repository.Options {
	options.PublicKeys = slices.Concat(options.PublicKeys, ListTrustedKeys(settings))
	if signingKey := options.GetSigningPublicKey(); signingKey != nil {
		options.PublicKeys = append(options.PublicKeys, signingKey)
	}
	return options
}

// openVerifiedRepository returns a client that checks signatures, for records whose hashes the catalog
// does not know. The caller closes it.
func (c *coordinator) openVerifiedRepository(ctx context.Context, location string) (*repository.Repository, error) {
	options := c.config.Keys
	options.PublicKeys = slices.Concat(options.PublicKeys, ListTrustedKeys(new(c.getHeader().Settings)))
	return repository.Open(ctx, location, options)
}

// checkSigningKey returns this node's public key, or an error if settings require another.
func (c *coordinator) checkSigningKey(settings *catalog.Settings) (string, error) {
	key := FormatSigningKey(c.config.Keys.GetSigningPublicKey())
	if len(settings.SigningKeys) > 0 && !slices.Contains(settings.SigningKeys, key) {
		return "", fmt.Errorf("snapshots of this cluster are signed, and the coordinator (node %d) was not started with one of the signing keys in the snapshot settings", c.member.id)
	}
	return key, nil
}

// openStatement returns the repository of target and the decoded statement.
func (c *coordinator) openStatement(ctx context.Context, target catalog.Target, statement catalog.Statement) (*repository.Repository, repository.Statement, error) {
	store, openErr := c.openRepository(ctx, target.Repository)
	decoded, err := repository.DecodeStatement(statement.Encoded)
	return store, decoded, errors.Join(openErr, err)
}

// getWriter returns the writer of target's sequence, and closes that of any other.
func (c *coordinator) getWriter(store *repository.Repository, target catalog.Target) *repository.SequenceWriter {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.writer == nil || c.writerTarget != target {
		if c.writer != nil {
			go c.writer.Close()
		}
		c.writer, c.writerTarget = store.NewSequenceWriter(target.Series), target
		context.AfterFunc(c.ctx, c.writer.Close)
	}
	return c.writer
}

func (c *coordinator) stage(action catalog.Stage) (result catalog.StageResult, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	if err := c.system.CheckFence(); err != nil {
		return result, err
	}
	if err := c.requireStatement(ctx, action.Series, action.Previous.Number+1); err != nil {
		return result, err
	}
	result.SigningKey, err = c.checkSigningKey(&action.Settings)
	if err != nil {
		return result, err
	}
	store, previous, err := c.openStatement(ctx, action.Target, action.Previous)
	if err != nil {
		return result, err
	}
	cut := action.Change.Cut
	if cut != nil {
		if err := injectFault(cut.Manifest.Kind == repository.KindPoint, PointCoordinatorStage); err != nil {
			return result, err
		}
		if err := c.waitForClearedChains(ctx); err != nil {
			return result, err
		}
	}
	statement, err := c.getWriter(store, action.Target).Stage(ctx, previous, action.Change)
	if err == nil && statement.Number == 1 {
		err = c.recordSeriesStart(ctx, store, action)
	}
	if errors.Is(err, repository.ErrChainDamaged) {
		err = errors.Join(err, c.addSuspectedPaths(ctx, repository.ListNamedObjects(err.Error(), action.Series)))
	} else if err == nil && cut != nil {
		checkTime := time.Now()
		result.IsCheckPending, err = c.checkNewCut(ctx, store, *statement.Manifest)
		result.CheckDuration = time.Since(checkTime)
	}
	if err != nil {
		return result, err
	}
	result.Encoded = statement.Encoded
	c.lastStaged.Store(&stagedStatement{c.system.GetTerm(), action.Target, statement.GetHash()})
	if statement.Manifest != nil {
		result.Cut = statement.Manifest.GetLink()
	}
	return result, nil
}

// checkNewCut fails if manifest needs a damaged object. isPending means that runPendingChecks must continue the check.
func (c *coordinator) checkNewCut(ctx context.Context, store *repository.Repository, manifest repository.Manifest) (isPending bool, err error) {
	switch {
	case manifest.Kind == repository.KindPoint:
		return false, c.checkPointObjects(ctx, store, manifest)
	case manifest.Kind == repository.KindSafety:
		return false, c.checkSafetySnapshot(ctx, store, manifest)
	case c.system.GetTopology().ClusterVersion.Supports(base.FeatureFastCommit):
		return c.checkSnapshotBriefly(ctx, store, manifest)
	default:
		return false, c.checkCutObjects(ctx, store, manifest, c.resetChains)
	}
}

func (c *coordinator) resetChains(shards map[base.ShardID]bool) {
	c.handle(func(now catalog.Clock) []catalog.Action {
		return c.manager.ResetDamagedChains(now, func(shard base.ShardID) bool { return shards[shard] })
	})
}

type stagedStatement struct {
	term   uint64
	target catalog.Target
	hash   repository.Hash
}

func (c *coordinator) publish(action catalog.Publish) error {
	ctx, cancel := context.WithTimeout(c.ctx, catalog.CommitTimeout)
	defer cancel()
	if _, err := c.checkSigningKey(new(c.getHeader().Settings)); err != nil {
		return err
	}
	store, statement, err := c.openStatement(ctx, action.Target, action.Statement)
	if err != nil {
		return err
	}
	injectCutFault := func(point string) error {
		if manifest := statement.Manifest; manifest != nil && manifest.SequenceNumber == statement.Number {
			return injectFault(manifest.Kind == repository.KindPoint, point)
		}
		return nil
	}
	staged := c.lastStaged.Swap(nil)
	if err := injectCutFault(PointCoordinatorPublish); err != nil {
		return err
	}
	// Only the first try directly follows the checks of Stage. A later one may reach a copy of the repository.
	if staged == nil || *staged != (stagedStatement{c.system.GetTerm(), action.Target, statement.GetHash()}) {
		if err := repository.NewCutChecker(store).CheckAddedObjects(ctx, statement); repository.IsDamage(err) {
			return fmt.Errorf("the repository lacks objects of the decided cut; bring them back, or start a new series with `stillpoint snapshot settings --repository`: %w", err)
		} else if err != nil {
			return err
		}
	}
	if err := c.requireStatement(ctx, action.Series, statement.Number); err != nil {
		return err
	}
	if err := store.PublishStatement(ctx, statement); err != nil {
		return err
	}
	return injectCutFault(PointCoordinatorPublished)
}
